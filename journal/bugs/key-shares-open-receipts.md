# Key shares let neighbors and the authority read a site's receipts

Found by the model that fixed the loss of history after a rekey, as a cost of that fix.

## How it showed

All neighbors together could compute the key of every past receipt. So could an authority that rekeyed the site to a key of its own.

## Cause

The neighbors held shares of the root of all statement keys.

## Fix

An owner without any old secret and an authority with a new key send the same messages and hold the same knowledge. No design can give the history to one
and deny it to the other. So the two needs are now met apart:

| Need | Met by | Who else gets it |
|---|---|---|
| The history | The roots of all former keys, in `history-keys.json` beside the key, in the data directory and in backups, or the old key itself | Nobody |
| An exact bill | A checkpoint of the two newest receipts and the unacknowledged readings, at the neighbors, under a key of which they hold XOR shares | All neighbors together, who see the positions anyway, and an authority that evicts the owner. It can learn the same by ending two periods |

A neighbor could invent a set of shares and replicas to match. So a key counts only if it opens a checkpoint that opens the gateways' commitment to the period's sum.
The readings were encrypted to the old key before, so a model tester found their energy billed in one interval after such a loss; they now return too.

Tests: `new_key_alone_continues_the_bill_and_opens_no_earlier_receipt`, `history_survives_a_new_key_and_an_empty_disk_with_the_former_root`,
`replicas_survive_a_new_key_and_an_empty_disk`, `key_directory_or_backup_or_old_key_keeps_a_former_root`.
The second replaces an earlier test of a lost key and disk: it has the same assertions, and the owner keeps the root.

## Cost

One reliable message of about 260 bytes per link and receipt, and no write of its own. An owner who loses the disk, the key's directory and every backup
cannot read the earlier receipts, as in 0.2.0. A backup now opens the later receipts of the same key, for a reader who also has a gateway's log.

A model tester read that four added neighbors that never start evict the only complete set of shares. A site now sends a set only once every
neighbor has answered (`neighbors_that_never_start_evict_no_key_shares`).

A model tester found that a backup of 0.2.0 does not open the receipts after it once the key is lost too. That backup holds no secret, and key shares must not open receipts, so no restore can change that. The manual now names the backups that suffice.

A backup from before a rekey cannot open later receipts either: the rekey may follow a disclosure, and whoever stole the old key knows all secrets of that backup.
`backup_from_before_a_rekey_opens_later_receipts` and `owner_without_any_secret_opens_earlier_receipts` are expected to fail.

## Shares that tolerate one lost neighbor

A site that loses its key and its only disk needs every neighbor's share. If 0.5% of the sites are absent, one of six neighbors is absent 3% of the time,
and the site waits for it. If that neighbor has lost its disk too, the bill loses the unacknowledged energy.

The commit "Experiment with key shares that tolerate one lost neighbor" uses Shamir shares with a threshold of all but one. The site then regained its checkpoint after a
neighbor's loss of disk. But all neighbors but one could open its readings, which today takes all of them, so `only_all_shares_of_several_peers_give_the_key` failed.
That would weaken the privacy of every site at all times for a rare double loss, which `site adjust` can now repair. It was removed.
