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
- `age_s` is the age of the round. Its readings are older by up to a poll interval and a refresh period, which status does not state.
