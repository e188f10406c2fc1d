# Confirmed prices were lost with all gateway disks

## Symptom

A model tester found it, in the area cluster. After the sites had restarted too, an interval got 0.10 instead of the
confirmed 2.00.

## Cause

Entry sites held the price schedule in memory, and nothing waited for its arrival.

## Fix

They store it in `log-replicas/`, with a checksum, and acknowledge it. A gateway confirms a list after the first
acknowledgement. Any log that lacks a returned schedule takes it, not only a restoring one.

## Test

`confirmed_prices_survive_a_restart_of_every_site`.

## Cost

A site's round trip and fsync per publication. A gateway without any connected site confirms prices that only the
gateways hold, and replicates them when a site connects.
