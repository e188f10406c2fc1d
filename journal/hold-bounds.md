# Bounding a hold by facts

## Problem

The [review](takeover-review.md) of the first [takeover](takeover.md) found five ways to exceed the command. Most had one cause: the
initiator guessed when sites were lost and what they held. Restart waves, in which losses overlap, were also wrong by up to 25% for seconds.

## Changes

Each was checked by the test of its symptom. Only the rows with figures were measured alone.

| Symptom | Cause | Change |
|---|---|---|
| +14 to 19% for sites lost just after the initiator | Its missing announcement dated their loss | Every gateway probes its neighbors, so a successor has its own evidence. The rule is gone |
| +18% for sites that only receive | They followed later leases, and the one that omits them never reached them: resets carried announcements for 1.1 s only, and the sites had started terms of their own | That lease goes out on every down link, and the island's later leases cannot replace its hold |
| A late timer added its site's power for up to 2 s | The fleet's mean timer stood for the lost ones | Three lanes count the timers by class. The difference of two totals gives the lost sites' extremes |
| +12% while an opposing hold ended, at 1,000 sites | Saturated sites wrote twice a second and ramping ones ten times, so two groups of opposite signs stopped 0.4 s apart | All sites write at each command, and at every step while they charge each other. Small fleets' simulations take about a quarter more CPU |
| Waves | A lease had two holds, identified by their ends, and a second loss was measured at the first one's command. Joining sites made a loss look minor | Four holds with ids, each with its power at two commands. A lane sums the capacity that is kept |
| Crashes went unleased while links flapped | A total was skipped if withdrawals explained all but 0.25% of the lost sites | They must explain all |
| Up to 35% for 1.7 s at a partition's end, in 6 of 36 fresh runs of 100 sites | An island's site that had missed one announcement could not tell that the next result had gained sites, and kept its flow | The result says so. 0 of 36 |
| +180% at 20 sites whose hold exceeded the command | The survivors never opposed the command, so the whole hold showed | They minimize the largest magnitude until P1's range binds. `no_early_takeover` fails in 9 of 24 runs instead of 12 |
| Restarted sites relieved a saturated fleet 0.08 s after the deadline | Their result had a regular ramp | It is a switch |

## Options that were not kept

| Option | Verdict |
|---|---|
| Include a stuck overdrive pulse in the hold's range (`4e67934d`, reverted in `2d24e2eb`) | It ended the excess once the loss was summed. But the survivors then deliver less than their own share of a new command, which P1 forbids. Campaign seeds with `lost_share` broken in the first seconds rose from 7 of 213 to 19 of 168 |
| Never offset a hold that opposes the command, since its batteries may have stopped | The messages are the same in both cases, so this is the only cure without a [meter](metered-holds.md). Every reversal within a hold would be outside until its end. Computed: a p99 of 1.4 s outside under `churn`, against the required 1 s |
| Neighbors report which setpoint a silent peer has acknowledged | A cut within 20 ms of a setpoint leaves an island that has it and no acknowledgement. In 1% of such partitions the survivors would double the power. Reasoned |
| A heartbeat at each renewal, or a renewal between a site's offer and its report | Either would date 70 to 85% of single crashes, but only at one step per period. At 4,000 sites one crash a second already leaves 99.7% of the time within tolerance, and smaller fleets have finer steps while they balance. Not built |
| An island's gateway withholds new setpoints, so that all lost sites hold | It replaces an error of 9% until the hold ends by one of 100% until the loss is summed, and the doubt about a setpoint near the fault stays. Reasoned |

## What remains a guess

A gateway's neighbors date a loss on the presumption that its sites failed together. A second loss that strikes none of them, before the first
is summed, is dated with the first.
