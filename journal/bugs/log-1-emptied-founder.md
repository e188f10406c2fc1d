# An emptied founding gateway erased the log of two intact ones

## Symptom

A model tester found it, in the area storage. g0 lost its disk and started with the fleet's first manifest, which lists
only g0. It elected itself with an empty log. The two gateways added later failed, and nothing was saved again.

## Cause

A recovery waits for every gateway of the manifest, so with that manifest it finished at once. The check that the log
still contains the applied entry ran only in the Raft phase, so a recovery could commit a truncation.

## Fix

A recovery finishes only if a peer that has itself recovered answers with the same gateways, or the entry sites report
that they know no newer revision. It also waits while the newest log has voters that the manifest does not know. The
applied entry is checked before every commit, in every phase.

## Test

`emptied_founder_with_its_first_manifest_starts_no_log`, and the model check
`bad_disk_with_an_old_manifest_changes_no_committed_entry` (74,623 states).

## Cost

A fleet's first start, and a start after all gateways have rebooted, need one entry site. They take 3 s longer if
another one is absent.
