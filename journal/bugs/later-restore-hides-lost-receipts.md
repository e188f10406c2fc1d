# A restore in a later period hid lost receipts from a close of files

**Found by** a model tester of the operator's tools, with `later_restore_hides_lost_receipts_in_file.py`.

**Symptom.** A site that had filed saved intervals again after a rebuild was `final` in a close of files, once it had restored a backup in the next period. The close from the gateways disputed it.

**Cause.** A file had one range of continuation for the whole month, that of its newest receipt.

**Fix.** It has that of each period's newest receipt, like the gateways.

**Test.** `continuation_in_a_later_period_hides_no_lost_receipts_in_a_file`, which failed without the fix. With real processes, the script then reports `disputed`.

**Cost.** A few bytes per period in a file.
