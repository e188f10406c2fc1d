# A rolling restart of the gateways lowered the fleet's power

**Found by** `tests/python/test_rolling_upgrade.py`, which failed 6 of 11 runs after the new takeover, and had passed two before it.

**Symptom.** While `fleet restart` restarted the three gateways, the power fell by 4 to 32% over up to 0.5 s, and then returned at once.
The last restarted site was ramping in each time. In the two runs whose battery rows fall into the dip, the sites were low by about the same factor.

**Cause, in part.** A restarted gateway counted as rejoined with any result, also one from before its restart. With `--pause 1`, the three
restarts were 1 s apart, so the fleet need not have completed an epoch between them.

**Fix.** A gateway has rejoined once its figures were measured after its restart. The restarts are then 3 s apart, and the unchanged test passed 16 of 16 runs.

**Open.** Why the power fell is not traced, and it is a known issue. My guess was that the leases, now 2 s long, ran out. These did not show it:

| Attempt, with 6 sites | Runs | Lowest power |
|---|---|---|
| Simulated: the gateways are killed in turn, 0.6 to 3 s apart, for 0.02 or 0.3 s | 140 | 99.9% |
| The same 1 to 3 s apart, and a killed site returns 0.5 to 4 s before | 105 | 99.9% |
| The same about 1 s apart, for up to 0.9 s, with a reversal meanwhile | 120 | 99.9% |
| Real processes: 21 kills of the gateways in turn, about 1 s apart | 8 | 99.9% |

The failing runs differ in their orderly exits, the site's drain, the real client and the unoptimized build.
