# Outside check of release 0.4.0

A model that wrote none of the product listed the promises of the brief and the manual, and checked them with [tests/independent](../tests/independent).
It read no Rust source, and used none of the project's checkers. No person has reviewed it. [The earlier checks](independent-check.md) have their own entry.

The build was `25d023aa`. Every fleet had 40 or 48 real sites on six hosts, each in its own network namespace. Two or three fleets shared four cores, of which
the virtual machine's host took 20 to 50%. Ideal inverters ran on reference links, and field inverters on mobile links.

## Promises

The names in the second column are functions `check_NAME`. Each has a test in which it fails on a planted defect. A number refers to a finding.

| Promise and source | How it was checked | Verdict |
|---|---|---|
| P1: power is within 1% at most 10 s after a setpoint or a fault | `power`, from the battery servers' own power every 10 ms | **Broken** with field inverters, by 0.3 s: 2. Kept with ideal ones, apart from stalls |
| P1: a fault costs only the lost sites' share, and the survivors take over | `lost_share`, under reversals and constant commands, with balanced ideal batteries | **Broken**: 1, which has been fixed since. Kept in [the repeat](#repeat-on-the-final-code) |
| P1: without a fault, only the tolerance applies from 0.3 s after a setpoint | `settling` | Missed only beside finding 1 and on a busy machine: 7 |
| P1: only one component holds the command, and islands have zero net power | `islands`, `status` | Kept |
| P1: no site is commanded past its rating | `limits`, at the Modbus writes | Kept |
| P1: no refused or superseded command is delivered | `refusals`, `power`, `idle_windows` | Kept |
| P1: status gives the command, the metered power, the shortfall, the unreachable sites and their age | `status`, `status_age`, `status_command`, on every gateway's status twice a second | **Broken**: 2, 3 |
| P2: within 2 points in 60 s, or 80 s with field inverters | `balance`, from a spread of 2.3 points, before the first fault | Kept, on few samples |
| P3: both counterparties store a saved record, and it never changes | `permanence`, `counterparties`, on every ledger every 2 s and after each power loss | Kept |
| P3: records sum to the position, which follows from the meter and the headers | `positions`, `prices` | Kept |
| P3: 99% of the links have a record, and none with the pool exceeds 5 kWh | `matching` | Kept |
| P3: a connected site saves within 30 s | `save_time` | **Broken** after a rebuild of the log: 4. Otherwise kept |
| P3: the close pays what the meters give, and bounds an absent member's debt | `close`, recomputed from the battery servers' energy | Kept |
| P4: no energy is lost or counted twice after a power loss, an empty disk or an old disk | `metered_energy` | Kept, within the manual's limits: 5 |
| P4: saved records survive the loss of sites' disks with one gateway's, and of all gateways' disks | `permanence` in `sites`, `gateways`, `orders`, `cap` and `membership` | Kept |
| `ledger verify` accepts right ledgers and finds an altered amount; the signed bytes are as documented | `verification`, on every ledger, all exports together, and with `receipts.py` | Kept |
| A stop idles every battery, needs one gateway, and outlasts restarts | `stop`, `idle_windows` in `orders` | Kept |
| A release ends only the stops that it has seen, and no hold of a fleet that is not stopped. A repeated one has no effect, and an old disk revives no stop | `operations`, `status_values`, `idle_windows`, `power` in `orders` | Kept |
| A manual setpoint locks the station out, across restarts, until `hand-back`. The station can still stop the fleet | The same, with IEC 104's confirmations | Kept |
| The schedule runs without a client, and its steps finish on time. An import replaces only its own time | `schedule_steps`, `power` in `baseline` | Kept; late on a busy machine: 7 |
| An offset adds to it, and a plain setpoint overrides both. A stop suspends it until `schedule resume` | `operations`, `status_values`, `power` | Kept |
| The charge recovery is at most `--max`, and outlasts a gateway | `power`, with a distant target | Kept |
| The fleet time is UTC. After a blackout with wrong clocks it waits, until `fleet set-time` | `fleet_time`, `status_values`, `save_time` | Kept |
| A delivered cap binds at every site, also in a partition and after the loss of all gateways' disks | `cap`, every 50 ms. The power must also reach half of the cap | Kept; 6 |
| No zone exceeds its limits, whichever nodes fail, and the others take up the rest | `zones`, likewise, and `power` | Kept |
| An approved adjustment is paid once, at its interval's prices, also after a lost disk | `metered_energy`, `close` in `administration` | Kept |
| A stalled register's energy is billed when it returns | The same | Kept, within the manual's limits: 5 |
| `fleet add` enrolls pending sites, `set-address` and `relink --repair` end dead links, and a relink costs no power | `operations`, `status_values`, `lost_share` | Kept |
| Five gateways dispatch and save with two down. With one down, another may be emptied or restored from `gateway backup` | `power`, `save_time`, `permanence` | Kept |
| Rekeys and retirements are safe at any instant | `membership` | Kept |
| No process exits by itself, and no honest site is excluded | `processes`, `exclusions` | Kept |

