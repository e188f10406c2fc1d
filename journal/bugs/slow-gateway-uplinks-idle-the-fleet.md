# Slow uplinks of all gateways idled the fleet

**Found** by a model tester (dispatch), as a regression of this release: 0 W for up to 21 s after a delay of 1 s began.

**Cause.** The gateways' links timed out, so the initiator announced results without sites, with the old, short latency. Every site found those
announcements late and left service. It then needed three timely ones, an epoch and a regular ramp.

**Fix.** A result without sites clears the lateness, since no site relies on another. Earlier arrivals are judged again by the newest latency.

| Delay | Full power after |
|---|---|
| 1 s, before | 15.5 s |
| 1 s, only judging again | 13.3 s |
| 1 s, both | 8.4 s |
| 1.5 s and 2 s, both | 13.1 s and 15.8 s. The first epoch alone needs three round trips, and a degraded mesh may be late |

**Test.** `fleet_recovers_when_the_uplinks_of_all_gateways_become_slow`. **Cost.** None known.
