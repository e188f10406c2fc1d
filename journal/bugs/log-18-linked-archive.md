# An emptied gateway rewrote finished archives on a linked disk

## Symptom

A model tester found it, in the area storage. Finished files changed their bytes.

## Cause

A file ended wherever the step ended that saw the next period, which differs in a replay.

## Fix

An existing file whose last command equals the log's keeps its boundary, and intact commands are not written again. Any
other file is renamed. A boundary derived from the log would not match the files of 0.2.0.

## Test

`replay_leaves_the_finished_archives_of_an_earlier_store_unchanged`.

## Cost

None.
