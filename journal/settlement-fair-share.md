# Fair share: accrue per round, then correct by cumulative level

## Problem

A site's position is metered energy minus a share in proportion to capacity and time in service. Three
promises constrain the rule: a fault at settlement time must not change how much a site is paid;
carried balances must fall below 0.1% of the energy moved; and the rule must survive a crash or a wipe
in mid-interval without a commit per round.

## Options

The first three were rejected by reasoning and not built.

| Option | Why not |
|---|---|
| Ratio of the interval's metered energy to capacity-time, from the settlement epoch | A site that is dead while the fleet discharges and alive while it charges gets a share of zero. A partition at the boundary gives each side its own ratio, and correcting that needs every old interval to stay open until its last absent site reports |
| Per-round accrual alone | Sampled power never sums to the meters, so the positions do not sum to zero. In the 8-site test fleet the difference was 471 Wh after one 10 s interval, in which a site meters about 1,600 Wh |
| Accrual, plus each interval's difference spread over the sites present | An absent site's position is indistinguishable from sampling error, and a site that misses the totals keeps a different sum for good |
| **Accrual, plus a cumulative correction** | Chosen |

The epoch sums cumulative metered energy minus cumulative accrual, and cumulative capacity-time. A
site's corrections to date are set to its part of that ratio, whenever every site takes part. This is
a level, not an increment, so a missed or wrong correction is undone by the next one. Statements work
the same way: each books the cumulative totals minus the sum of all stored statements. Gaps and
statements restored late then need no special case.

The price: a site that is drained for a whole interval can get a small correction in it.

## Corrections without every site

At first a correction needed one clearing with every site. Six of 10,000 campaign seeds carried 0.13 to
2.5% of the moved energy, because only gateways joined two groups of sites. A large fleet also nearly
always lacks some site. The sum over the present sites is the discrepancy minus the absent sites'
positions, so either those must be reached or they must be known to be constant.

| Option | Outcome |
|---|---|
| Each group absorbs its own sum | That sum is mostly the group's position, so the shares would be wrong. Not built |
| Each site reports its meter minus the power that it announced | Needs no absent site, but misses the share that a crash misplaces. Not built |
| Gateways join the clearing epoch | The masks on their links would be debts without a record. Not built |
| A dispatch lane for the position | Costs traffic in every round. Not built |
| **A second epoch over all links, on demand** | All six seeds pass. A fleet without faults sends nothing more |
| **Book the change in the sum while the membership is constant** | In the 8-site test with one site down, the carried total stays within 7 Wh while a meter adds 80 Wh |

The first version started the second epoch whenever dispatch reached more sites than the clearing.
With bursts of loss at 4,000 sites, waiting for it raised the p99 save time from 11.1 to 14.8 s. A checksum
lane now shows whether the group has a link to the missing sites, and only a group without one waits.

Only the initiator decides, and floods the result with the totals, so both ends of a link always use
the same coefficients. Both new cases set the same level as before. A test shows equal final positions,
within rounding, with and without the provisional corrections.

## Who bears the discrepancy

Four of 10,000 seeds failed `fair_share`, and nine after other changes to the protocol. In some, the
energy moved while no site held the command, and the checker expected nobody to bear it, which
contradicts the zero sum. It now expects the documented split. Two of 10,000 seeds then failed, and
their cause remains.

- In 1612, 4898 and 7821, a crash stalls the rounds or removes the command while megawatts are out of
  balance. That leaves 6 to 12 kWh that no round reports, and a site that was absent bears its part.
- In 9393, loss excludes a site from one result while its battery keeps running. The others accrue a
  reported -627 kW where the fleet delivers -122 kW, and the correction also reaches the excluded site.

The measured rows count seeds of 1,500 in which a share is off by more than half the checker's
tolerance. Without a change there were 7.

| Option | Outcome |
|---|---|
| Keep the previous power for the first result that lacks sites | 6. No clear gain |
| Let a synchronized checkpoint's share run 2 s ahead instead of 0.5 s | 7 |
| Share only what is new since the last correction, by the service since then | The amounts would depend on which clearings succeed. The absent site's service also falls into the same span. Not built |
| Share each interval's discrepancy by that interval's service | Exact, but each interval stays open until all its sites report together, and a large fleet never clears that backlog. Not built |
| Weigh service by the faults that a site has witnessed | Helps only while the weights are minutes old, and would distort who bears a retired site's balance. Not built |

## Discrepancy while a site never returns

The [independent check](independent-check.md) found survivors of a fleet-wide kill that carry more than the
absent site could owe. The first guess was that shares accrue while everything is dead. They do not.

- The reported power follows a step by about 0.9 s: the settling time plus the age of a reading. That
  cancels over a pulse, but the first target after a restart is reported at once, and a kill
  ends the reports early. In 42025, a pulse of 2.5 s at 35 MW accrued 39 kWh for 26 kWh metered.
- The batteries run for up to 2 s after the kill, and a power loss drops the newest checkpoints.

