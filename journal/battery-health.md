# Detecting and re-probing faulty batteries

The [estimator](inverter-estimator.md) has replaced these rules.

## Problem

A derated battery, or one that ignores its setpoint, reports no fault. The fleet must cover for it within 10 s, and take it back when it recovers without leaving the tolerance.

## Options

| Option | Error that the probe causes |
|---|---|
| Offer more from time to time and see whether the battery follows | The whole probe, at every attempt while the fault lasts. Not built: 400 of 4,000 sites probing by 0.1% of their rating already use the whole tolerance floor. |
| Offer the learned limit, and write 0.05% of the rating beyond it | None during the fault, and the probe's size for two readings after it. |

The second is in use. Both faults are modelled as a clip to a range, learned from two consecutive readings. The probe is larger than one count of a 16-bit power register.

## Measured

Before the changes of the last section: `tests/fleet/faults.rs`, 10 faulty sites of 50 at ±10 MW. The fleet is back within tolerance after 2.3 s (trip), 3.8 s (no answer), 5.0 s (derate to 5%) and 6.4 s (setpoint ignored, including the 2 s revert timer). It stays within tolerance when the batteries recover.

## Wrong guess

A jump of the charge reading was accepted after 30 s. A battery at 97% whose sensor read 0% was then treated as empty, and the error reached 109 tolerances. A jump to 0% is now never accepted: the site follows its meter, and drains once that estimate is no longer reliable.

## What the fault campaign found

Of seeds 0 to 7,999, 63 broke the tolerance, about half of them during a derate or an ignored setpoint. After these changes and those in switching-offers.md, 8 do. That count includes two changes elsewhere: the checker times a derate from when it first binds, and the operator resubmits a lost setpoint. The changes were not counted one by one.

| Cause | Change |
|---|---|
| A site learned one direction, then ramped into the other and needed another detection | A limit is presumed in both directions. The probe lifts a wrong presumption without an error. |
| The margin of 2% of the power hid a shortfall of many tolerances | The margin is 0.1% of the rating. With the first change, recovery from a derate fell from 5.0 to 4.4 s, and from an ignored setpoint from 6.4 to 5.3 s. |
| A site that started while its sensor read 0% stayed empty for up to 30 s afterward | It accepts the jump after 2 s. |

With the small margin alone, an inverter with a gain of 0.99 would lower its limit at every reading. The site therefore corrects its writes first, and takes the deviation for a limit only if the battery does not react. The campaign refuted three versions of that trial, each of which left a wrong gain that a power limit or a ramp then hid:

| A trial starts after | Fooled by |
|---|---|
| One small deviation | The last milliseconds of a brief derate (seed 1303) |
| Two deviations, the second one small | A reading during the derate and one in its tail (713) |
| Two small deviations | A trip that flapped at the period of the polls (3886) |
| Two small deviations at the same power | None of the failures that were analyzed |

A limit cannot be known before the written power crosses it. Crossing it by less than a tolerance per detection time would take about an hour per megawatt at a tolerance of 1 kW.

## A campaign of battery faults

The ordinary campaign has too few battery faults to compare changes. For these runs, every seed had them, and they were drawn from derates, ignored setpoints (a third each), trips and silence. The counts are for seeds 0 to 2,999, and each row includes those above it.

| Change | `power_tolerance` | `truthful_status` |
|---|---|---|
| None | 37 | not counted |
| The checker allows for the inverter's lag in a derate's first contact, and the mesh debounces exclusions | 33 | 2 |
| A gain trial needs a confirmation, a recovery lifts both limits, and a deviation stands during a step | 25 | 1 |
| No ramp for a new limit, or for power that returns to a saturated fleet | 13 | 1 |
| The first probe corrects a limit, switch requests are counted, and the checker ignores contacts of a stopped site | 10 | 0 |

- **Wrong gains were the worst finding.** A battery that was stuck or derated within 2% of its setpoint started a trial and then recovered. A balancing ramp hid the wrong gain afterward, from the site and from status: seed 1872 was 23 to 27 kW off a command of 23 kW until the next setpoint.
- **A limit that was learned from the tail of a transient** stayed wrong by less than the margin, which was twice the tolerance of seed 1656.
- **The first switch request was a flag:** one unit less capacity while a site withheld power. With several faulty sites, one that cleared its flag cancelled one that set it, and the fleet model's recovery from a derate stayed at 4.4 s. With a count per site it takes 3.3 s. A lane of its own would have cost 4 bytes in every epoch frame.
- **Not built: a verdict from one reading** whose value equals the previous one. It would save 0.75 s, but a power register that updates slowly would look stuck.

