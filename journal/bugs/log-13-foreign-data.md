# A gateway on another fleet's data directory was elected

## Symptom

A model tester found it, in the area fleet. The two healthy gateways reported `failed`.

## Cause

The store did not name its fleet.

## Fix

It does, and a store of 0.2.0 is identified by its newest header. The gateway reports `failed` and leaves the directory
in place.

## Test

`store_of_another_fleet_is_refused`.

## Cost

None.
