# One flipped bit changed a confirmed price

## Symptom

A model tester found it, in the area storage. All sites saved an interval at 0.647744 instead of 0.123456.

## Cause

Only commands had checksums. The rows derived from them had none.

## Fix

Each row has a checksum of its key and value, and a command's checksum covers its index. A flipped key would make its
row look absent, but a misdirected B-tree search ends next to the damaged key, so every read also verifies the rows on
both sides. A damaged store is renamed and fetched again, now also a second time in one process. A store of 0.2.0 gets
its checksums when it is first opened.

## Test

`flipped_bit_in_a_key_or_value_is_never_a_wrong_or_absent_row`.

## Cost

8 bytes per row, a second query when a key is absent, and one rewrite of the table at the upgrade. Damage from before
the upgrade is not detected, and neither is a lowered cell count in a page header, which hides whole rows.
`lowered_cell_count_of_a_page_is_detected` is an expected failure. `PRAGMA quick_check` at each start would read the whole index.
