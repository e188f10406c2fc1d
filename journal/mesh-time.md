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
- A gateway took the median of its sites' times before it discarded those of an outdated era, and those sites declined its provisional
  epochs. It never got a time (command seed 92,000,280).
- I let every unacknowledged command pass those within 0.2 s of it. A line that had waited 8 s then passed a newer one, whose slow connection
  had lowered its rank (93,002,365). Only a reply to a request from that window counts now.
- The alarm needed clocks that agree, so an anchor from the only gateway's clock stayed silent against all sites. A review on real processes found that.

## The station

A manual setpoint locks the IEC 104 station out until `hand-back`. The station signs `is_remote`, so a relay cannot change it, and no manifest needs a
role. A third kind of order in the stop's register was not built: it would store an entry for every manual setpoint. Instead the gateways keep the
manual setpoint or hand-back with the highest rank. Their check alone is too weak, because a cut-off gateway can take the station's setpoint, which has
the higher rank at the merge. So announcements state the lock, and every node applies it. The guess of a delay from earlier time tags is deleted.

## Result

| Measure | Before | After |
|---|---|---|
| Known issues of commands, before the review's | 12 | 3 |
| Failing fresh seeds of the command campaign | 3 of 1,000 | 1 of 3,000 (93,000,000 on), and after its fix 0 of 3,000 (96,000,000 on, with 27,245 faults and 68,931 commands) |
| Two rules under wrong gateway clocks | Exempt | Checked |
| Lines without tests | 5,079 in 0.3.0, and 6,021 with causal stops | About 6,800, with the hooks of the limits |

The 32 scripts of the command bugs and that of the blackout passed on real processes, twice. In the general campaign, 7 of 300 fresh seeds fail
(95,000,000 on), with no run of the parent beside them. 95,000,049 is this design's minority after a blackout. In 95,000,066 the power returns 0.4 s late
after one, perhaps because of the announcement that an era costs. The others break the balance or the power's bounds, and are not traced.

I expected the code to shrink by 1,500 lines, and it grew. The count covers the stop, the clocks, the flood, the gateway's checks and routes, the client and
the station's ordering. The guesses were short. What replaces them has parts that the estimate omitted: the conversion for clients that sign fleet times,
the provisional era, the vote with its alarms, two new commands, and the lock.

## After the review

| [Finding](mesh-time-review.md) | Rejected | Chosen |
|---|---|---|
| An empty gateway vouched for the highest rank | Entry sites store the rank, which is a write to flash per setpoint. Or all gateways must return, which would also cover an old disk, but one slow boot would interrupt every hold | A gateway stores the last era in which a majority with such a record confirmed its rank. Until then a hold of an earlier era is `unavailable`, and its client keeps renewing. A new command never waits |
| A hold in fleet time returned after a step back | Remember the superseded sequences, which a restart loses | The anchor states the highest time before its step. Below it, only a command that is signed within 0.1 s of its sequence is new. The same value raises the missing alarm |
| One clock anchored the fleet | | It takes two, or a synchronized gateway. One gateway without a time service, beside sites without real-time clocks, now needs `fleet set-time` after a blackout |
| `set-time` ended a limit with `--for` | An end in mesh time, which has no meaning in the next era | The duration counts from the later of two clocks, so one right clock suffices, and an error only lengthens it |

The second rule cannot tell a renewal from a new command if its client was silent since before the step, and then signs between 0.3 s before and 0.1 s after the fleet time passes its sequence again.
A second model found two holes in the first version: a later anchor cleared the repeated range, and an emptied gateway took the verification from one peer that was cut off. It now needs a majority or most sites.

## Costs

- Gateways whose clocks were all wrong were outvoted after a blackout. Now settlement waits for the operator, unless a time service tells the two cases apart.
  If no site's clock has a vote, the gateways' decide alone. A single one must be synchronized.
- After a blackout, a gateway without a majority takes no release and no ordinary setpoint, and its sites book nothing. Before, most sites were enough.
  An era of its own would outrank the later commands of a majority that is only cut off.
- A line that no gateway had accepted before a blackout is refused afterward, and a new era takes one announcement more.
- Every datagram to a gateway has a hint of about 40 bytes, and an announcement is up to 23 bytes longer. The traffic was not measured.

## Open

- The settlement log does not record the anchor. The command log has `set_time`, and the events have each step.
- The initiator could start the announcement that begins an era at once, instead of a period later.
- No host with a synchronized clock was available, so only the protocol's tests have covered that flag.

## Detailed rules

The *mesh time* ranks and expires setpoints, and exposes replayed announcements. No wall clock sets it, and it never steps within an *era*.
A site takes it only from a gateway's signature, and is out of service without it. A false age of an announcement can move it by at most `L` or `P`.

| A node that starts takes it from | Condition |
|---|---|
| The boot clock | The machine has not rebooted, and `clock.json` in the data directory is at most an hour old |
| A gateway's announcement | One is reachable |
| Another gateway, or the median of the sites that have kept it | It is a gateway, and these are its neighbors. It first hears most of its sites, or waits 3 s |
| A new era, above those that it and its neighbors have stored | It is a gateway that hears a site, and whose round counts a gateway majority. A fleet's first era needs no site |
| A *provisional* era, below all others | It is any other gateway. It takes no release, and a setpoint only for [named gateways](../docs/control-room.md#command-the-power) |

Of two times, the later one wins. A node that is ahead without a gateway declines the epochs, and goes back once most of its neighbors,
and at least two, have offered them for 10 s. The newest hold goes on in a new era, once a gateway majority has returned with its data directories. Any other command
that was given before that era is refused, because nothing shows whether it is the newest.

While a gateway is absent, entry sites store the highest rank in `commands.json`. After a blackout, a hold waits while a site has a higher rank than the gateways.

A client reads the mesh time from a gateway's *ticket*, and adds what its monotonic clock has measured. Gateways refuse a rank that is over 0.3 s ahead.
A setpoint may instead be signed in fleet time. The gateway that accepts it then converts it, and signs the result.

The *fleet time* is UTC: the mesh time minus the offset of an *anchor*. Intervals, prices, the schedule and the history use it. A node keeps its anchor until its machine reboots,
and a gateway takes one from another gateway or from two sites. If none has one, the initiator of a gateway majority hears most of its sites, and counts
their wall clocks and the gateways':

- Clocks within 2 s agree. The anchor takes a majority that includes half of the gateways' clocks and half of the sites', and that no remaining anchor contradicts.
  One clock suffices only if it is a gateway's and synchronized.
- If the kernel reports a gateway's clock or two sites' as synchronized, only synchronized clocks count. A host without a time service needs no setting.
- A clock that was synchronized before the reboot has no vote until it is again. One that was wrong then, has gone back or is before 2025 has none until it is set.

Without an anchor the fleet time is an estimate. Setpoints and stops work, but no interval ends, and [an alarm](../docs/control-room.md#set-the-time) says why.
Sites keep their readings in memory and book them afterward, and a new site moves no power. If a site restarts meanwhile, that energy is billed as an estimate.

The initiator of a component with most sites cancels its drift against the agreeing clocks, by changing the rate of the mesh time by at most 200 parts
per million. It ignores a difference of over 5 minutes. Only `nexbridge fleet set-time` replaces an anchor.
