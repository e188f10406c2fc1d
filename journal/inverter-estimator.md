# One estimator for gain, offset and limits

## Problem

The rules of [battery-health.md](battery-health.md) presumed an exact, fast inverter. At a gain of 0.97 each reading
lowered the learned limit, until a fleet gave 0.76 of 2 MW. Ramp limits, offsets and slow registers broke them too.

## Design

Feed-forward from the profile, a Kalman filter for gain and offset, and an envelope of the recent writes in place of a
dynamic model. It keeps two findings of the old rules: a limit is presumed in the other direction, and a probe is a
write beyond the offer, not a larger offer.

| Question | Rejected | Chosen |
|---|---|---|
| Learning during balancing | Updates only while the envelope is narrow: it never is. | The envelope's width counts as noise. See [below](#learning-during-ramps) for the residual. |
| Gain or limit? | Offer every shortfall as a limit and probe it: a changed gain then takes two test phases. | A plausible shortfall raises the write first. It is a limit if the reading does not rise by half of that. |
| Deviations within the margin | A moving average of the residuals: 22 s for a 3% gain step on a slow device. | A cumulative sum: 18 s. Using that a changed reading is newer than the previous poll had already cut 27 to 22 s. |
| The write of a stuck battery | Its stuck power, which with a reversed sign would oscillate at full size. | Probes around 0 W. |
| Exact devices | Fit them like others, which turns register rounding into power errors. | A device that matches within one step gets gain 1 and offset 0, and rounding is no residual. |

The fleet model's fault tests passed unchanged, except that its sites are now commissioned.

## What failed

- **Lowering the write at once to a new limit.** A second-order device undershoots, so the probe lifted the limit again:
  8.1 s for a derate. Holding the write while the limit is provisional gave 2.4 s.
- **Noise from inliers only.** One pair of equal samples set the noise to zero, after which every reading was an outlier
  and none could correct it. Counting all readings then took a ramp for 1% of noise. Large differences now count only
  if they alternate.
- **A fixed settling time without a profile.** On real processes a gain of 0.97 stayed uncorrected for 60 s, because the
  balancing ramp kept a window of 5.5 s wider than the error. The site now times its first steps.
- **A mirrored probe as proof of a reversed sign.** A ramp-limited battery that returns from an override passes through
  that power, and was latched off. The reading must now be steady.
- **A reserve of exactly the largest offset.** A site with an offset of 0.7497 points ran empty on rounding alone, and got
  893 setpoints beyond the limit. The reserve now includes the charge estimate's error.
- **Timing every step without a profile.** A step that balancing took back, or that a gain error offset, never arrived
  and fixed the settling time at 5.5 s. Without those, ten real fleets with a 3% error were within 1% at most 7 s after
  their second setpoint, instead of 10 s. The first setpoint still took up to 11 s.
