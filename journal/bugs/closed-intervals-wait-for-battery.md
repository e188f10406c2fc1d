# A restarted site withheld closed intervals from the log while its battery was silent

Found by a model, with seeds 1222 and 1254 of `--random-faults --settlement`.

## How it showed

Sites saved an interval 1.4 and 3.3 s late, when their batteries answered again.

## Cause

After a restart, the wait for the first reading blocked every receipt. That reading can change only the open interval.

## Fix

After 5 s without a reading, the site files the intervals before the open one. Seed 1222 passes.

Test: `interval_that_was_closed_before_a_crash_is_saved_without_the_battery`.

## Cost

Seed 1254 still saves late. All sites roll their disks back a second after the interval's end, so no copy of its last reading is left, and the battery is silent for 32 s.
The interval's energy is then only in the battery's registers, and a receipt without it would bill it at a later price.
