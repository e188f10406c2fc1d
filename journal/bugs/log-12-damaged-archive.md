# A truncated archive was never repaired

## Symptom

A model tester found it, in the area storage. Every close through that gateway failed, and an emptied peer never
finished copying from it.

## Cause

An error in an archive file stopped the pool, and nothing fetched the entry again.

## First attempt

Counting a damaged or deleted file as corruption made the gateway fetch the whole log, and the script passed. It was
undone, because it [discarded intact logs](damaged-archives-discard-log.md). A wrong checksum in an archive still did that.

## Fix

An unreadable command is an error of its own kind, after which the pool continues. The replica asks another gateway for
the entries from there on, and accepts them if its own log contains their last position. It then reads the rest of that
file in the background. The read that failed waits, and so does a peer's fetch. Repaired commands go to a supplement,
because a write into a corrupt SQLite file can destroy more of it. A leader with a damaged uncommitted entry stops
leading, since it may have had the only copy. An archive that cannot be written no longer stops settlement either.

## Test

`emptied_gateway_recovers_from_two_that_have_lost_different_commands`, `one_failed_read_repairs_the_whole_file`,
`leader_that_loses_the_only_copy_of_an_entry_is_replaced`, `gateway_repairs_the_commands_that_a_close_or_a_site_asks_for`,
`repair_of_a_damaged_archive_changes_no_existing_file` and `archive_disk_that_is_unmounted_for_a_while_costs_no_command`.

## Cost

A gateway finds damage only when it reads. An unmounted archive disk looks like deleted files, so those that are read
meanwhile are fetched again.
