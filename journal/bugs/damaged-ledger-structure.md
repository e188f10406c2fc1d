# Damage outside the receipts suspended a ledger, or cost intact rows

Found by a model tester (fleet).

## How it showed

1. One flipped bit in a column's name, the schema version or the write version suspended settlement for good.
2. One flipped bit in the index made `ledger statement` omit a receipt and count another twice, as complete.
3. A zeroed page of the table `backups` made the repair drop all records of 0.1.0.

## Cause

SQLite reports none of the first as corruption, and does not compare an index with its table on a read. The repair copied the three old tables together or not at all.

## Fix

A ledger's definitions are compared with the program's, its write version is checked, and a later schema version counts only if `application_id` repeats it.
`statement` and `export` check the tables that they read. The repair copies `backups` apart.

Tests: `flipped_bit_in_the_header_or_the_schema_never_suspends_the_ledger`, `flipped_bit_in_the_index_is_found_before_a_statement`,
`damaged_copies_of_the_neighbors_cost_no_old_record`.

## Cost

`statement` and `export` read every page of those tables.
