# Loss bursts: debouncing small losses of membership

## Problem

Four of 10,000 campaign seeds broke the power tolerance with no fault in the preceding 10 s. All had
loss in bursts of 1 s. A link is down after about 0.4 s, and is probed every 0.3 s from then on, so two
bursts in a row could make an epoch omit a site that had a working link at every instant. The other sites
took over its share while it was still delivering, it stopped when it heard that result, and it ramped
in again one epoch later. It also lost its fair share for that time.

The inverter of a dead site keeps its power for up to 2 s, so a takeover after 0.5 s was too early
for a real crash as well.

## Options

All figures are from `scenario simulate`. "Small fleets" are 200 scenarios of 120 s without faults, with
10 to 200 sites and 5 or 10% loss in bursts of 1 s. The 4,000-site columns are one run each of the
benchmark cases `bursts` and `crashes`, and of 8 partitions during a reversal.

| Option | Small fleets that break `power_tolerance` / another rule | `bursts`: dispatch error p99, maximum (kW) | 50/50 partition: recovery p50, maximum (s) | `crashes`: recovery p50, p99 (s) |
|---|---|---|---|---|
| Announce every result (`5d3c618`) | 4 / 30 | 164, 1,393 | 1.94, 2.29 | 1.95, 4.19 |
| Debounce, timed from each term's first reduced epoch | 0 / 3 | 29, 217 | **2.98, 3.37** | 1.77, 4.65 |
| A cut-off group times it from the epoch that it missed | 0 / 3 | 29, 217 | 1.91, 2.33 | 1.77, 4.65 |
| The same, and probing every 70 ms in a link's first second down | 1 / 0 | 40, 601 | 1.96, 2.23 | 1.97, 4.24 |
| **Both sides time it from the last complete epoch**, without that probing | 0 / 4 | 27, 109 | 1.89, 2.27 | 1.71, 4.56 |

- A longer link timeout was not built. It would delay every epoch that meets a burst on any link, and
  at 4,000 sites that is every epoch, although nearly all of those links have an alternative.
- I expected the first debounce to leave large partitions alone, since it applies to at most 16 sites.
  But a random half of a mesh has dozens of fragments of one or two sites. Each started its own
  term late, restarted the timer when it found itself isolated, and kept delivering for a second more.
  Both sides now count from the same missed epoch.
- The initiator first timed the debounce from the first reduced result. After a mass restart, several
  epochs never finish, and the debounce then came on top of that: in seed 926 the fleet stayed at zero
  for 3 s instead of 0.5 s. The last row also includes unrelated changes to the lanes and to settlement.
- Faster probing has no clear gain. It costs 4 to 7% more traffic under bursts, and adds load when a
  partition has just failed thousands of links. It was dropped.

## Meshes that split every second

About 0.3% of the campaign's seeds have a sparse mesh and so many bursts that it is partitioned anew 50
times or more in 110 s. Power must still touch the tolerance every 10 s. The table counts the failures
among the 312 such seeds below 100,000.

| Option | Seeds that break `power_tolerance` |
|---|---|
| `5d3c618` | 20 |
| The debounce, with that day's changes to the controller | 14 |
| **The same, and interrupted results apply at once** | 9 |
| The same with probing every 70 ms | 6 |
| The same with a debounce of 1.5 s, without that probing | 14 |

Sites ramp between two results if the second counts no fewer sites. That is wrong if one site was
exchanged for another, or if a counted site had restarted or idled as an island: the ramp then starts from a
result that no longer sums to the command, and the error lasts 2 s longer. The gateway lane had 16 spare
bits, which now count the sites that use the announced result, at no cost in traffic. With one crash a
second at 4,000 sites, the p99 of the recoveries fell from 4.55 to 3.52 s. The dispatch error under
`bursts` fell from a p99 of 286 to 79 kW. That figure varies tenfold between builds, since a few
omissions decide it.

The remaining seeds would need epochs that wait for a flapping bridge for over 2 s. That would slow every
real failure's detection by as much, and was not built.

### Idling an island that keeps splitting

