# A cap on circulating power

## Problem

At a command of 0 MW, a generated fleet circulated 43% of its rating, and the only brake was `stop`. A cap must hold without coordination,
whichever sites are lost, and should still let the fleet balance about as fast as the cap allows. [The manual](../docs/limits.md) has the rules.

## What can be capped

The circulating power is the lesser of the summed discharge and charge powers. If no site opposes its command by more than its share, and the shares sum to the cap,
the cap holds while the sites' commands have one sign or are zero. In a reversal they have both. To hold the cap then, every site would have to wait until all others,
dead ones included, have left the old direction: 2 s or more on every reversal. A setpoint must not wait, so the cap does not bound a reversal.

## Orders

| Option | Verdict |
|---|---|
| The manifest | The authority signs it, not an operator |
| One value with a version number | Of two concurrent limits, the higher could win. A timed limit would forget the standing one |
| **Limits in the register of the stops** | A limit is a restriction like a stop, and a release names it. Storage, exchange, countersignatures and the removal of keys exist already. The lowest binds |
| One order that also names what it replaces | It would be valid as a stop and as a release at once, which have opposite rules for a removed key. The client confirms the new limit first instead |

## Shares

All rejected options were rejected on paper.

| Option | Verdict |
|---|---|
| Static shares by capacity | Half of the cap is unused, and a lone outlier among 4,000 sites gets 1/4,000 of it |
| Each lease scales its own flows to the cap | A lost site holds its old flow while the survivors get the whole cap: up to twice the cap |
| Grow only from the free part, which the initiator tracks | It needs the claims of lost sites. Waiting for a stable membership instead lets one flapping site stop all balancing |
| **The least of a site's shares over a window of results** | No state at the initiator, and no accounting of lost sites. A share grows 13 s late |

A flow is bounded only at the center knot, so a command must clear on its own side of the center. That needs centers that sum to exactly zero, so two permanent lanes sum the
flows, and every lease scales the larger side down. Without those lanes, the first knots would have had to be the envelope, and nothing would circulate under a command above the cap.
The demands use a topic, and so cost nothing without a cap.

## What failed on the way

| Symptom | Cause | Change |
|---|---|---|
| 13% slower than the central dispatcher under a varying command | Sites in the band took a part of the command | They leave the first knot to the sites that need it: 6%, and 3% with the next row and no reserve at exact meters |
| After a lower cap, flows dipped far below it | The site scaled its new demand by the old total | It asks for its whole demand, and the envelope cuts it |
| An island of slow inverters delivered 440 kW | Their extrapolation was clamped only against the command | Writes stay within the ranges of the leases, whose target is zero there |
| Ramp-limited fleets missed P1's deadline | Forcing the center to the flow hid the power that they could not leave | That power stays in the curve, and is no flow |
| A cap of 0 W was exceeded by about 100 W | The probe of a battery that had tripped | Probes keep to the envelope too |
| Balancing started 26 s late under a generous cap | The start ramp had passed while the share was zero | It starts again when the envelope opens: 16 s |
| On paper: `delivered` although an island's timed limit could end | A site counted as informed with any limit | Only a standing limit counts |
| 1.5% beyond the cap after a battery had ignored its setpoints for 2 s | Its site had learned a gain that was 10% too low | Writes keep to the envelope under the commissioned gain too |
| A cap of 0 W was exceeded by 142 W | The learned and the commissioned gain gave ranges that did not overlap | The commissioned one wins |

## Results

Seconds until 50 simulated sites are balanced, in one run each. The central dispatcher has the same cap. Sites know only their offset levels.

| Cap | Sites | Central, true levels | Central, offset levels |
|---|---|---|---|
| 2 MW, at a command of zero | 995 | 559 | 1,007 |
| 2 MW, under a varying command | 817 | 444 | 792 |
| 0.2 MW | 493 | 194 | 462 |
| 10 MW, in two fleets | 475, 150 | 377, 48 | 442, 155 |

