# One absent neighbor kept all others from getting their key shares

Found by a model tester (fleet).

## How it showed

An emptied neighbor never regained its share while another was down. After a rekey with a lost disk, the site was `missing` in the close.

## Cause

A process sent no share until every neighbor had answered it, so that incomplete sets evict no complete one.

## Fix

It also sends them once any neighbor has returned its share of the current set, which is then not a new one.

Test: `emptied_neighbor_regains_its_key_share_while_another_is_absent`.

## Cost

One more message per neighbor at a start.