The accrual now adds 0.9 s of each reported step, except the first after a start. The figures are from 48
scenarios of 60 sites with an outage and a site that never returns.

| | Before | After |
|---|---|---|
| Scenarios beyond the absent sites' own exposure | 7 | 4 |
| Scenarios that fail the independent `fair_share` | 2 | 0 |
| Median of the survivors' net carried balance, the absent sites' part included | 15.7 kWh | 13.3 kWh |
| That balance in 42025 and 42012 | -14.1 and -49.2 kWh | -5.2 and -32.9 kWh |

That version scaled the step of the *fleet's* power by the site's new part of the capacity. When a partition
left 2 of 60 sites with the command, each accrued -6.5 kWh instead of -0.36, which only the independent check
noticed. The step is now that of the site's own share. The table predates that fix.

The balance is smaller in most scenarios and larger in some, where the two causes used to cancel. The second cause is
energy that really moved while nobody was connected. The survivors see only its sum with the absent site's
position, so it stayed carried until [each site estimated its own part](settlement-exposure.md).

## Accrual from the target

At `d59022d`, 23 of 110,000 campaign seeds failed `fair_share`. Many named site 0 or 1 in interval 0, and the first
guess was a defect of the initiator. The report merely names the first site of an error that all share. In most of
them a site was absent, so no correction removed the error of the accrual itself:

- The fixed 0.9 s for the metering delay was right only on average. Loss bursts delay a report by up to 3 s.
- Reports more than 4 s apart dropped the span, although the site had dispatched throughout.
- The first report after a change in membership was interpolated over the whole stall.

| Option | Outcome |
|---|---|
| A dispatch lane for the energy that no round has reported | Exact, but costs traffic in every round. Not built |
| Integrate the own share of the target at its exact times, and take only the unexplained deviation from the reports | 7 of the 23 seeds still failed. Chosen |
| Also ignore the deviation until a round has measured the new membership | Chosen; see below |

A remaining site's first report contains its balancing flow to the departed ones. For 29 departures in 200 seeds, the
fleet's true energy beyond the command was measured in seconds of that reported deviation. Where the rounds had paused for
less than 2.3 s (27 events), it lay between -0.9 and 1.2 s and was mostly negative, while the accrual booked more than 1 s. Pauses of
2.55 and 4.31 s had 1.15 and 3.4 s. In a stall from heavy loss it is zero (94971, 82939), so half of a stall beyond 2 s counts.

The reported position had the same defect, and the provisional correction then shared out a discrepancy that did not
exist (245, 1028, 94971). It now holds its rate until the membership changes.

Two causes lost whole spans of a site's share:

| Cause | Fix |
|---|---|
| After an old disk and a second restart, the site's own checkpoint overlapped a neighbor's and won, hole included (22868) | A segment remembers its longest recent hole, and a late checkpoint fills it. Neighbors' copies omit that record, because it would not fit in the longest link state |
| A site with gateway links but no running neighbor lost its disk (447, 38249, 101111) | Its gateways hold its checkpoint. The first version fixed only 447, because the other two seeds wipe that gateway too, so the gateways now copy it to each other |

With the tighter rule, 3 of 100,000 seeds failed at `4dd4973`. In 72595 every gateway restarts with the site. Seed 1612 is
52 Wh off, and 81895 passed after a correction of the rule. Over seeds 0 to 1,199, those with an error above
half of the tolerance fell from 5 under the old rule to 1 under the new one.

## The last five seeds

At `3a2fefd`, five of 150,000 campaign seeds failed `fair_share`. Errors below are fractions of the checker's tolerance.

| Seeds | Cause | Outcome |
|---|---|---|
| 1612 | A site with 84% of the capacity restarts in 0.2 s and idles for 2.2 s, while the others discharge 7 MW into it. Of 4.5 kWh of discrepancy, a paused site bears 49 Wh | The restarted site accrues that deviation |
| 70525, 208548 | One site alone holds the command. The checker offset its share by what the lost sites had delivered until their revert timers expired | The checker clamps each second, not the whole period. At most 0.50 in 6 runs each |
| 246414 | A site without a reachable neighbor is wiped, and every gateway restarts before it returns | Gateways store the checkpoints. From 1.39 to at most 0.17 in 9 runs |
| 72595 | Every site and gateway that holds the command gets an old disk at once, so no copy of about 7 kWh of accrued share remains | Not fixed: 2.0 to 2.5. Sites that were dead bear their part of it |

The first guess for 1612 was that the other sites discard the deviation, because an unrelated site leaves in the same round.
They do, but their part of it is only 16%. The rest is the restarted site's, which accrued nothing before its first result.

| Option | Worst of 24 runs of 1612 | Seeds 0 to 999: mean final discrepancy, worst error |
|---|---|---|
| Before | 1.48 | 817 Wh, 0.37 |
| After a change in membership, keep the deviation that the departed sites' limits cannot explain | 1.39 | Not measured alone |
| Accrue the first result's deviation for the time without a share | 0.54 | 811 Wh, 0.44 |
| Both | 0.54 | No gain over the previous row in the first 300 seeds |
| **Accrue it only for the time without any result** | 0.54 | 787 Wh, 0.37 |