Ideal inverters use over 99% of the cap, and field inverters about 94%. Without a cap, two runs had the same power traces as before, and 0.7 to 2% more traffic.

Of 1,000 fresh runs of `--random-faults 92000000-92000999 --limits`, half with field inverters, one exceeded the cap: the last row of the previous section.
65 broke another rule. On 400 seeds that were used for tuning, 31 did with caps and 27 without.

## Open

- No command is timed at more than [50 sites](mesh-time-review.md#the-cap), and no large capped fleet is simulated. Among 20 simulated sites, a cap is `delivered` after 5 to 6 s.
  Shares round down to lane units, which are 256 W at 100,000 sites. With that unit and 20 sites, 100 W per site are used to 64%, and 10 W not at all.
- `privacy audit --observer member --cap` has no result yet. A run with 75 sites needs over 20 CPU-minutes.
- The random faults have no timed limits.
- One absent site keeps a first cap `partial`, because gateways count the informed sites and do not list them. They forget the count when they restart.
- Releases are never deleted, at about 500 bytes each.

## Detailed rules

| Part | Rule |
|---|---|
| Orders | Limits are in the [register of the stops](causal-stops.md#detailed-rules), and follow its rules: each holds until a release names it, and no clock orders them. Gateways announce the lowest, and a site obeys the lesser of that and its own |
| Flows | The center of a capped [offer](../docs/dispatch.md#offers) is the site's *flow*. Every lease scales the flows so that they sum to zero, so no site opposes a command by more than its flow |
| Shares | Every second result splits the cap for each direction, in proportion to the energy that each site has yet to move. Sites with room in the band make up for the weaker direction |
| Window | A site takes the least of its shares over about 13 s of results, and nothing if it has missed one. All offers that are still in use thus have one result in common, so shares grow only after the others have shrunk |
| Writes | No write opposes the site's command by more than its share, whatever a takeover, a ramp, a probe or overdrive asks for. Under a lease without the gateway majority, the share is zero |
| Slow inverters | A site uses only as much as its revert timer and its ramp give up within 8 s of a lease's end |

A site under any cap does not balance while it is cut off, so it cannot miss a lower one. A limit is therefore `delivered` if every site has
confirmed it, or if all sites have confirmed a standing cap together and the leases of the lost ones have run out, which takes 11 to 17 s. A gateway forgets
the latter when it restarts. **Set a generous cap while all sites are up, and raise it instead of clearing it.** Otherwise one absent site keeps every limit `partial`.

A limit that the command has not seen, as at a cut-off gateway, stays until the next `limit` names it. `--for` counts from the fleet time or from the client's clock, whichever is later. Sites leave 2% of their share to the error of a measured gain, and 5% to that of an unmeasured one.

| Effect | Size |
|---|---|
| Balancing is slower | A cap of 2 MW moves 2 MWh an hour. The command's own power balances too, and counts against no cap |
| A tiny cap is not used | Sites round their flows down to about a billionth of the fleet's capacity per hour: 16 W among 4,000 sites, and 256 W among 100,000. If all of those are unbalanced, they use about 60% of a cap of 10 MW, and none of 1 MW |
| Balancing pauses | For about 13 s after a first cap, and after a loss of the gateway majority. So does a site that has missed an epoch |
| A step toward zero has less [overdrive](../docs/inverters.md#overdrive) | A site that died during the pulse would hold it. Such steps take up to 0.15 s longer |
| Nobody opposes the command to cancel a lost, slow or stuck battery's power, beyond its share | The fleet's error lasts until that power ends |
| A lower cap binds within 3 s | Flows fall faster than the tolerance allows, so the fleet's power can be off for a second or two |
| Some figures change their source or rate | Sustainable power is refreshed every 4 s instead of 2 s. With `diffuse`, leases use the gathered curve while the offers move |
