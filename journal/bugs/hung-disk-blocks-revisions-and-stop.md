# A hung disk kept a site from applying revisions and a stop

## Found by

A model tester of the core.

## Symptom

A site whose disk was frozen applied one more revision and then none. It moved 1.05 MW 25 s after a stop by an added
key.

## Cause

The job that applied an update also wrote it, under the lock of the log, and the next download waited for that job.

## Fix

The job only applies the update. One other thread writes, without that lock, and tries again every second. A site can
lack a key for other reasons too, such as a long catch-up, so a stopped gateway also states the stop's sequence in its
announcements. A site idles unless it holds a later order.

## Tests

`revisions_apply_while_a_write_hangs_and_removed_keys_stay_in_the_history` and
`sites_that_lack_the_order_idle_while_the_gateway_announces_a_stop`.

## Cost

One byte per announcement, and nine during a stop.
