# A site that first started after a rebuild could skip old periods

## Symptom

A model tester found it, in the area load. It was a lead from reading the code, which the test below confirms: the
site's first receipt began in a later period than its membership.

## Cause

The log looked for the site's first period while older periods were still returning.

## Fix

The leader holds an opening receipt back while the preceding period is unknown and any site is still returning receipts.

## Test

`site_that_first_starts_while_old_periods_return_owes_all_of_them`.

## Cost

That site moves no power until then.