The 0.44 is seed 110, where an island that was balancing regains the command as a site leaves. Its sites had not idled.
With the chosen option, seeds 0 to 1,499 all pass, and the worst error is 0.71 (0.72 before). Seed 1147 rose from 0.47 to 0.56.
A large site that stays down is unaffected: with an outage of 10 s in 1612, the worst of 12 runs is 0.51 either way.

Sharing the discrepancy by who was present was reconsidered and again not built. Cumulative lanes per residue class of the
interval would be independent of the clearings, but exact only for as many intervals as there are lanes.

A code review suspected two more defects, and both were real. A restarted gateway kept only the first copy of a checkpoint
that another gateway returned; it now returns each version, because only the site can compare them. Statements that were restored
after a newer own one added their corrections, but not the discrepancy that those covered, so a provisional correction shared it twice.

## Surviving a crash

The accrual is volatile. A checkpoint goes to an unsynchronized file and to one neighbor every 1 to
5 s. Totals are "best checkpoint of earlier processes + what this process has seen", so a better
checkpoint can arrive at any time. Treating the lost span as position-neutral was rejected: a site
killed at the boundary would lose its whole position for the interval.

The simulator's random faults showed that the first version lost metered energy in about 13% of seeds.
The harness in this crate had missed all of these causes:

| Wrong guess | Fix |
|---|---|
| Unsynchronized checkpoints are enough for the meter's baseline | The site and each neighbor commit the first one |
| A checkpoint restored from a neighbor can stay in memory | A second crash kept the restored statements and lost the base. It is now stored with them |
| A first reading is a baseline | A restart during a zero reading lost the gap. All-zero readings count only for a meter with no history |
| A reset is obvious | A young register counts past its old value within seconds. A consistent run from a lower value now wins |

Afterwards, 14 of 600 seeds still exceeded the checker's tolerance on metered energy. Each has a
meter reset, which destroys what the register counted since the last reading. That was a
stated limit until it was [bridged](settlement-meter-gaps.md). Seven seeds
exceeded the tolerance on fair share.

## A register that steps back

On real machines, 3 of 400 sites that restarted after a power loss booked energy twice. Their meters
had resumed from a value about a second old. Any decrease was taken for a reset if the battery could
have counted the new value from zero during the outage, which holds for a new meter or a long outage.
A single stale reading had the same effect on a smaller scale: the register "overtook" its old value,
and the range was counted again.

| Option | Outcome |
|---|---|
| Book nothing for a small decrease | The total then depends on which checkpoint survived, and a stale reading still counts its range twice. Not built |
| **Book the decrease** | The statements add up to the register, whichever checkpoint survived. Chosen |

The first bound on a booked decrease was 15 s of rated power. In the simulator, a battery 50 times the
usual size then booked a jump of 65,536 Wh, so the bound is now the register's resolution.

A reset now requires a fall to half the value or less. On a register that is only seconds old, both
explanations can fit; the nearer one is wrong by at most twice the step.

## Power loss of many sites at once

The unsynchronized checkpoint relied on the copies at the neighbors. When most of a fleet was killed
together, the sites that also lost power fell back on their last statement and the others did not, so
equal service ended in unequal shares. A meter reset before the power loss also lost energy.

| Option | Outcome |
|---|---|
| Commit the checkpoint after a reset (commit 3a8c327) | Fixed the energy only. Removed again |
| **Synchronize the checkpoint file every 5 s** | Of 101 seeds that had failed a settlement rule, those failing on fair share fell from 14 to 5. The store's thread went from 0.5 to 0.8 ms per 10 s (80 processes each, side by side) |

Of the five, two lose a disk while their neighbors restart, one has a wrong fleet time, one has the
jump below, and one is not diagnosed. The remaining failures on metered energy have a wrong fleet time,
a reset of a register that is only seconds old, a reset during a lost disk or power, or a jump by a
multiple of 65,536 Wh on a battery large enough to explain it as a reset.

## Two marginal seeds that remain

Both are errors in the accrual that only the present sites make, and that the correction removes from every site. Each
scenario also ran under `--seed` 1 to 8.

| Seed | Error, and the bound | Other seeds that fail | Cause |
|---|---|---|---|
| 344635 | 187 Wh, 187 Wh | 0 of 8 | A site that charges at 3.7 MW restarts twice. The first deviation lasts 1 s, but the measurements around its start are 2.9 s apart, and the others accrue 2 s of it. A site that was partitioned throughout bears its part of the correction |
| 315900 | 24 Wh, 22 Wh | 1 of 8 | The rounds stall for 3.1 s and then lack a site with 80% loss, whose battery still charges at 1.8 MW. The mean of the two cases for a stall adds 22 Wh at a site of similar capacity. The missing site has not accrued that, but gets the correction |

No round measures the fleet's power during a stall. Another weight for the two cases, or another time for the step, would
move the error to the opposite case, and was not tried.
