# Hosts that stall

## Problem

With 40,000 real sites and the dispatch of 0.3.0, two hosts of 100 stalled for 0.4 to 2.3 s at a time. Epochs finished only every 5 to 10 s, and
the fleet went to 0 W twice ([the run](where-the-time-goes.md#40000-sites-with-settlements-new-transport)). A slow host must cost time, and at most its own share.

## What the first takeover did

Each scenario has 45 s of reversals, 3.03 s apart, and stalls from 8 to 33 s while the fleet balances. Each cell is one simulated run of `df7d0591`.

| Scenario | Stalling hosts | Response, p50 / p99 (s) | Within tolerance | Finding |
|---|---|---|---|---|
| `two` | 2% of 1,000 sites on two hosts: 0.3 to 2 s, with gaps of 0.1 to 0.8 s | 1.91 / 11.7 | 70% | They are omitted and counted in turn, and each change costs their power |
| `two`, 10,000 sites | The same share | 0.42 / 5.7 | 77% | The worst error is 4%. The fleet does not go to 0 W |
| `many` | 10% on 20 hosts: 0.3 to 2 s, with gaps of 0.5 to 4 s | 2.93 / 13.2 | 54% | The same. 58 of 128 epochs never finish |
| `half` | 50% on 10 hosts: 0.3 to 0.9 s, with gaps of 0.1 to 0.5 s | 2.05 / 9.9 | 63% | Results omit up to 40% of the sites, all of them running |
| `all` | Every site and gateway: 0.05 to 0.4 s, with gaps of 0.02 to 0.2 s | Not comparable, because the checker expects only what the running sites can deliver | | Almost no site is omitted, and the power is within 1% of each command after at most 0.75 s |

With 1,200 real sites on 4 saturated cores, the fleet kept its power too. But each silent neighbor of the initiator started a further epoch
with tests of all links, so overload nearly doubled the rate of epochs.

So I could not reproduce the drop with holds. Reading the code gave three ways to it, all of which need a long gap between totals:

| Cause | Change |
|---|---|
| A site kept 48 open epochs, and then dropped the offer of the result that was being renewed. Extra epochs made that 15 s | The epoch of a result that counts the node is never evicted |
| A renewal needs a gateway majority's answer within the *base* period. Under bursts the gateways answer once per epoch, and the period stretches to 3 s | It uses the stretched period |
| A process that was paused for 1 s discarded its epochs. Its neighbors kept its masks, so those epochs never finished, and it could not follow a renewal | It keeps them |

The last bound is that a result is renewed for 60 s. Epochs now fail only if a site *dies* between its offer and its sum.

## Wait or omit

| Option | Verdict |
|---|---|
| A timeout that each link learns from its own stalls | Every epoch would wait for the slowest host of the fleet, and so would the response to every other fault. Reasoned |
| Always omit | The `half` row |
| A slow site abstains from the epochs | If all hosts are slow, that is the drop to 0 W. Reasoned |
| Reset a failed link in every unfinished epoch | A host's 400 sites have thousands of neighbors, whose corrections cross a tenth of the mesh and meet the next stall. Reasoned |
| A straggler's last offer stays in the sum | It needs the straggler's curve in the announcement, which [the takeover](takeover.md#options) rejected. Reasoned |
| **Wait if a quarter of the initiator's neighbors stall. Otherwise omit, and move the slow sites' power into reserve** | In use, with a timeout that grows (below) |

A site in reserve offers 0 W at its inner knots and its limits at the outer ones. If all sites did so, they would still deliver the command, split by their limits.

| Response p50 / p99 (s), and time within tolerance | Before | Without the reserve | With it |
|---|---|---|---|
| `two` | 1.91 / 11.7, 70% | 1.15 / 11.9, 74% | 0.15 / 3.0, 89% |
| `many` | 2.93 / 13.2, 54% | 2.48 / 14.6, 55% | 0.15 / 14.6, 72% |
| `half` | 2.05 / 9.9, 63% | 0.77 / 4.3, 85% | Not run: the reserve does not apply |

The last two columns of the first two rows also have the takeover's changes of the same day. I designed on these scenarios.

## 40,000 real sites, and what they changed

That design ran once on 100 hosts (`5bcb80e1`). The fleet kept its power, and the p99 response was 2.94 s instead of 5.65 s. But for 50 s the hosts were starved,
epochs took 2.3 to 5.6 s, and every result omitted 2 to 326 running sites, which broke `truthful_status`. The initiator's log shows the first two causes, and I read the third in the code.

| Cause | Change |
|---|---|
| For [mobile links](mobile-links.md) I had let the period stretch only beyond epochs of 3 s, so it stayed at 0.5 to 0.75 s | It stretches by the time in queues, which the least round trip separates from distance. Only multiples are used: a period that changed with every epoch put two late sites a step off |
| A quarter of the initiator's neighbors stalled for at most 0.28 s, and the slowest hosts for longer | The timeout also grows while totals omit withdrawn sites, which are known to be running |
| Queues raised the reply timeout, which turned on the copies of slow links and so added load | Copies follow the least round trip |

Doubling the timeout at each such total halved the worst error with 15% of 1,000 sites stalling (11.7 to 5.7%), but raised the p99 response from 3.6 to 6.6 s, and that of `two`
from 3.0 to 6.0 s, probably because slower epochs delay the move into reserve. Other changes landed between those builds. It now grows by 0.1 s per total.
When stalls become common, the initiator also discards the totals with withdrawals of the epochs that did not wait. One of those had omitted 48 of 100 running sites, and cost 27% for 2 s.
**None of these changes has run on a cluster.**

## Open

- The first 10 s of a series of stalls still cost the slow sites' share, which is the p99 above. A site sees only the stalls during which one of its timers was due.
- A site in reserve carries less than its fair share, and pays for that in the settlement. Status does not count such sites.
- One stalling entry site turns off the quick epoch after a mass fault, which then takes about 0.3 s longer.
- With 1,200 real sites on 4 saturated cores, `6b51fc23` had a p99 response of 2.8 s and 1.1 s outside, and `df7d0591` 5.4 and 4.7 s (one run each). Both break `calm_tolerance`.
- At the start of common stalls, a total can still omit running sites. With 50 real sites of which 12 stalled, `5bcb80e1` reached 128% of the command.

## Detailed rules

A *stall* of a host looks like a crash until it ends. A neighbor recognizes it afterward, because the first answer follows the previous datagram without a gap. Each one counts for 10 s.

| Hosts that stall | What the fleet does |
|---|---|
| Any neighbor of the initiator | Silence starts no extra epoch. Each total that omits [withdrawn](../docs/wire-format.md#the-gather) sites adds 0.1 s to the *tolerated stall*, up to 1.5 s, and each other total takes an eighth off. The announcement states it, and it extends every link's timeout |
| Fewer than a quarter of its neighbors | From its second stall above 350 ms, a site moves its power into *reserve* within about 6 s: it stops balancing, and delivers only when the others' inner knots do not suffice |
| A quarter or more | The tolerated stall is at least theirs, up to 2 s, and the sites keep their shares. A total with withdrawals from an earlier epoch is discarded |
