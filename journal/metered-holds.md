# Measuring a hold with the grid meter

## Problem

A site that loses power stops its battery too. Its messages end as those of a crashed one do, whose battery holds its power for 2 s. After a
reversal the survivors offset a power that does not exist, and exceed the command by the lost share. A site that dies during a step holds any
part of that step. [No message tells these cases apart](hold-bounds.md#options-that-were-not-kept), but a meter does.

## Options

| Option | Verdict |
|---|---|
| An integrator on the meter (an earlier study) | A peak of 302%, because the takeover is a second step |
| Correct the newest hold at every announcement | A stale reading looks like an error of the last correction, and an undetected second loss is charged to the first. Not built |
| Use only readings from before an epoch that has found no further loss | Sound, but the correction would come 1.7 s after the fault. Computed |
| **Measure once, before a lease omits the sites** | There is no loop. The difference across the fault cancels the meter's offset, and the hold stays within what a stop or a step can explain |

## The leak of the first version

The first version (`dd3cc6b3`) was reverted, because a wiretap's times differed between empty and half-full batteries. By reading, it had two such paths. A reading
that contradicted the hold made the initiator lease the result that omits the sites, which changes the frames on down links. And it made the loss count as outdated, which hastens
an announcement. Now a reading changes only the powers and the start of a lease that is due anyway, and the three tests of side channels pass.

The price is that batteries which stop under a constant command are replaced only when their hold would have ended, as without a meter.

The second version also measures losses that overlap, and those that a lease omits already. It takes the meter's offset while no hold is in force, and uses no
reading from a time at which another hold's power is unknown. In a [continuous restart wave](loss-dating.md#results), the meter took the p90 of the time outside from 3.4 to 1.8 s.

## Results of the first version

A fifth of 60 sites is lost, in two groups that have 12% and 19% of the command. One run each.

| Case | Without the meter | With it |
|---|---|---|
| Their batteries stop 0.1 to 1.2 s before a reversal | +12 to 19% for 0.4 to 1.4 s, or 35% short for 2 s if the loss is not dated | At most +2.2%, which is one site that they had isolated |
| They die 0.05 or 0.1 s after a reversal | +5 to 12% for 1.8 s | The same excess for 0.4 to 0.6 s |
| They die 0.3 s before a reversal, and no gateway's neighbor is among them | 48% short for 2 s | For 0.6 s |

The first version did not wait for steady readings, so a loss that was dated and summed quickly kept its excess of 19%. A wait of 0.5 s at 10
readings a second then doubled the time outside of an ordinary crash, from 0.38 to 0.74 s. With 20 readings a second it is 0.35 s, and cost nothing in that run.

## Limits

The simulated meter has no delay and no noise. A meter that refreshes once a second will mostly give no usable reading, and the takeover is then the one
without a meter; that is reasoned, not run. Neither is a meter's gain error simulated, which after a reversal adds twice that error to a hold.
