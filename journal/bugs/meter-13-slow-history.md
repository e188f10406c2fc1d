# History returned one receipt per round trip

Found by a model tester (load).

## How it showed

With round trips of 200 ms, an emptied site had 139 of 231 receipts after 30 s.

## Cause

The site asked for one sequence number after each commit.

## Fix

A request lists the gaps, and the reply has up to 64 receipts or 64 KiB. The batch starts at one receipt, doubles after a reply within 1 s and otherwise halves, so
a slow link or a fleet of emptied sites is not flooded. A receipt that the gateways lack no longer blocks older ones.

## Tests

`crates/settlement/tests/site/recovery.rs`: `history_returns_in_batches`.

## Cost

Bursts of up to 64 KiB on the path. The time still grows with the history: about 300 KiB/s at 200 ms, by computation.
