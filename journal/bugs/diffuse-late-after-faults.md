# `diffuse` was up to 5 s late after a partition or a pause

**Found** by a model in the simulator, and the pause by a model tester (dispatch).

**Cause.** Each site entered the fallback on the epochs' leases by itself, at the end of a vetoed instance in which it had held the command. A site that
returned, and every site of a new term, therefore waited for up to two instances, although the epochs' totals already counted it.

**Fix.** The signed announcement states the fallback, and every site that hears it follows. The initiator states it while it is in the fallback itself, and
when a result has lost sites. A term's first lease that holds the command also vetoes the open instance, from which the sites without a lease are absent.
A statement from before the end of an adopted instance is ignored, and the initiator makes no other in the last exchange interval before that end.

| General seeds 0 to 149 with `diffuse` | Failures of P1's rules |
|---|---|
| Before | 71 |
| A fallback only for a new term that has lost sites | 55 |
| For every loss or merge, always with a veto | 22, but two existing tests failed: a veto discarded an instance that was about to converge, and a merge's switch left the range |
| **For every loss, with a veto only in a new term** | 32, of which one is new |

**Tests.** `diffuse_recovers_in_time_from_a_partition` and `diffuse_recovers_in_time_from_a_pause_on_a_ring` were expected failures.

**Cost.** 1 byte per announcement. A loss that only the epochs notice now stops balancing until the next instance converges.

**Open.** With `diffuse`, epochs are 3 s apart, so a cold start or a second fault still takes over 10 s: `diffuse_recovers_in_time_from_random_faults`.
The fallback does not balance, because those epochs would replace a lost flow too late.
