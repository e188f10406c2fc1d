# A retired member was paid for energy after its removal

Found by a model tester of billing.

## How it showed

The owner kept the site running and used the battery. With its file, the close gave -184.80 instead of -639.19.

## Cause

The file stated all readings since the last receipt, and the close paid them to any removed member.

## Fix

Nothing counts after a final receipt. After a forced removal, energy counts up to the end of the interval in which the
removal was signed. A reading that a restarted site has extended past that time does not count.

Tests: `energy_after_a_final_receipt_or_a_removal_is_not_paid`.

## Cost

A reading cannot be divided, so the interval of a forced removal counts whole, and an extended one not at all. For a removal
that 0.2.0 signed, see [undated-removal-pays-later-energy](undated-removal-pays-later-energy.md).
