# An isolated leader reported `data_lost`

## Symptom

A model tester found it, in the area core. It had lost only its links to the other gateways, and advised a rebuild.

## Cause

It believed that it led, so a newer header from a site looked like a loss.

## Fix

A loss needs a read index from after the header's arrival, which a deposed leader cannot get.

## Test

`deposed_leader_that_sees_a_newer_header_reports_no_loss`.

## Cost

None.
