# Rekeying a gateway while another was down stopped settlement

## Symptom

A model tester found it, in the area core. The rekeyed gateway waited for all others, with an intact disk.

## Cause

The name and key of its witness file follow from the signing key.

## Fix

The store names its witness's key. The first start with a new signing key reads and removes that file, unless the new
key has one already.

## Test

`disk_stays_current_across_a_rekey_but_its_backup_does_not`.

## Cost

A user who can read `pool.sqlite` can forge the witness.
