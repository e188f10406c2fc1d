# The close trusted a revision that the gateways had refused

Found by a model tester of the operator's tools.

## How it showed

A restored fleet directory signed a second revision 2. Its close paid a site 1,000.00 instead of 3,000.00, as `final`.

## Cause

The close compared only revision numbers.

## Fix

It compares the manifest with the total weight in each header and the weight in each acknowledgement, and refuses a
difference. That costs one look-up per statement.

Test: `manifest_with_other_weights_than_the_signed_ones_is_refused`.
