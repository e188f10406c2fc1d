# Shortfall, sustainable and circulating power

## The shortfall

Status subtracted a measurement 1 to 2 s old from the newest command. With 1,000 simulated sites and a new
setpoint every 10 s, 14 of 71 rows showed a shortfall that never existed. Now 2 do, at most one per setpoint,
where a round sums readings from before and after the step.

Readings have no time tags, and a lane for the command that each site was following fails because shares
are not proportional to anything public. The gateway takes the commands of the 1.5 s before the round, and
of those the one nearest to the measurement. Clamping the measurement to their range would remove the last
2 rows too, but would hide any delivery between two alternating commands.

The first version trusted the gateway's own record of commands. 13 of the quick campaign's seeds then broke
`truthful_status`: a gateway that had been down or cut off had missed a setpoint, and reported no shortfall
against the one before. It now uses the current command unless it has held the command throughout. In the
3 of the 6 remaining seeds that were examined, every gateway was down when the operator submitted, so the
old command really was in force. The checker accepts that after a fault, if status itself reported it.

## Sustainable power

Status once said 12 MW, and 14 s later the fleet gave 6.5 of 10, because available power looks 10 s ahead.

| Option | Verdict |
|---|---|
| Compute it at the gateway from the mean level and the manifest | No traffic, but blind to owners' limits, derates and unbalanced sites |
| Sum it in the census | Census sums are unmasked, so a leaf would give its level to its parent |
| Four lanes | About 150 B/s per site, by calculation, of a target of 2,500 |
| Two 16-bit fields per lane | The estimated sums of `diffuse` destroy the lower field |
| **One lane that rotates through the four figures** | About 37 B/s. Each figure is up to 3 s old |

A site contributes the lesser of its limit and its usable energy over the period, at an assumed one-way
efficiency of 95%. The true figure was found by bisection in the simulator: the highest constant command
that the fleet still delivers within 1% at the end of the period.

| True over reported, ±0.005 | Plain | With 1.5% reserve and the 10 s taper | Also 2.5% less at unbalanced sites |
|---|---|---|---|
| 12 sites at 5 to 25%, 15 min discharge | 0.975 | 0.995 | 1.005 |
| 12 sites at 90%, 15 min charge | 0.965 | 0.985 | 0.985 |
| 12 sites at 50%, 60 min discharge | 0.975 | 0.985 | 0.995 |
| 12 sites at 20 to 80%, 60 min charge | 0.955 | 0.975 | 0.995 |
| 100 sites at 5%, 15 min discharge | 0.985 | 1.015 | 1.015 |
| 100 sites at 70 to 98%, 15 min charge | 0.955 | 0.965 | 0.995 |
| 100 sites at 2 to 40%, 15 min discharge | 0.945 | 0.945 | 0.975 |
| 100 sites at 2 to 60%, 15 min discharge | | | 0.955 |
| 40 sites at 20 to 80%, 60 min discharge | | | 0.955 |

The plain sum is a central dispatcher's optimum. The mesh balances instead, so it probably throttles a
low-rated site below the mean although that site has the energy to run at its limit throughout. Both
corrections are fitted to the first seven fleets. The last column also has the switch to leases. The two
fleets that were added afterwards were at the edge of 5%, so the derating is now 3.5%, which by calculation
gives 0.965 for them. More would understate an unbalanced fleet that is limited only by its ratings.

The total steps by a site's value when it joins, which would give its level to every member. Each site
therefore scales each figure by a secret that never changes, uniform within ±1.2% times the root of the site
count and at most ±40%. The total's standard deviation stays near 0.8%. By calculation, the step leaves about
8 points of error at a level of 50% among 1,000 sites, and 2 at 10%. No estimator has been run against it.
Rounding the site's value instead would bias a balanced fleet, whose sites all round the same way.

## Circulating power

One more lane sums the magnitudes of the metered powers. Half of its excess over the net power flows between
sites.

## The census with larger entries

Versions and watchdog timeouts shrank a page from 175 to 75 entries, and the test of crashes during a census
began to fail. The old check compared counts, and sites that crashed after being listed could make up for a
lost subtree. While sites are being lost, a site now leaves the list only if two listings in a row miss it.

## Detailed definitions

Sites read their meters at different times. The stated age is that of the oldest reading, while every battery answers
its polls. The range bounds the age of every sample: its upper end adds a failed poll, and the longest refresh period
that [commissioning](../docs/inverters.md) has measured. Within that time, a battery that has stopped following may still count as delivering.

| Row | Meaning |
|---|---|
| Stored | The energy in the batteries that are in service. It is [rounded](../docs/schedule.md#stored-energy) |
| Delivered | The metered power of the reachable sites |
| Shortfall | The command that was in force when the meters were read, minus their power. It is critical after 10 s beyond 1%. For a command within the available power it must also exceed the meters' noise: 0.3% of the reachable sites' rating over the square root of their count, and at least 0.01%. The times of commands that were never met add up over 30 s |
| Circulating | The power that flows from some sites into others |
| Limit | One row per [limit](../docs/limits.md#states), with its state. Balancing says when a cap holds it back |
| Zones | Their number, and whether their limits hold back the command or the balancing. [`status --zones`](../docs/zones.md) lists them |
| Available | What the fleet can deliver now, for about 10 s |
| For 15 and 60 minutes | The constant power that it can sustain. Bid at most 95% of it: it assumes round-trip efficiencies near 90% and no further outage. It uses a device's reported capacity if that is below the enrolled one, and takes about 10 s to follow a change of many owners' reserves. [Bid less](../docs/known-issues.md) if both the reserves and the C-rates differ widely. Privacy lowers it by up to 5%, and by more while most of a large fleet is out of service |
| Uncontrolled | The ratings of unreachable sites, and of batteries that do not answer, whose inverter may still deliver power, because it has no watchdog, a slow one or a commissioned ramp limit, or was last seen with a fault or under local control. A site that this gateway has never reached counts as having no watchdog unless it is pending, and so does one that the audit has excluded. A battery that falls silent counts until the list of outages has it |
| Out of service | Capacity that is reachable, but drained or without a working battery. Any of it is a warning |
| Settlement | The sites, reachable or not, that have saved the newest interval that ended at least 22 s ago. With intervals of up to 30 s that time is 10 s, and up to 60 s it is in between |

A site is *pending* until the gateway has reached it or the settlement log has its first receipt, before which it moves no power. It raises no alarm or alert, and
`status` and the dashboard count it apart. In the API, the metrics, the history and IEC 104, the unreachable sites include the pending ones; subtract
`pending_site_count` and `pending_capacity_wh`.
