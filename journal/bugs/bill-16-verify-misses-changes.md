# Verify passed a wrong weight and changed exports

Found by a model tester of billing.

## How it showed

A site filed intervals with a weight of 128 instead of 2,000 kWh. Exports passed without their first or last receipts,
with saved receipts marked as unsaved, with an unsigned row, and empty. The manual's own example failed with "occurs
twice".

## Cause

Positions were checked against the statement's own weight, chains only between the supplied receipts, and rows were
selected by an unverified column.

## Fix

Each weight must be that of the preceding acknowledgement. A chain must start with the selection, and reach its end once
that is past. Only the last receipt may be unsaved, every row is checked, and an empty export is a problem. A ledger and
its export are checked apart and then compared.

Tests: `weight_that_the_gateways_have_not_signed_is_named`,
`export_must_have_exactly_the_saved_receipts_of_past_intervals`,
`export_without_the_first_receipt_of_a_later_selection_is_named`, `ledger_and_its_own_export_count_once`.

## Cost

A site that is still down is reported for a past selection. The close sees one sum per member, in which a wrong weight equals a
wrong meter reading. So each statement now carries the lowest and highest weight of its period, and the period's opening and
the member's file disclose them. The close calls a member with another weight `disputed`
(`close_names_a_member_that_has_used_a_wrong_weight`). That takes up to 11 bytes per receipt. It finds an edited ledger. A
patched program can state the right weight and use a wrong one, which gains no more than a false meter reading, and which
`ledger verify` finds.