- **Treating a long write interval as a delay** (not kept). With replies of 0.3 s, the largest error after the first
  setpoint rose from 5% to 10%, in five fleets each. The second five ran on a busier host.
  [A later attempt](fast-sites-cover.md#slow-writes) found the likely cause.

## Learning during ramps

Without a profile, six real sites needed 2 to 9 s for a gain error of 3%, and sometimes missed the deadline. The distance
to the envelope is zero throughout a ramp, so those readings confirmed any estimate and still shrank its covariance.

| Change, each with those above it | Seconds until within 1%, first setpoint |
|---|---|
| None | 1.8 to 8.4 in six fleets |
| The residual is against the setpoint of one mean delay ago; steps are timed with polls of 50 ms; a residual within three standard deviations of the estimate needs no confirmation | 0.8 to 1.5 in seven, and 11 in one with a site that only balanced and so never timed a step |
| Ramps are timed too | 1.3 to 1.6 in seven. That time is an upper bound, and taking it for the delay put an exact device 0.5% off |
| Only what no delay up to that bound explains is learned; the idle state is a ramp's origin | 0.8 to 1.6 in 19, and 9.4 in one whose site reached its rating |

In that last trace, the limit at the rating had apparently discarded the learned gain. Such a limit now keeps it, which
I did not measure apart.

The test against pymodbus still failed once on a loaded host, 1.1% off at the deadline. I assumed that the filter was overconfident.
A trace of six simulated sites with a dead time of 0.3 s showed the opposite: it took the whole envelope, 3.4 s of the ramp, for the
error of a setpoint that it knew to 0.5 s. The error is now the movement within the arrival time, plus 15% of the envelope.

| Of 150 seeds, from 6 s after a reversal | Before | After |
|---|---|---|
| More than 0.5% off | 27 | 3 |
| More than 1% off | 6 | 2 |

The failures of 400 campaign seeds with field inverters went from 50 to 49. The change does not help every case: one
device alone on a ramp ended 0.4% off instead of 0.2%, and uncommissioned `standard` devices stayed 2 to 4% off in both builds.

## A high gain at the rating

An uncommissioned inverter with a gain of 1.03 that reaches its rating on a ramp delivers exactly its setpoint there, which confirmed
a gain of 1. As the setpoint fell, the power did not, so the site took the device for stuck and wrote 0 W. A clipped reading is only a
lower bound of the gain. Six simulated sites with a dead time of 0.3 s, from 6 s after a reversal to 1 MW:

| Step | Largest error | Seeds more than 1% off |
|---|---|---|
| Before | 100% | 15 of 60 |
| A clipped reading neither updates the filter nor starts a trial | 4.2% | 27 of 100 |
| It leaves the covariance open after an outlier too | 3.1% | 22 of 100 |
| **It raises the gain to that bound** | 2.1% | 18 of 100 |

The rest remains because the gain cannot be seen until the setpoint has left the clipped range, and the bound trails the ramp.
The 400 campaign seeds had 50 failures.

### That bound was biased by noise

Those fleets had exact meters. With noise, the largest of many readings at the rating set the gain. Sites that balanced at full power
delivered too little, and 5 of 8 ramp-limited fleets of 200 sites broke P1 without any fault. Of 4,000 real sites, 34 with a gain
near 0.99 logged a hidden limit. The campaign's count had not shown it.

| Change | Effect by itself |
|---|---|
| The bound is the reading less the margin, and a reading counts as clipped only if the setpoint can reach the limit (not measured apart) | None of those 8 fleets fails. 1 false limit in five real runs of 4,000 sites |
| An uncertain gain rises 0.5% beyond the bound, until the reading leaves the rating. 1% was no better, and disturbed exact devices | With a reversal at 2 s, 3 of 100 seeds were over 1% off after 10 s, and now none |
| A reading at the rating is expected for any prediction beyond it | Without this, the second such step was an outlier that ended the search |
| Power that a limit withholds interrupts a lease only beyond the noise | The longest response of 48 fleets of 6 sites fell from 6.53 to 1.33 s |

Of 200 fresh seeds with a gain of 1.03, 9 were over 1% off after 10 s before, and none now. After 6 s it is 37 and 28, and 44 at a gain
of 0.97, which is never clipped. I had blamed the clipping for all of those.

## Working batteries that left service on 4,000 processes

I expected the host's load, because the errors came 5 s after the end of a settlement interval. Only the first cause is load.

- **The site's own pause timed out its poll.** 33 sites logged `no_reading` during an overloaded start. Lateness of the event loop now
  extends the poll. None did in the five later runs.
- **Noise overflowed the 16-bit power register.** Two runs of one fleet, under RegD and under reversals, lost the same site at the same time.
  Its rating was 327 kW, and its register ends at 327.67 kW. Status was off by 6.6 MW in both, which is 65,536 steps of the 3.27 MW sites,
  and close to the 5.8 to 6.5 MW of three earlier failures. The fleet's power was then 4 MW off for 3 s, presumably from the interrupted
  lease, and the longest responses were 2.95 s and over 2 s. The simulator has no registers, and passed.

The driver now unwraps such a reading. The RegD run of that fleet then passed with 0.32 s, and so did two other fleets.
A wider scale factor in the battery simulator would only have hidden the case. Staying 5% below the range would derate about
2% of all sites, exact ones too.

## Late writes and interruptions

- The envelope allowed for a late write only up to its own window. A write that waited 2 s therefore took an exact device
  out of service, in a unit test. That may be why 362 of 4,000 real sites left service in one run, but I had no trace of it.
  The allowance is now the measured latency, and an unusually late write is an interruption.
- An interruption adds 0 W to the envelope, which then contracts at the ramp limit. Merged writes halved that rate, so a
  pause of 1 s hid a derate for 15 s (campaign seed 218). Readings now narrow the envelope too. That fleet recovers after
  10.1 s instead of 15.3 s, which is still late.
- One noisy sample beyond 4.5 standard deviations gave a slow device a settling time of 15 s. With the estimator's own
  margin of 6, its gain step takes 9.5 s instead of 17 s, and a small derate 14 s instead of 20 s. The end of an override
  went from 13 to 19 s in the same test, for a reason that I did not trace.
- In status, the whole settling time as an excuse removed three errors of 1.2%, but hid an ignored step for 4 s. Only a
  tail of 15% is now excused.

## What remains

A register that refreshes every 3 s needs 14 s to tell a small derate from a gain change, and up to 19 s to show the
end of a fault. Each decision needs two samples, and a trial needs a settling time between them.

## Detailed rules and figures

`site commission` ([usage](../docs/site-owner.md)) writes steps of doubling size in both directions, up to the test power:
20% by default. With `--test-power-kw` at the rating it also finds limits that the device does not report, which the
site otherwise learns at their first contact. A fast inverter with a slow power register then repeats up to 130 small steps, to resolve its lag. It keeps the limits that it finds by the site's `--key` or `--data`, and
skips a direction within 3 points of a charge limit. It takes from a minute to about ten minutes, with no output during the steps, and ends by writing 0 W.

| Check | Passes if |
|---|---|
| precondition | The inverter operates. At 0 W it reads within 2%, with at most 1% of noise. The test power is at least 20 steps of the power register. |
| sign | The power moves with the setpoint at every step. If the energy registers move against it, the test power is held until the charge level confirms the power, for 90 s to 19 minutes. |
| scaling | The gain is from 0.9 to 1.1. A reading above three times the largest setpoint so far ends the test at once. |
| response | The delay is at most 5 s and the settling time at most 20 s, apart from a ramp limit. The power register must refresh at least every 4 s. |
| revert timer | The power falls by itself within 2 s of the timeout. Four to 36 trials at different phases measure the error, if the power register refreshes within 1.5 s and the timeout is at most 10 s. An error below the refresh period can be missed, above all if the register refreshes in step with the timer. |
| meter | Each energy register advances by the integral of the power, within 10%, one step and the sampling error. Those of a reversed meter are exchanged. |

The profile holds gain, offset, noise, refresh period, delay, settling time, ramp limit, hidden limits, any overshoot, the
[timer's error](../docs/devices.md#the-revert-timer), the [pause between requests](../docs/devices.md#requests), and the lag if one of first or second order fits every part of the response. The delay is the time by which the power trails a ramp. Behind a register that refreshes
every 1 to 3 s, its standard error is about 1% of that period, or half of that after a test up to the rating. Commission again after a change of firmware or settings.

Without a profile a site learns gain, offset, noise and timing from its steps and ramps. Six real sites correct a gain
error of 3% in about 1.5 s, or in up to 10 s if one of them reaches its rating first. Such a site has no overdrive, and
counts as fast unless its device takes writes slowly.

The site writes `(assignment - offset) / gain`, within the ratings, the device's reported limits and the owner's.
A reading that any recent write explains is never a fault, however late that write arrived, and refines the gain and
the offset. So does one within the uncertainty of those estimates. Any other that is off by more than the margin
(6 times the noise, at least 0.02%) needs a second one to confirm it. Then:

| Reading | Reaction |
|---|---|
| Off by up to 15% of the setpoint or 1.5% of the rating | The site writes more. Only if that yields no more is it a limit. |
| Further short | The site offers the reading as its limit, and presumes the same share in the other direction. |
| 0 W, or beyond the setpoint | The site offers that one power, and writes small probes around 0 W. A battery with a precise meter also gets one after a reported fault. |
| At the rating, with an uncertain gain | The site writes 0.5% less at a time, until a reading shows the gain. |
| Beyond a learned limit | The limit is lifted. A site that is assigned its limit writes two margins more to find out, and at times 3% if a deadband could hide that. |
| Constant for 5 s, above 2% and twice the setpoint, while neither the energy registers nor the charge level move by half of it, allowing for their steps and refresh periods | The meter is frozen. The site has no reading until the value changes. |
| Constant for 5 s near the setpoint, while the energy registers and the charge level both stand still for longer than their steps and refresh periods allow | The same. With a level in whole points, that takes up to three points of the power. |
| Unchanged since the device reported a fault other than local control | It counts as 0 W, but not as idle, until the energy registers or the charge level confirm it. |

A battery that is drained, faulted or under local control offers its metered power if that is above 1%, so the other sites cover for it.
One that is not idle when it becomes available enters service only once its power has responded to 0 W.

Learned limits and the latch outlast a restart, in `learned-limits.json`.

| Seconds until the site's offer and power are right | Ideal | Fast | Standard | Ramp-limited | Slow |
|---|---|---|---|---|---|
| Derate from 50% to 20% | 1.0 | 1.3 | 2.4 | 3.7 | 5.8 |
| Derate from 50% to 47% | 1.6 | 2.1 | 7.3 | 2.5 | 14 |
| Gain 3% below the profile, after a step to 50% | 1.5 | 1.8 | 6.3 | 9.3 | 9.5 |
| End of an ignored or overridden setpoint | 0.6 | 2.0 | 5.2 | 6.2 | 19 |

These are single runs of `cargo test -p nexbridge-dispatch --lib device -- --nocapture`. The fleet needs about 2 s
more to cover for a new limit, so the slow class can miss the 10 s deadline.

| Cause | State | Rule |
|---|---|---|
| `level_moves_against_power` | latched at 0 W | The charge level moved against the power for two points in a row, and still did 95 s after the power had last reversed. It has never followed the power with this meter and these signs. Reverse both sign options, then run `site clear-latch`. With DC-coupled solar power, start the site with `--dc-source`, unless the device has SunSpec model 160: then only a level that falls during a charge latches. Otherwise the latch ends by itself if the level rises by two points at 0 W. |

| Condition | Pulse |
|---|---|
| The site hears setpoints later than its neighbors | Shorter by that delay, with an excess of up to 50%. It needs a precise timer and a meter that shows no overshoot. |
| It hears them earlier | Longer by that time, with at least 10%, so the fleet's mean excess stays near 25%. |
| The device takes writes slowly, or the site's timer is late on average | At least two write times or four latenesses long. Below an excess of 3% there is none. |
| The pulse ends early or late, as on a busy host | Up to two smaller ones remove the error. Each takes another write. |
| The readings at the end of two pulses in a row contradict the lag | The site corrects the lag. Only a current power register can lengthen it. |

Reports give the overshoot beside the response time.

An inverter with a second-order lag gets an excess of up to 25% for about one lag, and then a braking write for as long.
Any other inverter that overshoots gets the opposite: the first write withholds the measured overshoot, and a second one adds
it at the time of the peak.

A site that needs more than 0.25 s for a small command leaves such commands to the fast sites, until they have
drifted half a point from the mean or it is about to need balancing itself. After a long command in one direction,
the fleet therefore responds at the speed of its slow sites. A slow site writes balancing ramps early by its delay.
A ramp-limited one offers only what it can reach by the time that the offer applies, about 3 s, so the available power
in status is lower than its rating. It ramps at its full rate, and sites with headroom cover the rest.

Half of a device's write interval counts as delay, whether its file sets the interval or its replies are slow. A site
changes its offers only so fast that this delay misplaces 4% of its rating, or 0.5% once it is within the band. On links
above 300 ms a site takes over a share 0.25 s after another has given it up, so that the fleet is short, not over.

Simulated from an unbalanced start with `scenario generate --inverters POPULATION` and `--pattern reversal`, or with ten minutes
of RegD. The sites are commissioned up to their ratings. The targets are for the p99 of reversals, for which a run's longest stands in.

| Fleet | Runs × reversals | Reversals, p50 (s) | Longest of a run, median / worst (s) | Target (s) | RegD, worst p99 of 4 runs (s) |
|---|---|---|---|---|---|
| 6 mixed sites | 200 × 15 | 0.16 | 0.33 / 1.48 | 3.5 | 0.14 |
| 50 mixed sites | 64 × 15 | 0.28 | 0.66 / 1.39 | 3 | 0.23 |
| One model, fast | 24 × 8 | 0.37 | 0.38 / 0.49 | 0.8 | 0.25 |
| standard | 64 × 4 | 1.50 | 1.58 / 1.89 | 3 | 1.00 |
| ramp-limited | 24 × 8 | 1.21 | 1.40 / 1.55 | 2 | 0.31 |
| slow | 64 × 4 | 2.50 | 2.56 / 3.42 | 5 | 1.99, with a setpoint every 2 s |

Fleets of one model have 200 sites for reversals and 50 for RegD. P1 held in all 440 runs with reversals, and in 415 of them without
the tolerance for balancing. One fleet of 6 balanced late.

| 4,000 real processes, mixed, with balancing and settlement | Runs | Setpoints | p50 (s) | Longest (s) | Target for the p99 (s) |
|---|---|---|---|---|---|
| Reversals, 3 and 2.5 s apart | 2 | 101 | 0.49, 0.49 | 0.52, 0.64 | 2.5 |
| RegD | 1 | 52 | 0.18 | 0.40 | 1.5 |

P1 and P3 held in every run, and no site logged that its battery left service. The runs end before P2's deadline.

- The response times need commissioning up to the rating. After the default test of 20%, a site finds a hidden limit only when balancing
  reaches it: in 32 fleets of 50 sites, the median of the longest response was then 7.2 s, one missed the deadline and three had a wrong status.
  Even without hidden limits, 1 of those 32 and 2 of 16 standard fleets missed their target of 3 s, by up to 1.7 s.
- Of 1,000 seeds of `scenario simulate --random-faults --inverters`, 125 break a rule: 51 miss the dispatch deadline, 61 swing
  beyond the range of their commands on a degraded mesh, 12 have a wrong status, and 3 an island that is not idle.
  Two thirds of these [are due to ramp limits](fault-campaign-classes.md).
- A ramp-limited inverter takes up to 10 s to stop after its site is lost. The others follow that ramp, exactly for one site and by capacity for
  several, so opposite flows among them leave an error. Status gives only its rating, as uncontrolled power. The rule also grants no new deadline to a setpoint that arrives
  during a long ramp.
- Under reversals of 12 MW, 5 of 32 mixed fleets of 20 sites left the tolerance again after the deadline, for up to 3 s, and 9 balanced late.
  The fast sites' offers then move a slow site's assignment sooner than it can follow.
- Under a constant command, about 1 in 8 ramp-limited fleets balances late.
- The central dispatcher of the balance deadline has no ramp limits. Under reversals of half their rating, ramp-limited
  fleets balance 17 to 43 s after ideal ones, and one of 12 was 16 s late. Under reversals of two thirds, two of six mixed
  fleets were about two minutes late, and two of six ideal ones were late too.
- A site with a hidden limit near 10% can reach the band 40 s late, although it runs at that limit throughout.
- Six sites with replies of 0.3 s can be just over 1% off for a moment at each write while they balance.
- A fleet of the slow class cannot follow a setpoint every 2 s, and can stay out of tolerance for 14 s.
- Sites with a slow register or a ramp limit need commissioning, best up to the rating. Without it, the fleet can leave the tolerance
  while balancing begins, and status can misstate the power during a step or a taper.
- A site that stays at its rating keeps the gain error of the default commissioning, which is up to 0.2% of the rating.
- A site that runs at its rating can take noise for a hidden limit near 99%, as 1 of 12,000 did.
