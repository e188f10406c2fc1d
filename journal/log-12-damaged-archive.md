# A truncated archive was never repaired

## Symptom

A model tester found it, in the area storage. Every close through that gateway failed, and an emptied peer never
finished copying from it.

## Cause

An error in an archive file did not count as corruption.

## Fix

A damaged or deleted file does, so the gateway renames its directory and fetches the log. A file behind a link may only
be unmounted, and still gives `failed`.

## Test

`truncated_or_deleted_archive_counts_as_corrupt`.

## Cost

The whole log is fetched for one damaged file.
