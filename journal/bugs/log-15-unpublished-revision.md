# An unpublished revision at the leader stalled the log

## Symptom

A model tester found it, in the area fleet. At a period's end the followers stayed `recovering`, and nothing was saved.

## Cause

The header named the leader's installed revision for the next weights, and the others could not fetch it.

## Fix

The leader names only a revision that is in its log of updates, or that a majority of the gateways has announced.

## Test

`revision_that_only_the_leader_has_installed_stalls_no_period`.

## Cost

One small message per second between gateways.