**Not checked:**

- P5 and the zones' privacy; consensus mass and drift; more than 48 sites; real machines; the response-time targets.
- P1: the lost share while the fleet balances, with field inverters or without a grid meter; `survivors_follow` and `no_early_takeover` as rules of their own; degraded meshes; full and empty batteries; dishonest sites.
- P2 from a wide start, after faults, in islands, under a cap or in zones; staying in the band, and circulation after 600 s.
- Commands: a hold whose client has gone; `setpoint -` and `--gateways`; removed operator keys; wrong clocks of gateways and clients; a step back of the time; ramps; whether the
  recovery reaches its target; `limit --from`; zones after a blackout; IEC 104's measurements, selection and time tags.
- Adding, retiring or waiving a gateway; cold storage; full or damaged disks; statements as files; host names and IPv6; upgrades; `diffuse`; other register maps; the dashboard, the history and the metrics.

## Findings

| | Finding | In the known issues of that build |
|---|---|---|
| 1 | **A short pause of a gateway took running sites toward 0 W. `768ed46d` has fixed that.** In `takeover` 105, the initiator and 5 of 40 sites were paused for 1 s. From 0.45 s after they resumed, all other sites ramped down for 0.7 s: the error reached 58% of the command, against a lost share of about 13%. In `takeover` 102, 16 of 42 survivors went to 0 W, and the fleet was 28% short for 2.3 s. The machine did not stall in either. The resumed initiator had renewed a result whose epoch the sites had closed. In `administration` 101, one of four running gateways reported no majority after a stall of the machine, and the whole fleet was at 0 W for 2 s. That case is not traced, and remains a known issue | Only as "a fault can cost more" |
| 2 | `random` 103: a ramp-limited inverter needed 13 s to stop after its site was lost. Power settled after 10.3 s, and status omitted up to 360 kW until 13 s after the fault | Yes |
| 3 | Single rows of status are outside what the meters held. In `gateways` 103, half of the sites restarted, and status omitted up to 7 running ones, which it did count as unreachable. `baseline` 101 and the runs of seed 107 had errors of 150 to 240 kW on a stalling machine | In part |
| 4 | `membership` 104: 3 saves came 34 s after `fleet rebuild-log`, with one site absent | The promises' page has it |
| 5 | A register that stalls during reversals is billed late by up to 3 s at the rating per direction. One such interval had 21 instead of 394 Wh and no mark, and that site's amount was 0.8% off. In `random` 107, a meter's reset lost 4 Wh, and a kill 1 s after an interval's end moved a further second of energy into it | Metering's limits have them |
| 6 | `cap` 102: a first cap of 4 MW on flows of 16 MW put the fleet 67% above its command of 2.7 MW for a second | The page on limits says "off", without a size |
| 7 | While the machine stalled often, reversals took up to 0.8 s, and a step of the schedule ended 0.4 s late. With two fleets and few stalls, 90 of 91 setpoints settled in 0.3 s, and the other met finding 1 | |

