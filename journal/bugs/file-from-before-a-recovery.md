# A file from before a recovery hid the one from after it

- **Found by** a model tester of the bills, in the code.
- **Symptom.** A site migrated from an old backup, signed, recovered its records of 0.1.0, and signed again. With both files, the result depended on their order.
- **Cause.** Both files had confirmed records, and the first one read won.
- **Fix.** The file with the longer chains wins, then the one that has more than its opening receipt.
- **Test.** `file_from_after_a_recovery_outranks_an_earlier_one`, which I saw fail without the fix. No run on real processes.
- **Cost.** None.
