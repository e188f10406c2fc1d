# A site that was down during a gateway rekey missed a header

## Symptom

A model tester found it, in the area core. It saved nothing until the next interval ended.

## Cause

The header arrived before the keys that verify it, and was sent once.

## Fix

A site asks for the newest header whenever the gateways' keys change.

## Test

`site_that_gets_a_header_before_its_signers_keys_fetches_it_again`.

## Cost

One request per site and change.
