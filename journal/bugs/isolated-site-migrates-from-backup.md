# A site that was cut off and migrated from a backup was overpaid as final

- **Found by** a model tester of the bills.
- **Symptom.** A site was cut off for the last two intervals of 0.1.0 and lost its disk before the upgrade. The close paid it 48.03 for 39.23 as `final`.
- **Cause.** Under 0.1.0 a running site accrued a share of the work in its own statements. Those of a cut-off site reach no neighbor, so the recovery cannot return them, and the first receipt bills that energy without a share.
- **Fix.** The share cannot be known: a site that was stopped owes none, and leaves the same copies. If a site's opening receipt lacks old records, and its links end before an interval that another link has saved, it is `disputed` until `--accept`.
- **Test.** `recovered_records_that_end_before_those_of_the_fleet_are_disputed`, which I saw fail without the fix.
- **Real processes.** With the 0.1.0 binary, a partition of 23 s and an earlier backup, the close paid 34.02 for 28.58 as `final`, and now says `disputed`. With its disk kept, the site is `final` and right.
- **Cost.** A site that was stopped for those intervals and lost its ledger needs `--accept` too.

## Open

If the backup has everything that the neighbors have, nothing is recovered, and the close is still `final` (33.98 for 28.53 on real processes). Compare two histories:

1. The site stops after interval 5 and keeps its disk. It owes no share of intervals 6 and 7.
2. The site is cut off and backed up after interval 5, runs through interval 7, and is restored. It owes a share of both.

The old tables and the neighbors' copies are equal. So are the receipts, if in history 1 the battery moved the same energy while its site was down. The close gets the same files, and history 1 is plain use that must stay `final`.
`site restore` knows the difference, but its mark ends with the first answer of the gateways, and a copied file has none. Carrying it into the signed file was not tried.
The check also misses a site that was cut off for only the last interval, if the fleet stopped before any link had saved that one.
`backup_of_an_isolated_site_is_not_paid_as_complete` is expected to fail.
