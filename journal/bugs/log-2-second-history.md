# A corrupt store started a second history

## Symptom

A model tester found it, in the area storage. With every `pool.sqlite` corrupt, the gateways ran on in period 0 at the
default price, and a final close changed after the rebuild.

## Cause

Sites showed their newest header once per session, and the worker dropped it during its restart delay. The leader took
silence for the absence of a history.

## Fix

Every pool asks its entry sites when it starts. A site answers once its store is open, also if it has no header. The
leader proposes `Start` only after those answers.

## Test

`pools_that_restart_empty_within_their_sessions_start_no_second_history`.

## Cost

One round trip at a start. If all reachable entry sites are emptied too, and cut off from all other sites, nothing
distinguishes the loss from a first start.
