# The crash of a charging site causes over-delivery (open)

**Found** in the runs of [leases.md](leases.md#real-processes), and reproduced by a model tester (cluster): 231% of the command.

**Cause.** The others supply the power with which a site balances. Its inverter reverts 0.5 to 1 s after the crash, and the takeover needs a
link timeout, a gather and a flood: 1.3 to 2.6 s.

No fix was built. These were reasoned:

| Option | Why not |
|---|---|
| No flow against the command | No balancing under a small command, which P2 demands |
| A takeover within 0.5 s | Shorter than a link timeout of 0.35 s plus one epoch |
| A revert timeout of 3 s while a site runs against the command | The excess becomes a flow against the command until after P1's 3 s. It does not help when the inverter itself fails |

`cluster/known_d8_crash_over_delivery.py` still shows it.
