# A review of the mesh time and the cap

A model that had written neither reviewed [the mesh time](mesh-time.md) and [the cap on circulating power](circulation-cap.md) at 3f2d3255.
It read the code, and ran each scenario once, on a debug build: real processes on one busy machine, 6 sites and 3 gateways unless stated.
Power was read from the battery simulator. A reboot was a kill and another boot id in `clock.json`, and wrong clocks came from `--clock-offset-file`.

## Findings

The first four and the missing alarm have since been [fixed](mesh-time.md#after-the-review).

| Trigger | Result | Cause |
|---|---|---|
| A blackout. The sites' clocks go back by an hour, and those of all gateways, or of the only one, are a day ahead | The fleet anchored a day ahead. There was no alarm, and `set-time` from a right clock needed `--force` | A clock that has gone back has no vote, so one gateway is a majority. The alarm needed clocks that agree. Since c8560b3a, a rerun with one gateway raises it |
| A client holds 1 MW through g2, which is cut off. Another commands -2 MW. After a blackout, g0 has an empty disk and g1 stays down | 1 MW until g1 returned. Release 0.3.0 delivers it too | Only gateways store the highest rank, and an empty one counts toward their majority |
| A hold in fleet time is superseded 6 s after its start. After 11 s, `set-time` steps back by 8 s | Its next renewal was accepted and delivered | The gateway converts the old `sequence` with the new anchor. The client must renew after it was superseded, and the step must lie between those two ages |
| The fleet time is 2 hours behind. `limit --for 90min`, then `set-time` | The cap ended after 24 s, and circulation rose from 0.29 to 1.67 MW. `set-time` did not mention it | `--for` stores an end in fleet time |
| `set-time` a year ahead, and back | Commands went on. Only the command's output said that no interval would end for a year. After another step back, `status --events` was out of order | No alarm covers it, and events are sorted by fleet time |
| The CLI of 0.3.0, while a cap holds back the balancing | `status` and `setpoint` fail, and `stop` works | It cannot parse `limited_by_cap`. The upgrade steps replace all clients |

## What held

| Scenario | Result |
|---|---|
| A blackout with one or three gateways and wrong clocks, and two paused clients | The superseded hold was refused, and the newest went on. A `--once` setpoint did not return |
| A stop across a blackout, and at a lone rebooted gateway with clocks before 2025 | It held, and the release ended it |
| No clock has a vote, or the gateways' contradict the sites' | An alarm named the reason. Correcting the clocks, or `set-time`, ended it |
| The CLI of 0.3.0, also 60 s ahead, and a client written from its HTTP manual | Setpoints, renewals and stops worked. A release was refused, with the new path in the message |
| The station's lock | It outlasted a blackout and the loss of all gateways' disks, and a hand-back outlasted a blackout. A hand-back at a cut-off gateway took effect at the merge |
| Intervals of 10 s at 3.6 MW, with a step of +40 s or -30 s | The ledgers summed to the batteries' 62.5 kWh within 3 Wh. Skipped intervals were empty, and the open one took the energy after the step back |
| 35 s without an anchor | The energy was booked to its own intervals afterward |

After the step back, the share index of the open interval covered 18 of its 40 kWh. The rest went to the pool, which the close shares out by the same weights.

## The cap

| Scenario | Result |
|---|---|
| A blackout, and another with empty gateway disks | At most 475 of 500 kW |
| A stop, a lower or a first cap while stopped, and the release | At most 285 of 300 kW, and 190 of 200 kW |
| Two sites cut off, or one of 12 paused, and a lower cap | `delivered` after 14 s, and at most 190 of 200 kW afterward, also at the merge |
| Two sites cut off, and a first cap | `partial`, with exit code 1. A limit that starts later exits with 0, although those sites lack it |
| Three charging sites of 12 and a gateway crash and return | At most 950 kW of 1 MW |
| A site returns with an empty disk | At most 190 of 200 kW |
| A timed cap, and a blackout with the gateways a day ahead | It applied throughout. `--for` was refused without an anchor |
| 19 malformed or extreme powers and times | A clear error, or the stated limit. A limit with only `--from` is not replaced by a later standing cap, and the command says that it still applies |

At 50 sites, from the start of `nexbridge limit` to its exit, under a command of 0 W that circulated 25 MW without a cap:

| Change | Time |
|---|---|
| A first cap of 5 MW | 3.5 s |
| 5 to 2 MW, and 4 to 1 MW | 3.8 s, 3.6 s |
| 2 to 4 MW, and 1 to 3 MW | 0.4 s, 0.7 s |
| `--clear` | 0.04 s |

No sample of the 16 s after a command exceeded its cap.

## Not tested

- Real reboots, power loss with unsynced writes, the kernel's flag for a synchronized clock, drift, and delay or loss on the links.
- `ledger close` and price changes across a step. Whether the sites save the 105,000 intervals of a year's step: none had saved the last one after 80 s.
- The station of 0.3.0, two stations, `--gateways` in a provisional era, and key removals.
- The cap with field inverters, under a varying command, or at more than 50 sites.

The scripts are in the commit "Add the scripts of the mesh time's review".
