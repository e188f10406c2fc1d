# Summing metered power from readings that are not simultaneous

## Problem

Sites poll their batteries up to 1.25 s apart, and ramp against each other while they balance. A
site therefore reports its assignment under the newest result, which sums to the command whatever the
timing, plus its reading's deviation. 3 of campaign seeds 0 to 599, and 8 of 600 to 3,599, still broke
`truthful_status`. In seed 490, status showed the command of -160 kW as delivered while the meters
showed -1,438 to -653 kW: a hidden shortfall.

## Causes

1. A site clipped the *end* value of the open ramps to its known limit. Status then showed a
   shortfall, or its correction, up to 1.5 s before the batteries did.
2. Under a command beyond the fleet's limits, successive results clear to different totals, and
   status showed the newest before the ramp had reached it (seed 1272: -15.2 MW against -13.6 to -15.0).
3. A 42 MW battery meters in steps of 10 kW, and its fleet's tolerance floor was 4.5 kW (seed 3081).
4. An epoch counted one site that had just returned and one that was cut off meanwhile (seed 4725).
   The checker demanded that all counted sites be reachable at one time.

## Options for the first two

| Option | Result |
|---|---|
| Take the shortfall as of the reading (`c337de9`) | Fixed the three seeds of cause 1. 13 of seeds 0 to 3,999 still failed: in a saturated fleet the shortfall was now counted against the wrong total |
| Also report the blended fleet total as of the reading (`8b72038`) | Fixed cause 2, but not seeds 348 and 2011. One site's shortfall is timed by its own reading, and the total by the mean of all readings, so they do not cancel |
| **Take both as of the offer** (`87a066f`) | Offers of one epoch are only a flood apart. No seed of cause 1 or 2 remained. It also needs no stored state |

Causes 3 and 4 are no defects: no system can report finer than its meters, or reach all sites at one
instant. The checker now allows the registers' rounding where that exceeds the tolerance, and bounds
the count by the sites that were reachable at any time within the figure's age. A deadband at the
sites would have passed cause 3 too, but it would hide real deviations of that size.

## What 110,000 seeds found

At `d59022d`, 9 seeds broke `truthful_status`. The last two causes appeared after the others were fixed.

| Seeds | Cause | Change |
|---|---|---|
| 24857, 40327 | A stuck site took its deviation against its probe, and added it to its assignment | The deviation is against the assignment |
| 32956 | Rounding lifted a limit, and status showed the power that the site then offered | See battery-health.md |
| 79140 | A result that applied at once kept the rest of the earlier ramps | It ends them |
| 54740 | The step that ended a shortfall took another site to an unknown limit, and status showed the command as delivered for two epochs | The sites report such a step one offer later, after an extra poll |
| 46248 | No gateway held the command, and the one with the most sites had refused the newest setpoint | The client takes the newest setpoint of any gateway |
| 45859, 72229 | The sites' ramps differed in timing, which no site can meter | The shared time base removed the error itself |
| 74995 | An island's first contact with a derate | Passes with the earlier detection |
| 50466 | The report of a growing shortfall led the meters by about 130 ms, and the next result cut the shortfall off | Ramps are reported as of 150 ms earlier |
| 29287 | The shortfall under a superseded target kept growing in the report | It is taken as of that target's end |

A step that follows a change of membership, or that adds power to a saturated fleet, is still reported
before it is metered. Delaying the first kind would make every site poll after every crash.

One known miss remains. A probe that a recovered battery follows just after a new setpoint is added to the
old target's power. With a 44 MW site, whose register has steps of 10 kW, status was 1.25% off for one epoch.

## Field inverters

- A slow register repeated the sample of an overshoot, which counted as a deviation for 3 s. Excusing only the commissioned overshoot
  did not help (seed 209). The tail of a step is now excused on both sides, which fixed two of six seeds.
- A held report froze a ramping site's power for 1.5 s (seed 280). It is now limited to the ramp at the time of the report.
- `uncontrolled_w` ended with the watchdog, although a ramp limit adds up to 10 s. Sites now include that time in the census.

## Writes in a common window

The design above broke two invariants. A report must derive from what the site wrote and read, and none of its inputs may
predate the stated age.

| Seen in | Cause | Change |
|---|---|---|
| `--inverters` 230 and 321: the command shown as delivered in 17 and 18 wrong rows, with the meters up to 14% short | The report used the assignment, and the deviation the writes. On slow links the writes are smaller | The report is the mean of the writes, delayed and ramped as commissioned, from 1.25 to 0.8 s before the epoch |
| A day of 24 sites with `diffuse`: 25 wrong rows | A report was held from a lease's arrival until after its start, so it could be older than any allowance | That window already ends before a step's poll, so the held report is deleted |
| 921526, 923311, 923475: a stuck or derated battery's share shown as delivered | The previous write still explained the reading that confirmed a new command, for one refresh period | A register that refreshes within the settling time gets no such excuse |
| 924596: 0 W shown for a gap of 0.2 s in which the power fell to 11% | The report was of one instant | The mean |
| The independent `status_age` and `status_command` | `age_s` was the round's | It adds the poll interval. `min_age_s` and `max_age_s` bound every sample |

Each variant below was judged without the checker's former allowance of 2 s. The first row has it.

| Variant | `truthful_status` in `--inverters` 0 to 599 | Remark |
|---|---|---|
| Before | 8 | |
| The assignment at two earlier instants | 15 | I had blamed merged writes for 921526. That fix passed, but only because it delayed the poll by 31 ms |
| The writes from 0.95 to 0.5 s before the epoch | 4 | The independent `status` failed 68 cases in three runs on an overloaded machine. Each figure was true within its interval, but not at `age_s` |
| The window starts at `age_s`, and ramps are modelled | 12 | After a restart, the model starts from 0 W and the inverter does not |
| **A site whose readings contradict its ramp reports its reading** | 5 | |

A lane cannot give the oldest reading's age, because a masked sum has no maximum, and an unmasked one would show when a site polls.
The census carries each site's refresh period instead, for one byte per listing.

| Fresh seeds | Before | After |
|---|---|---|
| `--inverters` 5000 to 5599 | 18 | 6, of which 5 also failed before |
| General | 8 of about 7,700 from 920000, which guided the change | 2 of about 4,470 from 950000, when the run was stopped for lack of CPU time |

The day now has no wrong row of 86,401.

| Independent check, 60 sites | `status` | `status_age` | `status_command` |
|---|---|---|---|
| Before, `random` 12 and 25 | 6 of 8,008 | 10 of 3,154 | 12 of 3,154 |
| After, the same, at a lower load | 0 of 8,653 | 0 of 3,616 | 0 of 3,616 |
| After, `quiet` 27 | 0 of 3,042 | 0 of 1,023 | 0 of 1,023 |
| After, `sites` 24 | 7 of 4,425 | 1 of 1,905 | 0 of 1,905 |

The 7 cases are paused sites whose inverters still ramped down. Status omitted their 0.3 MW, and gave 1.3 MW as uncontrolled. The other case
was my regression: a stop clamped past writes to 0 W. It is fixed, and has a unit test, but that run was not repeated.

What remains:

- In 923060 and 952022, status is up to 3% and 5% off a small command while balancing ramps. Both have round trips of 200 ms with reordering, so the
  sites probably disagree about the epoch's start.
- In 941033, status compares with a setpoint that was in force because no gateway had accepted its successor. The rule
  accepts that only if an earlier row showed it. 954299 fails with the same message, and was not traced.
- A battery with a register slower than the settling time counts as following until a refresh period has passed.
