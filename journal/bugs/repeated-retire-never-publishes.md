# A repeated `fleet retire` did not publish the removal

## Symptom

A model tester found it, in the area operator. It failed with "not a member" while the site still moved power.

## Cause

It tried to sign the removal again.

## Fix

For a former member it publishes the signed revisions.

## Test

`repeated_retirement_publishes_the_signed_removal`.

## Cost

None.
