# One flipped bit changed a confirmed price

## Symptom

A model tester found it, in the area storage. All sites saved an interval at 0.647744 instead of 0.123456.

## Cause

Only commands had checksums. The rows derived from them had none.

## Fix

Each row has a checksum, and a command's checksum covers its index. A first version verified the rows on both sides of
an absent key. That finds a flipped key, but not a lowered cell count in a page header, which hides whole rows. Each row
now names the next key under its checksum, so only an intact row can prove an absence. `PRAGMA quick_check` at each start
was rejected: it reads the whole index, and misses later damage. A store of 0.2.0 gets both columns when it is first opened.

The rows follow from the log, so the gateway keeps the log's state, its intact commands and
its archives, and replays them. A sole gateway therefore survives a damaged row. If that copy fails too, it starts empty.
A model tester showed that a first version still lost the log if the archive was a mount point, the disk was full, or the
state's own row was damaged. The new file now replaces the old one only when it is complete, and the state is stored twice.

## Test

`flipped_bit_in_a_key_or_value_is_never_a_wrong_or_absent_row`, `lowered_cell_count_of_a_page_is_detected`,
`flipped_bit_in_a_page_header_changes_no_result` and `salvaged_store_keeps_the_intact_commands_and_no_row`.

## Cost

19 bytes per row, a read before each write, a second write for a new key, and one rewrite of the table at the upgrade.
An interval of 4,000 sites took 0.8 to 1.0 s in one run of `load_test.rs`. Damage from before the upgrade is not detected.
