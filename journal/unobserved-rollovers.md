# The charge level counts unobserved rollovers

[Adjustments](adjustments.md) have since replaced the waits and the votes that this describes.

## Problem

Five of 15,500 settlement seeds (913554, 915019, 915603, 916749, 921479) broke the invariant that no metered energy is lost or
counted twice. In each, a register had fallen across a gap in the readings, for example from 108,077 to 63,082 Wh. A reset gives
63,082 Wh and a 16-bit rollover 20,541 Wh. No rule on the two values can be right in both cases, so the meter needed another measurement.

## Options

| Option | Outcome |
|---|---|
| The register's width from the device file | A 16-bit register can be reset too, and can wrap more than once. Not built |
| More replicas | Four of the five seeds lose the memory of all sites, or pause all of them. Not built |
| Bill the change of the charge level | Its steps and the unknown efficiency would enter the bill. Not built |
| **Let that change select among the increases that the registers allow** | Chosen. The billed value stays exact |

The charge level had been rejected because ledgers would hold it. A sample now holds the offset level plus a secret 64-bit constant.
The differences show what the metered energy shows anyway. After a change of the key, the difference exceeds 100 points and is ignored.
The cost is 12 bytes per receipt and 24 per replica.

## Results

The campaign finds one such case in 3,000 seeds, too few to judge a change. A temporary variant has 5 to 7 sites, up to three of them
50 times as large, and a meter fault in 4 of 15 draws instead of 1 of 12. It fails about 100 times as often.

| Version | Seeds | Failing `metered_energy` |
|---|---|---|
| Without the charge level | 1 to 1,200 | 36 |
| With an assumed error of one point | The same | 11 |
| With the observed step as the error, at least 16 kWh. Zero readings are a gap too. A rollover near the power readings wins over a reset that needs a larger peak | 1 to 2,400 | 8, of which 3 in the first 1,200 |
| The power readings may refute a wide register, and bound the rollovers | 1,300 to 3,700 | 5, of which 3 in the 1,300 new seeds |

The second version passed all five seeds, and my guess that it would suffice was wrong. One point of a 100 MWh battery is
15 rollovers, so it missed every register that had wrapped and passed its old value again.

## What remains

| Seeds of the variant | Cause | Error |
|---|---|---|
| 1611, 2600, 2990 | The explanations differ by about one step of the level, which is up to 20 kWh at these sizes | 4 to 9 kWh |
| 548, 3231 | A register above 65,535 Wh is truncated to 16 bits, widens again and passes its old value, all unobserved | 66 and 131 kWh |
| 1081, 1694 | A nearly new meter is reset behind zero readings, below the idle power | 0.3 kWh |

The level could decide the second row too. But then self-discharge or a recalibration during an outage would override an ordinary 32-bit
register. I expect those at real sites, and no register that changes its width twice.

## The unchanged campaign

Of the fresh seeds 1400000 to 1411999, one fails, and it failed before too. In 1401189 a site restarts in an island with an empty disk. Without the
time and a receipt it keeps its registers only in memory, so a reset and a second crash destroy 1.5 kWh. Storing that undated reading would
save it. But after a rollback, nothing would show whether it precedes the last receipt, and it could be billed twice. That was not built.

It is now, with the wall clock: the next process computes the sample's age, and merges it like a replica. A sample that is older than the
last receipt is ignored. The write runs on a timer of 10 s, so a normal start has none, and its time reveals nothing. A directed test covers
each case. The seed passes too, but that proves little, because other changes redraw its losses.

| Alternative, not built | Why not |
|---|---|
| Order the samples by their values | In that seed the registers are zero both at the last receipt and after the reset |
| A tag of the consumed sample in each statement | It misses a sample that was never consumed, and returns with a backup |

Four seeds of the general campaign were listed as lost energy. In each, the error is 2.5 to 3.8 s of the site's power, which has moved between
intervals. In 901289, 21 of 23 sites are rolled back 3.5 s after an interval's end, which loses that reading and its replicas. In 920516, 922116 and
927903, gateways restart around clock errors of 3 s, so I infer a [fleet time](fleet-time.md#clocks-that-jump-during-a-blackout) that is 3 s off. Nothing was changed for them.

## One scored choice

A register searched for a rollover in two ways, a joint reset overrode the result, and the charge level overrode both. Now each register lists its
explanations, and `step.rs` takes the pair with the least score: first whether it is conclusive and not refuted by the charge level, then its error.

| Variant with two sites of 50 times the size, seeds 1 to 4,000 | Failing `metered_energy` |
|---|---|
| Before | 11 |
| One score, in which a refutation ranks first | 13; the price replicas had redrawn the losses |
| Ten scenarios that failed in only one of those rows, 10 simulation seeds each: before, and with the final score | 23 and 19 of 100 |

So it is no more accurate than before. The first score had a defect that no seed showed. The tolerance for the efficiency grows with the energy, so after
self-discharge and a step back, a reset that bills both lifetime values could fit the charge level best. The error now includes that tolerance.
For the same reason the charge level may not prefer a reset to registers that continue, although that should resolve seed 868.

## Campaigns on fresh seeds

With that score, 2 of the seeds 2000000 to 2019999 failed, both by `metered_energy`. Both pass after these changes, and have unit tests.

| Seed | Cause | Change |
|---|---|---|
| 2000875 | A reset during a reversal left one register at 4 Wh, while the power readings gave it 1 Wh more. It counted as stuck and kept its old value, so a restart found the reset again and billed the other register's 0.7 kWh twice | After a common reset, a count of either register confirms both |
| 2002686 | An idle meter was reset at 11 Wh, and its first count passed for a continuation | Zeros are a reset if the power since the last of them explains the whole new value. My first version let the charge level's candidate win over that |

A second campaign, from seed 2100000 and with both changes, was stopped for lack of time after 132 CPU minutes. That is at least 5,200 seeds, and about
8,000 by the usual second per seed. So the present code has not had 20,000 seeds. One failed:

| Seed | Failure | State |
|---|---|---|
| 2105225 | `saved_in_time`: one site saved 0.1 s after its 30 s. The majority had been absent for 24 s, and a gateway was emptied again 16 s after its return | **Open**. Probably a request that repeats only every 8 s after ten attempts; it was not traced. A new header could restart the fast repetitions |

The variant still fails where two explanations fit the same readings, mostly after 16-bit rollovers of very large sites. Its rate suggests 1 in 40,000 ordinary
seeds. A profile of the campaign is flat: curve arithmetic takes about 30%, and no function over 7%.