About half of the failing seeds had no command during the failure. Their islands balanced with megawatts
against a tolerance of 2 to 3 kW, and every split left a part of that uncompensated. The table counts
`power_tolerance` failures of the 11 scenarios that failed in 110,000 seeds, each under 16 other seeds.

| Option | Failures in 176 runs |
|---|---|
| No idling | 56 |
| **Idle at a zero target after three changes of the site count in 10 s, for 1.5 s** | 25 |
| The same for 2.5 s | 25 |
| That, with a period of 200 ms while unstable | 25 |
| That, with a debounce of 2.2 s too | 20 |
| An earlier trigger that also counted interrupted results, idling 1.5 s, with a debounce of 4.5 s | 28 |

Differences of 5 are noise. 20 of the 25 are two scenarios whose command exceeds the fleet's power, so that every
cut and every site that rejoins late is an error. Faster probing again had no clear gain.

The first version applied to any fleet. With 4,000 real processes and a partition every 10 s, the step back to
balancing followed the result's wave and put power up to 9% off, about 4 s after the fault. Only fleets of up
to 100 sites idle now. Their step was not ramped either, which broke the tolerance in seed 48955: two false
omissions started the idling with no fault, and the step back missed by 400 kW for 0.4 s. Not counting withheld
results left that seed failing and gave 28 failures in the table's runs, so it was not kept.

### Resuming without a step

Seed 216532 failed the same way. Idling only overrode the written power, while the offers stayed at megawatts.
An unstable result now clears to zero in the blender, and the sites restart their offers from zero, so
balancing resumes under the slew budget. Both seeds pass.

Zero offers alone, without the initiator's mark, were not built. They take effect an epoch later, and
a mesh that keeps splitting finishes few epochs. The limit of 100 sites stays, because the step to idle would
disturb a large fleet more than the splits do.

### Overtaken epochs

Seed 10918 was first taken for a sparse mesh, but the omitted site had three working links. A withheld result
hastened an epoch to 94 ms after its predecessor. The new epoch reached the site first, over a link that had just
come up, so the site declined the older one, and that confirmed its loss. A site now joins an overtaken epoch. It
still declines if it has adopted another result meanwhile, since its tag would then interrupt a result, which is
worse than an omission that the debounce usually withholds.

The 1,019 seeds below 20,000 with 5% loss in bursts of 1 s cannot tell these changes from noise:

| Option | Failing seeds | Excursions that begin over 5 s after their cause | Others that end over 7.5 s after it |
|---|---|---|---|
| Neither change | 10918 | 16 | 5 |
| Both, and the faster reversal after a merge | 4372 | 14 | 8 |

Seed 4372 has a saturated command and 153 faults, and accounts for the three new long excursions. Like 41375,
it is partitioned anew about twice a second for the whole excursion.

### Islands whose epochs do not finish

On a later commit, seed 4372 failed elsewhere: ten sites delivered the command for 4 to 5 s after they had lost
the gateway, because bursts and a crash kept their own epochs from finishing, and the old result lasted 9 s. A
site's epoch already shows that no gateway is reachable, so it now ends a gateway's result 2.15 s after the next
gateway epoch was due. Seeds 4372 and 41375 pass with that. Its effect on an overloaded host, where a site can take
over by mistake, was not measured. Seeds 83264 and 92192 still fail: their commands exceed the fleet's power, so
every cut is an error.

## Price

A crash of up to 16 sites is covered up to 1.15 s later, which is about when their inverters revert. With one
crash a second the p99 of the recoveries is 0.4 s longer. Status counts a lost site that much later, and its
figures are older meanwhile.

On 4,000 real processes, the median recovery from a 50/50 partition stayed at 2.3 s, but the slowest of 14
rose from 3.16 to 4.13 s, and with two thirds cut off from 2.95 to 4.24 s. Each is one run, with other changes
between them, and the simulator shows at most 2.5 s. The debounce was probably not the cause: see
[stalls and the reply timeout](overload-and-failure-detection.md#stalls-and-the-reply-timeout).
