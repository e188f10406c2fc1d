# The crash of a charging site causes over-delivery (open, no fix is possible)

**Found** in the runs of [leases.md](../leases.md#real-processes), and reproduced by a model tester (cluster): 231% of the command.

**Cause.** The others supply the power with which a site balances. Its inverter reverts 0.5 to 1 s after the crash, and the takeover needs a
link timeout, a gather and a flood: 1.3 to 2.6 s. The excess ends within the 3 s that P1 allows, but the manual also said that a crash causes none.

**Why no design avoids it.**

1. P2 makes a site far below the mean charge at nearly its rating, under any small command. Let that power be `L`, far above the tolerance.
2. P1 makes the others deliver the command plus `L` until the crash.
3. If the crash includes the inverter, `L` vanishes at once, before any message can arrive. The fleet then exceeds the command by `L`.
4. If only the process crashes, `L` vanishes within the revert timeout, which is promised to be 1 s. The others must have lowered their power by then.
5. The site's neighbors cannot do that alone. They may be smaller or at their limits, and P5 hides `L` from them.
6. On mobile links the news needs 0.8 s for a diameter of 8, after at least one round trip of 0.2 s has shown the silence. That is already 1 s, without
   loss, jitter or an inverter's lag.
7. On any links, a burst of loss of 1 s equals a crash until the revert. A fleet that acted sooner would leave the tolerance at each burst, and break P1.

So one of P1, P2 and the revert timeout would have to yield. These were reasoned, and none was built:

| Option | Why not |
|---|---|
| No flow against the command | Breaks step 1: no balancing under a small command |
| A revert timeout of 2 s | The takeover still comes up to 1 s after the revert, and a dead site ignores a stop twice as long |
| One of 3 s while a site runs against the command | The excess becomes a flow against the command until after P1's 3 s. Step 3 remains |
| The first total that omits the site lowers the command by its power | Shortens the excess, but keeps its peak, and fails step 7 |

`cluster/known_d8_crash_over_delivery.py` still shows it.