## Runs

Seeds 101 and 102 had 48 sites and the first version of the network. The numbers are failed cases.

| Seed | Profile | Failed checks |
|---|---|---|
| 101 | `orders` | `power` 1, at the stop of an island; `status` 3, during a stall |
| 101 | `baseline` | `power` 1, `status` 46, `status_command` 75 and `status_values` 2, from the clocks that were behind; `schedule_steps` 2; `status_age` 1 |
| 101 | `administration` | `lost_share` 14, of which 13 were in a setpoint's first second; `metered_energy` 7, `close` 3 and `positions` 1, from the stalled registers |
| 102 | `takeover` | `lost_share` 6, of which 5 were in a setpoint's first second |
| 102 | `cap` | `power` 2 and `status` 10, after lower caps; `cap` 1, at a reversal |
| 102 | `zones` | `zones` 2, for staying below half of a limit |
| 103 | `sites`, `random`, `gateways` | A first attempt was ended after 30 s, because of an error in the router |
| 103 | `sites` | None |
| 103 | `random` | `power` 1, `status` 18 |
| 103 | `gateways` | `status_age` 3 |
| 104 | `membership` | `save_time` 3; `status` 28, from a pending site and a removal; `close` 29, without `--accept` |
| 104 | `baseline` | `status_command` 2, at the resumption |
| 104 | `zones` | `zones` 1, for staying below half of a limit |
| 105 | `takeover` | `lost_share` 1, `settling` 1 |
| 105 | `administration` | None |
| 106 | `orders`, `cap`, `zones` | None |
| 107 | `takeover` | `settling` 2, `status_age` 3. Stalls touched almost half of each run of this seed, and the host took up to 50% of the cores |
| 107 | `baseline` | `power` 1, by 1 kW during a stall; `status_age` 2 |
| 107 | `random` | `status` 1, `metered_energy` 4 |
| 108 | `administration`, on a development build from between `25d023aa` and `7f67d6ff` | None |
| 109 | `takeover` and `sites`, on that build | None. Stalls touched half of each run, so this does not show that finding 1 is gone |
| 120 | `orders`, `quiet` | None |
| 120 | `membership` | `power` 1, by 2 kW and 1.2 s, and `status` 12, while stalls touched most of the run. `status_command` 28 is a false alarm: the station had refused the setpoint that the check takes to be in force after all gateways were emptied |
| 1 | `run_upgrade.py`, from release 0.1.0 | None. A first attempt was ended after a minute, because of an error in the HTTP client |

Seed 120 ran from an empty directory, and took 11 minutes with the commissioning.

## Changes to the checks

Nobody else has reviewed these. All followed a failure, and the table of runs has each result as it was first judged.

