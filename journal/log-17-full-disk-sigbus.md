# A full disk with 1 KiB blocks killed a gateway

## Symptom

A model tester found it, in the area storage. The process ended with SIGBUS.

## Cause

SQLite maps a sparse `-shm` file when the pool reopens its store. This is inferred from the fix, not traced.

## Fix

`pool.sqlite` uses an exclusive lock, so its WAL index is on the heap.

## Test

`store_maps_no_shared_memory_file`.

## Cost

No other process can open `pool.sqlite` while the gateway runs.
