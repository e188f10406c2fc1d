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

## The history had it too

A rerun of the script later failed in 11 of 12 runs, after the history had got its own thread and a new repair. Its writer closed the file after each failed write, and so mapped a new `-shm` file on the full disk.
It now keeps the connection if the disk is full, and the script passes 12 of 12. `full_disk_keeps_the_shared_memory_file_mapped` fails without that. The history cannot take an exclusive lock, because its readers have their own connections.
