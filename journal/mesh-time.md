# A clock for commands, and an anchor for UTC

## Problem

One number was the monotonic clock, the order of commands and UTC. It had to step to be right, and must not step to be safe.
After [the stop became causal](causal-stops.md), twelve known issues still concerned commands, and 3 of 1,000 seeds of the
[command campaign](command-campaign.md) failed, all after such a step. And after a blackout, sites without real-time clocks
outvoted the gateways and kept the fleet two hours behind, for good and with no alarm.

## Decision

*Mesh time* ranks and expires setpoints, and no wall clock sets it. *Fleet time* is the mesh time minus the offset of an anchor.
[The manual](../docs/protocol.md#time) has the rules. Of the options below, only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| The era | A field beside the time, which every comparison, the release and the stored orders would need | The high bits of one number. A new era is a jump forward, so old setpoints have expired, and "the later time wins" is the only rule of a merge |
| A gateway that reboots | Only a gateway's boot clock carries the era. Every reboot of a single gateway would start one | It continues the time of its sites, but none below what it has stored |
| A minority after a blackout | No time at all, which leaves `--gateways` without a rank. Or an era of its own, which would outrank the running fleet at the merge | A provisional era below all others |
| A hold at a new era | It ends. The campaign's checker, like 0.3.0, expects a delivered hold to be followed after a blackout | The stored highest rank may be renewed. Any other rank from before the era is refused |
| Clients of 0.3.0 | `fleet_time_ms` becomes the ticket. It is documented as UTC, and prices, the history and manifest revisions take it for that | It stays UTC. A gateway converts such a setpoint and signs the result, so only these cost a second signature |
| The floor | The initiator's newest rank. An announcement could overtake its setpoint, and a cut-off gateway could raise it with a removed key | The highest rank that a gateway has held with a majority, one announcement late |
| Where the anchor is decided | In the settlement log. After a blackout that log waits for every gateway, and the sites would have no time meanwhile | By the initiator of a gateway majority, which signs it with every announcement |
| Agreement | A majority of all clocks. Sites that resume at the time of the blackout agree with each other, and are that majority | A majority with half of the gateways and half of the sites |
| Hosts without a time service | An option. The kernel reports them like a clock that is not synchronized yet | A node records whether its clock was synchronized, and only then waits for that |
| A clock that was wrong before | It votes with its saved error, which misleads if it was corrected in the outage | It has no vote until it is set |
| Clocks that agree on another time later | A new anchor by itself. One bad time server could end a day of intervals for good | An alarm, and `fleet set-time` |

Deleted: the watermark and its dates, `setpoint.json`, the stated lifetime of a setpoint with its correction by peers, the client's stride,
renumbering and backdating, the medians of medians, the site clocks, and the confirmation of a site's time by a header.

## What went wrong on the way

- A gateway applied the operator's anchor at once. Without a link to the initiator it then had another fleet time than the sites,
  and may have led the log. Only an announcement applies one now.
- A rebooted gateway and one site, both 1.5 s fast, set the anchor at a merge, between the hints of two running sites. One site that
  carries an anchor now vetoes clocks that contradict it, and supplies the exact value otherwise.
- I expected the code to shrink by 1,500 lines. See below.

## Costs

- Gateways whose clocks are all wrong, or the only gateway, were outvoted after a blackout. Now settlement waits for the operator, unless a time
  service tells the two cases apart.
- A line that no gateway had accepted before a blackout is refused afterward.
- Every datagram to a gateway has a hint of about 40 bytes, and an announcement is up to 22 bytes longer.