| Change | Reason |
|---|---|
| The lost share and the schedule's steps are not judged from 0.5 s before a stall of over 50 ms until 1 s after it | P1 counts a stalled site as lost, and a stall of the machine stalls all. The other checks get no such allowance |
| The first second after a setpoint is a check of its own, `settling` | It has the same bound. It fails on a busy machine, which hid the cost of faults |
| A stop or a limit starts a new deadline | The manual says that a lower cap can leave the fleet off for a second or two. A stop at a cut-off gateway ended an island's balancing with an error of 2% for 0.1 s |
| A reversal may exceed a cap for 1 s instead of 0.4 s | The manual exempts batteries that still follow the previous command. On the busy machine they did so for 0.45 s |
| A site with stalled registers has no exact energy within the stall, and its amount may be off by 3 s at its rating in each direction | [Metering](../docs/metering.md#metered-energy) states that threshold. After the stall, its total must be exact |
| An adjusted position may be off by the value of 8 Wh | [The export](../docs/auditor.md#export) divides an adjustment in whole Wh |
| The sites' clocks are an hour ahead instead of behind | A clock that has gone back has no vote, so the fleet rightly took the gateways' time |
| A resumed schedule is in force 1.5 s later | The manual says about 2 s |
| `zones` starts balanced, and its parent zone binds less | The zones stayed below half of their limits, which the check counts as a failure because it tests nothing |
| Status is not judged for 3 s before `fleet retire` exits, and may count pending sites as unreachable | The removal applies before the command has heard from a cut-off gateway. The manual states the second |
| The close after a rebuild passes `--accept` for the member that never returned | The manual requires it |

The first version sent the Modbus and HTTP traffic through the router process too, at normal priority. It now bypasses the router, and the router and the
battery servers have a higher priority than the nodes. Stalls then touched 2 to 13 s of a recording, until seed 107.

## Repeat on the final code

Another model ran `check_release.py` once on a release build of `8554f979`, with seed 208, unchanged checks and all eleven profiles at once on 18 cores.
That took 7 minutes without the commissioning. The host took about 12% of the machine, and stalls touched 2 to 11 s of a recording. Afterwards, that model also read the product's journal and one unit test.

It exited with 1. **Of its 22 verdicts, 16 are `kept` and 6 are `BROKEN`**: the deadline, the settling time, status, the save time, the close and the membership commands.
They omit `random`, whose checks ended with an exception. `orders`, `baseline`, `zones`, `administration`, `sites` and `quiet` had no failed case.

**Finding 1 did not recur.** All 104 cases of `lost_share` pass. `takeover` paused each gateway twice for 1 s, with 5 sites, and no stall touched those pauses.
Five left the settled power within 1% of the command. The sixth met a reversal, and was 21% short until the sites resumed, within the check's bound.

| Profile | Failed cases | What happened | Recorded stall | In the known issues |
|---|---|---|---|---|
| `cap` | `power` 1 | Before any cap or fault, the fleet balanced at 11 times its command, and was up to 1.8% off from about 25.3 to 25.8 s | Not in this recording, but in others at that time | Yes: balancing on a busy host |
| `takeover` | `settling` 1 | A setpoint at 25.3 s was up to 93 kW, or 1.1%, beyond the bound for 0.03 s | The same | No. It is finding 7 |
| `takeover` | `status_age` 2 | A false alarm. Status gave 8,484 kW, and a reversal's pulse had reached 8,493 kW within the stated age. The check's samples miss that pulse | No | |
| `gateways` | `save_time` 6 | Three entry sites went down with all gateways' disks, and nobody saved until they returned. Two other sites then needed 35 s instead of 30 s | No | The wait is, and [the promises](../docs/promises.md) exempt it |
| `membership` | `close` 4 | Four sites lost their disks exactly at a period's end, and their final amounts are 0.04 to 0.52 off. For the one examined, 1.7 kWh that the battery moved while its site was down went into the ended period, marked as an estimate. Its amount is 1.4% off, and its total energy is exact | No | Yes: a battery that keeps moving while its site is down |
| `membership` | `membership` 1 | Four `fleet retire` commands started at once while a gateway was cut off, and their revisions came 5 s apart. The last site learned of its retirement after 15 s, and reached 0 W after 35 s instead of 20 s | No | New, and added |
| `random` | `power` 1, `status` 20 | Finding 2: a paused site's ramp-limited inverter needed 12 s to stop. Power settled after 10.4 s, and the shortfall was off by about 0.2 MW for 3 s | No | Yes |
| `random` | An exception | One gateway was emptied while a second was cut off, and the second was then rolled back. The gateways reported a lost majority and asked for `fleet rebuild-log`, which the profile never runs. **Its positions, prices, energy, matching, save time and close are not checked.** Run singly, the other checks pass, including `permanence` and `verification` | No | [The manual](../docs/gateway-log.md#recovery) states that limit |
