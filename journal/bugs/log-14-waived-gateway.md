# A gateway that was waived during a rebuild never rejoined

## Symptom

A model tester found it, in the area storage. It reported `failed` after every restart.

## Cause

Its applied state belonged to the replaced log, and that error was permanent.

## Fix

If the manifest has a newer generation, the gateway renames its directory, as for a corrupt one, and fetches the log.

## Test

`log_that_a_rebuild_has_replaced_counts_as_corrupt`.

## Cost

It copies the whole log.
