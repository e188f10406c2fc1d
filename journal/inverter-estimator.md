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