What remained was mostly a fault that first binds more than 6 s after the last event, or several that bind one after another.

## Covering for a limit sooner

In seeds 0 to 109,999 at `d59022d`, 28 failures of `power_tolerance` or `islands_idle` involved a derate or an ignored setpoint. Their traces showed 2 to 2.5 s from the first contact to the learned limit, and another 1.2 to 3.8 s until the fleet had covered for it.

| Cause | Change |
|---|---|
| A limit needed 0.9 s of settling and two polls 0.75 s apart | 0.4 s of settling, and a second poll after 200 ms. Two equal readings are a verdict |
| A result that was to apply at once kept the unfinished part of the earlier ramps | It ends them |
| A restarted site whose battery ignored it was found only by its ramp, up to 7 s later | It writes a probe at once, and polls every 200 ms for 12 s |
| Writes of 1 to 3 kW to a stuck battery stayed within the margin (38097, 71517, 95520) | At 0 W, one step of the register starts a pulse of 2% |
| A limit of 1,811.5 kW read 1,811 and then 1,812 kW, which lifted it (32956) | The threshold is at least 1.5 steps |

These went in together, and were not counted one by one. With them, 25 of the 28 scenarios passed, and the fleet model's recovery fell from 3.3 to 2.7 s (derate) and from 5.3 to 4.7 s (ignored setpoint). Two of the other three were the checker's: `islands_idle` did not count a derate from its first contact.

The same scenarios under other `--seed` values, and new seeds, then showed these:

| Cause | Change |
|---|---|
| A restart forgot the limit | `battery-limits.json` |
| The end of a deeper derate, or of an ignored setpoint, lifted an earlier derate too (45314) | The earlier range applies again |
| Long after a derate, the probes of three sites added up to 3 kW at a tolerance of 1.8 kW | A probe is at most an eighth of the tolerance, or 0.6 steps of the register: a whole step of 10 kW still broke a tolerance of 8 kW. The offer follows it step by step |
| The tail of a 2 MW step was within the margin, refined a limit, and the next reading lifted it (77381) | Only a steady reading refines a limit |
| A site that restarted with its sensor at 0% moved the mean by many points (20636, 22335, 59251) | It claims the mean and charges at 5% until the reading moves |

A healthy fleet pays nothing for the first table. 50 sites made 6,641 polls in 100 s before and after it, and 4,000 simulated sites had a p99 response time of 0.35 s and sent 4.684 kB/s each (median) before and after.

### Wrong guesses

- **A smaller probe seemed harmless.** A derated 133 MW site then returned its power in steps of 10 kW, which took over 10 s. A saturated fleet now probes at full size, because there an error only lessens the shortfall.
- **Any earlier range seemed worth restoring.** The power at which a battery had frozen came back as a lower bound, and forced the site to 1.2 MW. Such a bound had been possible before, too: no probe tested it while the assignment was above it (79553). A range without 0 W now means stuck.
- **A register that updates once a second** looks stuck for two polls 200 ms apart. The first design only suspended the shortcut after a refuted limit. In a unit test, such a meter then got a wrong gain from a short trial, and a limit that fell at every reading. A trial near a limit now waits 1.5 s, and one that succeeds lifts the limits.
- **The first suspension lasted 8 s,** and a derate of 1 s triggered it, which slowed the next detection (50466). It is 1 s now.
- **"Started less than 3 s before the first setpoint" seemed to identify a restart.** Real fleets are ready after 2 s, so every site would have polled fast. The saved clock now tells a restart from a first start.
- **The register's step seemed to follow from the rating,** as the finest scale factor that fits. That is only what the battery model does. In a unit test with 250 kW and a step of 1 kW, a derated battery never showed its recovery, and rounding passed for a gain error of 0.1%. Each reading now carries the device's step.

### Not built

| Option | Reason |
|---|---|
| Poll 0.45 s after every step | It costs every healthy site CPU time, for at most 0.8 s |
| Close the loop on the fleet's metered power | The sum arrives no sooner than the offer that carries the limit |
| Start an epoch early when a site finds a limit | The time of a datagram would depend on one site's power |
| A pulse at full power after each restart, to find a derate without a disk | It would lengthen every recovery |

What remains is a site that loses its disk, or stops before its second poll, and reaches the limit again more than 7 s later. The same holds for a first contact while loss bursts stall the epochs (32248).
