# A schedule that every site holds, and the layers of the command

## Problem

A day-ahead schedule needed the operator's own script, and the power ended 10 s after that script. With 10 MW held, a regulation request
of 2 MW gave 2 MW instead of 12, and then 0. Zero-mean regulation emptied the fleet in about 42 hours, and no figure showed it.

## Decision

[The manual](../docs/schedule.md#how-it-works) has the rules. Only the chosen options were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Who turns the schedule into power | A gateway signs a setpoint per step. Sites could not trace it to an operator, and every step of a ramp would be a flood. Proofs of single steps under a signed Merkle root fix only the first | Every node holds the signed order and evaluates it. A step costs no datagram |
| Where it is stored | The settlement log, which waits for every gateway after a blackout. The stop's register, which keeps every order until a release names it, and whose model check would need a third kind | A register of its own with the highest rank. Sites store it too, so it outlasts the gateways' disks |
| An import beside today's steps | One order per import, which needs a merge at every node, and a rule for when each may go | The client edits the whole order and signs it again. A gateway refuses it if another has come between |
| A superseded order, which never expires | Only the rank. A site that has missed the newest order would deliver the old one | The announcement names the rank. An older order still counts while it has the announced power, so importing tomorrow's steps takes no site out of service |
| The suspension | Compare the order's rank with the release's. A rank may lead by 0.3 s, and so outlast a quick stop | The order names the release that its signer has seen |
| The offset | A second flood with ranks, a floor and a ticket of its own | A flag of the setpoint. A plain setpoint locks offsets out by the mechanism of the station's lock |
| The early start | Each site's own step time. Sites would write at different instants, and the holds assume that they write together | 0.25 s for all. Sites with overdrive are then up to 0.2 s early, and slow inverters late |
| The recovery | A loop in a client, which is the script again. Each site computing it from its own mean, so that their sum is not one command | The initiator decides it, and each site bounds it by the order |

The announcement's stop field became an enum and its lock a set of flags, so a fleet without an order sends the same bytes as before.

## The stored energy

My first figure was the mean, rounded to a step that shrinks with the fleet. But a reader who knows the power can time the crossing of a threshold,
and then has the exact mean before and after a site leaves. The unit test's control does that, and finds the site's level to under 1 point at every fleet size.
The thresholds now follow from the membership digest, which all gateways share and no response shows, and the same reader stays above 5 points.

Each figure can be safe by itself and not together. With steps of 20 points over the site count, the status's sustainable power and stored energy
together gave a leaving site among 8 fast ones to 4.88 points, where the first alone gave 5.09. Below 9 sites the step is therefore twice as large, which gives 5.08.

In `privacy audit --observer member --sites 60`, the figure left an error of 7.01 points, against 6.94 from the side of the mean alone.
My first control added the true distance to the rounded figure, and stayed at 7.08: among 1,000 sites one step is 250 points of a site. The control is now not rounded, and so can hardly fail.
With it, the audit passes at `139f46c3`: the figure leaves 6.98 points, a crashed site's held power 7.56, and the lowest error of any fifth is 5.31.

The unrounded control was the true distance itself, so it tested only the regression. It is now a figure with the batteries' true stored energy, from which
the estimator measures its steps as it does from the status. With `--sites 60`, that control falls to 0.02 points, and the real figure leaves 7.39.

## The recovery among few sites

With steps of 4 points, a target of 50% lay halfway between the figures 48 and 52, and the recovery rested at both: a band of 8 points. That, and not `--max`,
made 11 unequal sites miss. The table gives the largest distance in points from a model of the mean alone, over ten positions of the secret thresholds.
It has a day of RegD, a schedule of up to 0.06C, and losses of 5% each way.

| Step | RegD, lead, `--max` | Rest within half a step | Rest only at the nearest figure | No rest between two figures | Integrate within the step |
|---|---|---|---|---|---|
| 4 | 0.1C, 300 s, 0.1C | 5.5 to 7.0 | 3.7 to 7.0 | 2.8 to 4.9 | 2.8 to 5.1 |
| 4 | 0.1C, 300 s, 1C | 5.2 to 7.1 | 3.6 to 6.7 | 2.9 to 4.8 | 2.8 to 5.1 |
| 8 | 0.1C, 300 s, 0.1C | 5.4 to 10.9 | | | 3.7 to 9.5 |
| 0.25 | 0.1C, 300 s, 0.1C | 3.1 to 3.3 | The same | The same | 3.1 to 3.4 |
| 0.25 | 0.2C, 300 s, 0.2C | 5.1 to 5.4 | The same | The same | 5.1 to 5.4 |
| 0.25 | 0.25C, 60 s, 0.25C | 4.7 to 5.0 | The same | The same | 4.8 to 5.0 |

Without a rest, the recovery reverses for ever and moves twice the energy. The gateways therefore integrate the metered power, and clamp the result to the figure's step.
Both inputs are in the status, so the recovery shows nothing that a reader who times the steps lacks. The thresholds' secret offset of up to half a step remains,
as does what the signal moves during the lead: from about 0.2C, 5 points take a shorter one.

| Simulation of 11 unequal sites, with the first row's powers | Largest distance | P1 to P4 |
|---|---|---|
| Resting within half a step, one day | 5.52 points | Held |
| Integrating, one week, run once | 3.62 points | Held |

Both had the generator's default fleet, seed 0, one gateway, epochs of 1 s and no faults, and repeated PJM's RegD signal of 22 July 2020 every day.

## A step on real processes

20 sites and 3 gateways of a release build ran on three busy cores, with round trips of 36 to 54 ms and 2% loss. The batteries were the models of
[the fleet harness](../tests/known_issues/scripts/cluster/fleet_harness.py), with a lag of 50 ms and no commissioning, sampled every 5 ms. The schedule reversed 50 times,
every 3 s, to 10 to 50% of the rating. The table gives the time from a step's UTC until the summed power entered a band and stayed in it.

| Band | Median | Latest | Within 0.05 s |
|---|---|---|---|
| The response's tolerance: 1% of the larger of the old and the new power | 0.013 s | 0.024 s | 50 of 50 |
| 1% of the new power | 0.024 s | 0.067 s | 46 of 50 |

## What went wrong

- At first a site balanced only while an announcement said that the baseline runs. In an island no gateway says so, so a restarted site was idle, and the others
  counted on its balancing flow: the island delivered 0.9 MW (`--schedule` seed 58). Activity now follows from the order alone, which floods like a setpoint.
- A gateway that has just started shows the offset without the schedule. The status checker allowed only whole commands of the past, and failed 6 of 60 seeds.
  Near a fault it now allows a sum of past values of the layers.
- Each gateway first checked by itself that an order edits the newest one. A reviewer sent an edit to a gateway that had just been cut off, and when the partition
  healed, its older steps replaced a delivered schedule. Of two concurrent imports, both could be delivered and one lost. An order now needs a majority's votes before any node holds it.
- After a restart of the gateways, a feed of offsets outran the renewal of the operator's plain setpoint, and ended its hold. A gateway that starts now waits for that renewal.
- The time between a file's periods was 0 W, so two intraday corrections erased the hours between them.
- My first simulated day left the charge target by 6.8 points. Its 11 unequal sites count as fewer than 10, so the figure had steps of 4 points.

## Result

- The command campaign, in which half of the seeds have offsets and schedules, passed seeds 0 to 99.
- `--schedule` failed 2 of seeds 0 to 79, because [offsets waited](lapsed-holds.md) after a restart. 22 broke the bound on a fault's cost, about as many as without a schedule.
- Before the estimate within a step, a simulated week stayed within 3.81 points of a target of 50%. P1 to P4 held, and the last announced step was reached 0.16 s before its time.
  It had 11 equal sites of 2 MWh, one gateway, epochs of 1 s, RegD at 0.1C, a quarter-hour schedule of up to 0.06C, and a recovery of up to 0.1C with a lead of 300 s.
  I chose the equal sites and the amplitude after the first day and a model of the mean alone. That model exceeds 5 points from about 0.15C at this lead.
- `variants` made 126 copies of a schedule file. The import read 98 as expected, rejected 28 with a cause, and misread none.

## Detailed rules

An *order* is the whole schedule and the charge target, with a [rank](../docs/protocol.md#mesh-time) and the operator's signature. Every node verifies the order with the highest rank,
stores it in `baseline.bin`, and sends it to its neighbors when it changes and in each new session. A day of quarter hours has about 1.3 kB.

| Question | Rule |
|---|---|
| When does a site follow it? | While a gateway's announcement says that it runs. The site maps the steps to the mesh time by the announced anchor, and sends nothing for a step |
| Who may replace it? | A gateway takes an order only with the votes of a gateway majority, within 1.5 s. A gateway votes for one edit of its newest order in 3 s |
| Which order? | The announcement names the lowest valid rank, from 1 s after the initiator has got that order. A site with an older one goes on only while that has the announced power. Otherwise it leaves service |
| Who decides the recovery? | The initiator, which signs the present and the next value in every announcement. A site limits both to its order's `--max` |
| What suspends it? | The order names the newest release that its signer has seen. A stop, or any later release, suspends it |
| What if its key is removed? | Nodes drop it. The gateways store and exchange the highest rank that any of them has admitted, and so do the entry sites. No earlier order runs again while a gateway of the majority, or most of its sites, have their disks |

All sites start each step 0.25 s before its time, so that fast inverters have finished by then. Status and the history show it from that instant.
A step that is less than about 2 s ahead when it is imported takes effect as the order arrives.

Of two concurrent changes at most one takes effect. A change needs the links between the gateways of the majority, whereas a stop does not. `fleet set-time` moves the schedule with the fleet time. A new charge target sets the recovery to 0 W until its next value, and a plain hold that has lapsed takes over from offsets again, unless a hand-back, a stop or another plain setpoint has come between. An end's time of day before the start means the next day if a neighboring period adjoins it, or if it is 24:00, or 00:00 after a start at 00:00 or from noon on.
