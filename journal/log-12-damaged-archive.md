# A truncated archive was never repaired

## Symptom

A model tester found it, in the area storage. Every close through that gateway failed, and an emptied peer never
finished copying from it.

## Cause

An error in an archive file did not count as corruption.

## Attempt

Counting a damaged or deleted file as corruption made the gateway fetch the whole log, and the script passed. It was
undone, because it [discarded intact logs](damaged-archives-discard-log.md). The bug is open. A fix must fetch only the
damaged file's entries from a peer.

## Test

`storage/damaged_archive.py` in `tests/known_issues`.
