# An older release ended a newer stop

## Found by

Model testers of dispatch and of the clients.

## Symptom

A client whose clock was 60 s ahead released a stop. A later stop on the other side of a partition was discarded when
that healed, and 3 MW flowed.

## Cause

The sequence alone ordered stops and releases, and it was the client's wall clock.

## Fix

An order supersedes another only if it follows it in sequence and in `issued_at`, which gateways check against fleet
time. Nodes keep all orders that no other supersedes, and any stop among them holds. The signed bytes are unchanged, so
this also holds for clients that number orders by their wall clocks.

Ordering by `issued_at` alone was rejected: after a wrong fleet time, no later order could win. A gateway instead
accepts a release that is dated at the stop in force, and returns that time in its refusal. A release may be only 300 ms
ahead.

## Tests

`release_ends_only_a_stop_with_a_lower_sequence_and_no_later_time` and
`stop_passes_at_any_fleet_time_and_a_release_is_dated_between_the_stop_and_now`.

## Cost

A release may have to be signed twice.

## What remains

A stop may be dated up to 2 s back. If its client does that, a release in those 2 s on the other side of a partition
counts as later.
