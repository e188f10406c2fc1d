# Independent check of the promises

## On `7a9272a`

A further model, which wrote none of the product, added the `membership` profile and repeated the check on real machines. It read product
code to name causes. No person has reviewed it. **Three of 11 fleets passed every check. The others break P1 to P4 as the findings say.**

The fleets had 36 to 72 sites and mobile links. Five and then six shared 6 machines of 3 cores, with an MTU of 1,500; a sample of the first group's CPU load
had a median of 22%. One more machine served the batteries, up to 0.14 s late, and the clients. `4fb6a9a` commissioned all 72 inverters without a failed check.

| Where | Profile and seeds | Power losses |
|---|---|---|
| Real machines | `sites` 61, `random` 62, `gateways` 63, `membership` 33 and 36 | All machines at 182 s, during a clearing; one at 224 s; a gateway's at 284 s |
| Real machines | `sites` 64 with a one-way partition, `dishonest` 66 and 67, `gateways` 69, `membership` 39 and 42 | One machine at 172 s, and another at 264 s |
| Namespaces, 30 sites | `membership` 0, 4, 17 and 19, which had missed P1's deadline before | None |

On the real machines:

- Power met its deadline in 134 of 135 windows. Without the floor for balancing, 19 fail.
- `status_age` passed all 15,256 cases, and all 110 accepted prices were applied. Both failed on `55230fb`.
- No saved record changed, and every one was on its disk after each power loss.
- All four liars were cut off, and no honest site. Limits, refusals, the stop and islands passed.

On one machine, a running fleet of 30 sites of `f70151d` was upgraded with its records unchanged and every amount within 2 cents.

| | Finding; all are **open** |
|---|---|
| 1 | P2, new, without a fault: in `sites` 61, site 22 started 2.34 points above the mean, which its rating brings into the band in 25 s. It was 2.13 points off at the deadline and 2.07 after 120 s. At a command of zero it got 3% of its rating while the others moved 20 MW. Its secret offset probably lowered its priority; that was not traced. The same batteries were in the band after 36 s in `gateways` 63 |
| 2 | P4, new: a retiring site that has lost its disk is removed before it has fetched its history. Saved records are then missing from its ledger for good, and `ledger verify` fails. The closes were right. `membership` 33 and 19, of four runs with that fault |
| 3 | P1: in `membership` 39, power settled 10.02 s after the end of a partition with changed keys |
| 4 | P1: 10 to 12 s after a fault, the shortfall was 0.27 to 0.56 MW below the meters', in 13 rows of `random` 62 and `membership` 36 and 39. In the local `membership` 4, 10 rows fail `status_age`, from 3 s after a kill |
| 5 | P3: a gateway is rolled back while another is cut off, and the third is then killed. 132 saves were late in `random` 62 |
| 6 | P3: after `fleet rebuild-log`, saves took up to 37 s; 21 were late in `membership` 42. Retired members are then `missing` in a close without their files, which the manual now requires and the check does not supply |
| 7 | P4: an island loses all of its disks. 6 of the 144 amounts of `sites` 61 and 64 were wrong, by up to 4% |

Two other checks failed, perhaps wrongly, and were left as they are. `status_command` failed 9 rows just after all gateways had restarted, because it takes a
setpoint to be in force that no gateway had received or still knew. And in the local `membership` 0, a rekeyed site 0.85 points below the mean idled under a small charge command, which its offset can explain.

### Earlier runs of `membership`

21 fleets of 30 or 45 sites ran on `3c4a188`, `3671fef` and `d968e54`, all but two in the namespaces of a loaded machine.

| Finding | State |
|---|---|
| Retiring sets the ratings to 0 W, so an audit suspended honest sites for their ramp or noise. They never filed again | Fixed by `6e0c5bd`; not seen in 16 later runs |
| A site with an offset of 0.44% and meter noise did not count as idle, so `fleet retire` timed out | Fixed by `3671fef`; the same |
| A site was removed with a pending receipt, while its neighbors saved their copies | Fixed by `3671fef`. A last record with the pool can still stay pending at the site: once in those 16 runs |
| Nodes that returned with an old manifest stalled the epochs for up to 9 s, and the fleet dropped its power. 7 of the 21 runs missed P1's deadline | After `91aa7d8` and `7a9272a`, 1 of 8 does: finding 3. Those runs also had less load |

The check itself changed, and nobody else has reviewed that:

| Change | Reason |
|---|---|
| Components include the gateways' links | The next section's false alarm |
| `status_age` ends its window at `min_age_s` | Stricter; the field is new |
| `membership` keeps the sites' disks when it empties every gateway's | After a failure: P4 promises no more. Three of the 21 runs lost both, and with them saved records |
| An added site owes no earlier interval, and is billed from its first connection | After failures. Its inverter's offset moved about 25 Wh before the opening receipt |
| A weight ends with the period in which the retirement begins | After a failure; the manual says so |
| A retiring site gets the time of its ramp, and a site may idle under a command that would move it away from the mean | After failures of the new `membership` check |

Not checked: P5; consensus mass and drift; more than 72 sites; the response-time targets; circulation and expiry; balance from a wide start, after faults
or in islands; full and empty batteries; a real reboot; clock skew; full disks; `diffuse`; other register maps; `fleet set-ratings`; adding, retiring or waiving a
gateway; operator keys; a liar in settlement; IEC 104's confirmations; the dashboard; and the README's commands in a fresh clone.

## On `55230fb`

A further model, which wrote none of the product, [tightened](checker-reviews.md#seventh-review) the check and repeated it. No person has
reviewed it. **It breaks P1's status, P3's matching records and save time, and P4's metered energy.** On an overloaded machine it also
broke P1's deadline and P2. No saved record changed or was lost.

No real machines were available. Up to 8 fleets of 60 to 120 sites shared one machine, each on 6 hosts of `run_namespaces.py`, with mobile links.
A power loss dropped the unsynchronized writes of a host's ext4 image, and changed its boot id. `a831519` commissioned the inverters.

| Runs | Profile and seeds | Late `power` windows | `balance` | Failed `status` cases |
|---|---|---|---|---|
| 6 beside builds and tests, at a load average of 117 | `sites` 21 and 24, `random` 22 and 25, `gateways` 23 and 26, with the next section's power losses | 13 of 83, by up to 6.2 s; 26 without the floor for balancing | All fail, at 2.1 to 2.5 points | 123 of 21,307 |
| 17 others, mostly at 17 to 52 | Again 21, 23, 24 and 25; `random` 12, 13 and 42; `sites` 41; `gateways` 43 and 53; `dishonest` 20, 21, 44 and 45; `quiet` 23 and 25; `steady` 40. 41 to 43 had a power loss each | 1 of 277; 24 without that floor | All pass | 4 of 74,887 |

One late window of each row is a false alarm, at 210 s of `sites` 21. The check clamps the command to the largest component without the gateways' links,
13.6 MW. Those links joined 39 sites, which delivered the whole command of 24.0 MW. The check was corrected later.

In the first six, figures were up to 6 s old, one fleet needed 23 s to enter service, and the batteries ran up to 0.45 s late. The router's lateness was not
yet recorded, so the links may have been slower than mobile ones. Overload is the inferred cause: `steady`, with 60 sites, passed at the same time. Later, `a831519` and
`55230fb` both kept the deadline and the band side by side, in `sites` 24 and both `quiet` runs.

All eight liars were cut off, and no honest site. Limits, refusals, expiry, the stop, islands and circulation passed. A running fleet of 40 sites of
`f70151d` was upgraded with its records unchanged and every amount within 2 cents.

| | Finding; all are **open** |
|---|---|
| 1 | P3, new: every gateway's disk is emptied 9 or 11 s after an interval's end. A site has then saved a record with a neighbor, whose own saved record has the opposite amount but names the pool. 5 records in 2 of 5 `gateways` runs, 23 and 53; the closes were right. None in 5 runs of `a831519`, so it may be a regression |
| 2 | P1: `age_s` dates from the round's start, and the readings are older. `status_age` failed in 16 of the 17 runs, and `status_command` in 13. With the former allowance of 1.25 s, 1 of 8 runs still fails the first |
| 3 | P1: in `random` 12 and 25, the shortfall was 0.17 and 0.20 MW from the meters after the deadline |
| 4 | P3: a gateway reboots while another is cut off. 151 and 132 saves were late in `sites` 24, and 137 on `a831519` |
| 5 | P4: 6 of 23 runs billed energy wrongly. Meter resets with other faults lost up to 2.3 kWh, and lost disks moved energy between intervals. 12 amounts in three closes were wrong, by up to 5% |
| 6 | Prices that were accepted under a second before every gateway's disk was emptied were not applied, in both runs of `gateways` 23 |

The demo of `a831519` ran with its default 375 sites on 3 cores. It ignored other load when it chose that size, and its sites have `SCHED_IDLE`, so other
threads starve them while the emulator stays punctual. The wrong status row of the earlier run did not recur. `d9ed5ec` sizes it by the idle cores, which was not repeated.

| Other load on those cores | Slowest response | Promises |
|---|---|---|
| None, three runs | 0.20 to 0.24 s | Kept |
| One busy loop | 4.9 s | Kept |
| Builds | 7.9 s | Kept |
| Builds and three busy loops | Never settled | P1 and P3 fail |
| The same, with the main threads at the default priority | Never settled | P1 and P2 fail; the emulator is 1 s late |

Not checked: what the next section lists, except for circulation and expiry; real machines; and the README's commands in a fresh clone.

## After release 0.2.0

Another model, which wrote none of the product, repeated the check that the next section describes. It had also
[reviewed](checker-reviews.md#sixth-review) the project's checkers, and read product code to name causes. No person has reviewed it.
**Its last run, on `2e9f54c`, breaks P1's status, P3's save time and P4's metered energy.** It kept P1's deadline, and no saved
record changed or was lost.

All fleets had mobile links. Real machines had 3 cores, an MTU of 1,500, and up to three fleets at once; one more machine served
the batteries and clients. A power loss dropped unsynchronized writes, and `/dev/shm` was cleared as by a reboot. Local
fleets of 48 or 60 sites ran in 6 network namespaces of one loaded machine.

| Commit | Where | Profile and seeds | Power losses | Findings |
|---|---|---|---|---|
| `1ad173d` | Local | `sites` 1 and `gateways` 2, with 2 slow inverters not commissioned; `random` 5, 8 and 9; `dishonest` 1; `steady` 1 | | 1, 4, 6, 7 |
| `5adfe0a` | Local | `sites` 3 | | 4 |
| `7e9f6bf` | Local | `random` 5, 8 and 9 | | 6 |
| `7e9f6bf` | 120 sites, 6 machines | `sites` 11, `random` 12, `gateways` 5 | Three machines in turn and then all, within 6 s; three during the partition | 2, 4 to 7 |
| `614a752` | Local | `random` 13, `sites` 4, `dishonest` 2 | | 6 |
| `075b648` | Local | `random` 13, `steady` 2 | | 3, 5 |
| `2e9f54c` | 120 sites, 6 machines | `sites` 21, `random` 22, `gateways` 23 | Three machines at 204 to 223 s, during the partition; all at 256 s | 4, 6, 7, 9 |
| `2e9f54c` | The same | `sites` 24, `random` 25, `gateways` 26 | All at 164 s, during a clearing; a gateway's at 201 s, during the partition | 5 to 8 |
| `2e9f54c` | 90 sites, 3 machines | `dishonest` 20 and 21 | | 4 |

On `2e9f54c`:

- Power met its deadline in all 109 windows that outlast it. Without the floor for balancing, 11 fail. A lie extends the deadline to 60 s.
- Every record that was ever read as saved is in the final ledger, and was on the disk after each power loss. Its counterparty has the copy.
  That includes a third of the disks and a gateway's emptied during a partition with power losses, and the loss of every gateway's disk.
- 891 of 900 amounts of the closes match the meters within the timing margin.
- All four liars were cut off, and no honest site.
- A running fleet of 40 sites of `f70151d` was upgraded on one machine, one site late. Its old records are unchanged and
  verify, and every amount of that month is within 2 cents.
- The README's demo passed in a fresh clone with `--sites 200` on 32 cores. See finding 10.

| | Finding | State |
|---|---|---|
| 1 | P1: the first setpoint took 10.4 and 10.6 s. A slow inverter without a profile needed 7 s to find its hidden limit | Not seen with profiles, and not repeated without |
| 2 | P1: a site was silently derated, and restarted before it had noticed. Its balancing ramp then passed the limit, and power settled after 12.95 s | **Open**; that seed was not repeated |
| 3 | P1: a site that ramps at 10% a second crashed at its full 2.8 MW. Nobody covered for its ramp to zero, and power settled after 10.35 s | **Open**; P1's allowance for ramps can be read to cover it |
| 4 | P1: 3 to 5 s after the first setpoint, `delivered_w` is older than `age_s` says. On `2e9f54c` it was up to 2.8 MW below anything that the sites could have read, in 2 of 8 fleets | **Open** |
| 5 | P1: 10 to 12 s after a kill, the shortfall is 0.17 to 0.67 MW from the meters. In the largest case, that of finding 3, status omitted the crashed site's power, and `uncontrolled_w` was 0 | **Open** |
| 6 | P4: energy whose readings were on a lost disk gets another interval's price. Replicas at the neighbors (`d49bf01`) cut the wrong amounts of three local runs from 12 to 2 of 144, and `f69683c` addresses pauses. When a whole island loses its disks, 9 of 120 amounts are wrong, by up to 3%; on `7e9f6bf`, 17. A wipe after a power loss of all machines also moves energy | **Open** |
| 7 | P4: a meter reset lost 116 Wh while its site was down, and 1.5 kWh together with lost disks. On a running site the error was up to 13 Wh | **Open**; no register holds that energy |
| 8 | P3: a gateway that reboots while another is cut off stops all saving, although a majority is connected. 128 saves were late, some by over 20 s | **Open** |
| 9 | Prices that were accepted under a second before every gateway lost its disk were not applied | **Open**; no header had them yet |
| 10 | With its default size on a machine of 3 cores, 375 sites, the demo failed P1: 1 of 70 status rows was wrong. Its slowest response took 7.4 s, and power overshot by 72% | **Open**; one run, and the cause was not traced |
| 11 | The changelog gave all unsaved energy the old tariff, but energy since the last old statement earns the throughput price | The changelog was corrected |

The check itself changed, and nobody else has reviewed that:

| Change | Reason |
|---|---|
| `status_age` is new, status must be fresh in a stable mesh, and power must be zero without a gateway majority | The check had skipped all three. The first gave finding 4 |
| `power` counts only windows that outlast their deadline | Shorter ones could not fail |
| The stop starts a window of `power` | It is a command. After a failure: ending the balancing flows left 1.3 MW, and power was out of tolerance for 3.2 s |
| The upgrade's amounts take the old shares from the old statements, and price throughput from the last of them | After a failure: release 0.1.0's shares did not follow the capacity of the running sites. So those shares are not checked. The second part is finding 11 |

Not checked: P5; consensus mass and drift; more than 120 sites with these batteries; the response-time targets; balance from a wide start,
after faults or in islands; circulation and expiry on `2e9f54c` (`steady` passed on `075b648`); full and empty batteries; a real reboot;
clock skew; full disks; one-way partitions; `diffuse`; other register maps; changes of membership or keys; a liar in settlement;
IEC 104's confirmations; two gateway disks emptied in succession (finding 8 of the next section); the dashboard; and
`cargo test --workspace` in a fresh clone.

## Release 0.2.0

The states in this section are those at the release.

A model that wrote none of the product made this check from the promises and the user documentation. It read neither the
project's checkers nor its battery model, only the driver's table of SunSpec offsets and its device file. No person has
reviewed it. It replaced most of [tests/independent](../tests/independent), because the earlier checks used the product's
own batteries and the first release's settlement.

Its batteries have 0.5 to 4 MWh, gain and offset errors, droop, dead times, ramp limits, noisy and slow readings and
hidden limits. Their own meters are the truth. Setpoints alternate between HTTP and IEC 104, both prices change in every
interval of 20 s, and every ledger is read every 2 s. Each run ends with a close, whose amounts are recomputed from the
meters and prices alone.

"Mobile" is 150 commissioned sites on 6 machines of 4 cores, with round trips of 200 ms, 100 ms of jitter and 5% loss. Up to
three such fleets shared the machines. "Local" is 30 to 45 sites on one loaded machine.

| Commit | Where | Profile and seeds | Slowest recovery | Findings |
|---|---|---|---|---|
| `2481184` | Local | `gateways` 1, not commissioned; `sites` 2 | 3.3 s | 2, 7; the first setpoint without profiles took 11.0 s |
| `2481184` | Mobile | `sites` 1; `gateways` 2 with two power losses of all machines. 4 sites had no profile | 8.7 s | 2, 7; after the rebuild, 22 sites saved in 34 s |
| `f4a73af` | Local | `random` 3 and 4 | Under 10 s | 5, 6 |
| `935247f` | Mobile | `sites` 6 | 7.9 s | 7 |
| `935247f` | Mobile | `random` 5, before gateway faults were spaced | Never | 8 |
| `3d5e939` | Mobile | `gateways` 2, 3 and 4 | Under 10 s | None |
| `1f06ee0` | Mobile | `random` 5, 8 and 9 | 15.6 s | 3 to 7 |
| `7574e9f` | Mobile | `sites` 11 and 12, until a power loss of all machines at about 260 s | 7.6 s | None in power, status, balance or saved records. The check's own restart command then started nothing, so these runs have no close |

No saved record changed, was lost or lacked its counterparty's copy in any run that reached its close. That includes a third
of the disks and one gateway's emptied during a partition, and the loss of every gateway's disk.

Two fleets of 20 sites were upgraded from `f70151d` by the changelog's steps, without the commissioning; in the second,
one site migrated late. Old records stayed, `ledger verify` found nothing, and in the second the billed energy
was within 26 Wh of each meter. In 24 simulations of 200 sites with one liar, only the liar was named. A false offer or check
lane kept the power out of tolerance for 11 to 25 s, and a forged result or time never did.

| | Finding | State |
|---|---|---|
| 1 | Release 0.1.0 learned false limits at 9 of 20 imperfect inverters, and the upgrade kept them | Fixed by `9963bb0`, and repeated |
| 2 | After `fleet rebuild-log`, the outage's intervals got the default prices | Fixed by `0c2bc46`, and repeated |
| 3 | P1: 3 of 71 windows of the last `random` runs were late, at 10.1, 11.6 and 15.6 s. In the last, sites that were back from a rollback began to balance while others were silently derated, and the error was 3.4 tolerances. The cause was not traced | **Open** |
| 4 | P3: a gateway that restarts while another is cut off stops all saving until the partition ends, although a majority is connected. Saves took 50 s | **Open** |
| 5 | P4: a meter reset and the loss of that site's disk before the acknowledgement, in either order, lose energy: up to 5.6 kWh | **Open**; nothing holds that reading |
| 6 | P3: energy whose readings were on a lost disk gets another interval's price. 37 of 450 amounts in the last `random` runs were outside the timing margin, the worst by 1.11 of 11.38 | **Open**; the same |
| 7 | P1: about 10 s after a fault, the shortfall in status is 0.2 to 0.65 MW from the meters at its stated age. After a kill of 10% and one gateway, the other two deny their majority for 2.5 s, and a delivered IEC 104 command is terminated negatively | **Open** |
| 8 | P1: two gateways' disks were emptied 4 s apart, and nobody rebuilt the log. Sites that then lost their disks stayed idle, and the fleet ended 6 MW short. Only one gateway at a time said `data_lost` | **Open** |

Commissioning at the full rating took 7 minutes on 4 slow inverters.

Each of these corrections followed a failure of the check:

| Change | Reason |
|---|---|
| `metered_energy` accepts opening registers from the first 8 s | An inverter's offset moved 3 to 5 Wh before the opening receipt |
| It skips an interval's end at which the site was down, or whose reading was on a lost disk | No such reading exists. Later totals and `close` still judge that energy, which gives findings 5 and 6 |
| `power` grants the ramp limits' time plus 3 s | P1 says so. A saturation took 11.4 s of 14.3 s |
| `random` spaces gateway faults by 20 s | P4 covers one gateway's disk together with the sites'. Finding 8 remains |

One local run is partly void: three paused nodes exited when the shell that had started them ended, probably on its SIGHUP.

Not checked: P5; consensus mass and drift; more than 150 real sites; the response-time targets; balance from a wide start,
after faults or in islands; circulation; full and empty batteries; expiry of setpoints; clock skew; full disks; one-way
partitions; `diffuse`; other register maps; changes of membership or keys; a liar on real processes or in settlement; the
loss of every gateway's disk after only some sites have an acknowledgement, which the runs aimed at and missed; the amounts
of the upgrade's month, beyond their energy; the dashboard; the README's commands in a fresh clone; and any commit after `7574e9f`.

## Release 0.1.0

The rest of this page describes checks that have since been replaced.

This is the check of four models, in four rounds. None wrote any of the product. The first read the user
documentation and not the project's checkers, and wrote its own workloads, clients and checks in
`tests/independent`. The one exception is `check/throughput.rs`, which it reviewed after its own checks were
finished. The second read no product code either, extended those checks, and repeated them during and after
that round's fixes. The third repeated them during and after the next changes. It did not read the project's checkers,
and read product code only to find the causes of findings 16 and 17. The fourth repeated them, unchanged, after the next
fixes, and did not read the project's checkers either. No person has reviewed any of it. [docs/promises.md](../docs/promises.md) lists the promises
and the current results.

### Method

Ground truth is the battery models' traces, Modbus reads of their meters, HTTP reads of every gateway,
and `ledger export`. Signatures and hash chains are verified in Python. On the operator's path, up to 16
ledgers per machine are also read throughout the run, so that a record seen as saved before a wipe must
be there afterward. The meshes are random with degrees up to 8; a few sites have fewer than 4 neighbors. `test_checks.py` plants at least one defect for each of the 23 checks.

### Runs of the first round

The 32-core machine ran other jobs, so its times are no benchmark. "Error" is the network emulator's p99
timing error, and "load" the one-minute load average at the start. Recovery is the longest in the run.

| Path | Seed, sites, length | Commit | Conditions | Recovery | Broken checks |
|---|---|---|---|---|---|
| `scenario run` | 9002, 150, 240 s | `4d1d24d` | Error 348 ms | 6.0 s | None |
| `scenario run` | 9003, 150, 240 s | `4d1d24d` | Error 586 ms | 4.9 s | Finding 4 |
| `scenario run`, no faults | 9001, 100, 1,020 s | `4d1d24d` | Error 30 ms | | None |
| `scenario run` | 9401, 4,000, 150 s | `4d1d24d` | Load 158, error 4.9 ms | 8.5 s | None |
| Operator's path | 9101 and 9102, 120, 180 s | `4d1d24d` | Load 1,225 | 5.0 s | None |
| Operator's path | 9402, 4,000, 120 s | `d8bc786` | Load 353 | 2.7 s | None |
| Operator's path, 10 machines | 9701, 1,000, 390 s | `2d2f4f2` | Median CPU 74% | 5.7 s | Finding 6, and a defect of the injector |
| Operator's path, 10 machines, narrow start | 9702, 1,000, 330 s | `2d2f4f2` | | 4.6 s | None |
| `scenario run` | 9403, 4,000, 150 s | `243aedf` | Load 21, error 1.5 ms | 3.8 s | None |
| Operator's path | 9404, 4,000, 120 s | `243aedf` | Load 285, from the preceding run | 3.8 s | None |

The 10 machines had 2 cores each, an MTU of 1,500, 40 ms round trips, 10 ms of jitter and 2% loss. Three of
them ran a gateway with TLS. An eleventh ran the operator and all batteries and was never cut off, so
the batteries outlived a site's power loss and the operator reached both sides of a partition. Power loss
discarded unsynchronized writes. The first run had three partitions, a paused machine, and five power
losses, besides kills, pauses, wipes and rollbacks. The second had a partition of 70 s and five power
losses, each within 4 s after an interval's end. All machines lost power at once in three of those ten.

| `scenario simulate` | Commit | Seeds with a broken check |
|---|---|---|
| Seeds 20000 to 20199, 40 or 60 sites | `4d1d24d` | Findings 1 to 3, and false alarms that are described below |
| Seeds 21000 to 21199, 80 sites | `2d2f4f2` | 5 with finding 3, 1 with finding 5, 1 false alarm |
| Seeds 30000 to 30023, 100 sites, narrow start, 1,020 s, half with a partition | `d8bc786` | None |
| Seeds 22000 to 22149, 60 sites | `cb9e0e4` | 2 with finding 2, 2 with finding 5 |
| Seed 31000, 1,000 sites, narrow start, 1,020 s; 31001 to 31004, 100 sites with levels redrawn from 35 to 65%, 3,600 s | `cb9e0e4` | None |
| Seeds 23000 to 23199, 60 sites | `243aedf` | 23138 with finding 2, 23179 with finding 3, and 23026 |

In 23026 a site's power jumped between two samples just before a boundary, so `metered_energy` allowed
31 Wh for a difference of 66 Wh. The next boundary agreed within 2 Wh. That check was left as it is.

The checks also ran on the traces of the 8,000-site and 40,000-site runs in [scale](../docs/scale.md), which
have a battery sample every 10 s and no final interval without faults. Power, limits, balance, records and
metered energy passed. `status` failed: it named 2 unreachable sites in one row and 14 in two rows without a
listed fault, and it disagreed during the partition whose time is unknown.

### Runs of the second round

| Path | Seed, sites, length | Commit | Conditions | Recovery | Broken checks |
|---|---|---|---|---|---|
| Operator's path | 9121, 200, 240 s | `7992699` | Load 62 | 5.1 s | None |
| Operator's path, 10 machines | 9711, 1,000, 450 s | `7992699` | Status and limit counts lost by a mistake in the setup | 4.9 s | `durability`, through a defect of the injector |
| Operator's path, 10 machines | 9712, 1,000, 420 s | `aaa66e1` | | 5.1 s | None |
| Operator's path, `outage` | 9122, 100, 210 s | `aaa66e1` | Load 67 | 3.3 s | None |
| `scenario run`, as for finding 4 | 9003, 150, 240 s | `b7952e7` | Load 38, error 169 ms | 4.8 s | None |
| `scenario run` | 9411, 4,000, 150 s | `cf9a649` | Load 26, error 1.9 ms | 4.0 s | None |
| Operator's path | 9412, 4,000, 120 s | `cf9a649` | Load 1,357, from the preceding run | 4.6 s | None |
| Operator's path, `outage` | 9123, 100, 180 s | `cf9a649` | Load 38 | 3.0 s | None |
| Operator's path, 10 machines | 9713, 1,000, 450 s | `cf9a649` | | 5.6 s | One false alarm of `metered_energy` |
| `scenario run` | 9413, 4,000, 150 s | `e15cdc7` | Load 20, error 3.2 ms | 3.9 s | None; the project's `metered_energy` once |
| Operator's path, `balance` | 9124, 400, 150 s | `e15cdc7` | Load 1,048, from the preceding run | | None |
| Operator's path, 10 machines | 9714, 1,000, 450 s | `e15cdc7` | | 4.6 s | None |
| Operator's path | 9414, 4,000, 120 s | `8acbcdb` | Load 31 before the fleet started | 4.8 s | None |
| Operator's path, 10 machines | 9715, 1,000, 450 s | `8acbcdb` | | 5.9 s | None |

The 10 machines had 3 cores each, and otherwise the first round's setup. Each one logged a heartbeat every 0.1 s
and probed the others every 0.05 s, so the checks use the times at which a fault took effect. After a power loss,
every ledger was copied before its site restarted. `durability` then requires each record that was seen as saved
anywhere to be on both ends' disks with both signatures: over 183,000 cases in each of seeds 9713 to 9715.
These were the machine faults of 9713, and of 9714 and 9715 within 1 s. Seeds 9711 and 9712 had the same kinds, with two
losses of all machines.

| Seconds | Fault, besides kills, pauses, wipes and rollbacks of processes |
|---|---|
| From 20 and 22 | The wall clocks of two machines step by +200 and -47 s |
| 32.7 to 40.4, 393.8 to 402.2 | One machine loses power |
| 61.7 to 87.8 | A partition of five machines from five. It took effect within 0.13 s |
| 95.0 to 135.4 | One machine's disk is full |
| 151.7 to 161, 274.7 to 340, 365.7 to 374 | All ten lose power, 1.7, 4.7 and 5.7 s after an interval's end |
| 184.7 to 211.8 | Three machines receive from the other seven, and cannot send to them |
| 237.6 to 251.7 | One machine is paused |

The false alarm is that of seed 23026 again: a site moved 69 Wh between two samples of 18 and 0 kW, and booked
14 Wh of it before the boundary. The later boundaries agree. In seed 9413 the project's rule failed similarly: 3 Wh of
a pulse of 0.25 s, which ended 0.9 s before a boundary, were booked after it.

Simulated seeds have 60 sites and 240 s unless stated. The numbers in brackets are findings.

| Commit | Profile and seeds | Seeds with a broken check |
|---|---|---|
| `7992699` | `all-faults` 40000 to 40149 | None |
| | `disk-faults` 41000 to 41079 | 41039 (10) |
| | `outage` 42000 to 42079 | 13 (11) |
| | `device-faults` 43000 to 43079 | 43052 (12); 43023 and 43038 through a defect of the check |
| `aaa66e1` | `disk-faults` 44000 to 44079 | 44043 (3) |
| | `all-faults` 45000 to 45079, 80 sites | None |
| | `device-faults` 46000 to 46059 | 46016, 46022 (12) |
| | `balance` 47000 to 47011, 100 sites, 1,020 s, half with a partition | None |
| `b7952e7` | `disk-faults` 48000 to 48139, 50000 to 50139 | 48073, 50127 (13); 48128 (14); 48104, 48132 (3); 50118 (5) |
| | `outage` 49000 to 49039 | 3 (11) |
| `197998f` | `all-faults` 51000 to 51069; 54000 to 54059, 12 sites | None |
| | `device-faults` 52000 to 52049 | 52008, 52019 (12) |
| | `restores` 53000 to 53149; 54100 to 54199, 20 sites | 54101 (12), 54132 (5) |
| `e42f7ed` | `outage` 55000 to 55079 | 8 (11) |
| `cf9a649` | `all-faults` 60000 to 60099 | None |
| | `disk-faults` 61000 to 61099 | 61015 (14), 61071 (3) |
| | `outage` 62000 to 62049 | 8 (11) |
| | `device-faults` 63000 to 63049 | 63004 (15) |
| | `restores` 64000 to 64049; `balance` 65000 to 65009, 100 sites, 1,020 s | None |
| `e15cdc7` | The same 360 seeds | 60059 (3); 7 of `outage` (11) |
| | 40 new seeds each from 70000, 71000, 72000, 73000 and 74000, of the five fault profiles in that order | 71001 (3); 4 of `outage` (11) |
| `8acbcdb` | The same 560 seeds | The same 13 |

Of the 560 seeds on either commit, the project's own rules fail in 13 others: `fair_share` in 11, first at interval 0 or 1
and by up to 671 Wh there, and `metered_energy` in 2, by 6 and 11 Wh at one boundary. Their final totals pass here.

### Runs of the third round

Epochs, ramps, battery health, metering, fair shares, clearing and the exposure had changed since `d59022d`, whose
product is that of `8acbcdb`.

| Path | Seed, sites, length | Commit | Conditions | Recovery | Broken checks |
|---|---|---|---|---|---|
| Operator's path | 9131, 100, 240 s | `4dd4973` | Load 3,848, from 4,000 processes of another job | 31.4 s | `power_tolerance`, `idle_islands`, `status`, `command_holder` (finding 16); `save_time` in 36 of 4,560 cases, not diagnosed |
| The same scenario again | 9131, 100, 240 s | `4dd4973` | Load 177 | 5.7 s | None |
| Operator's path, 40 machines | 9721, 4,000, 360 of 450 s | `3a2fefd` | Ended by finding 17. Two mistakes in the setup | | `power_tolerance` and `status` through those mistakes; `metered_energy` (19) |
| The same scenario again | 9721, 4,000 | `3a2fefd` | Stopped after 234 s, when those mistakes were found | | Not checked |
| The same scenario again | 9721, 4,000, 450 s | `3a2fefd` | | 4.9 s | `power_tolerance` (18), `metered_energy` (19) |
| Operator's path, 40 machines, `balance` | 9722, 4,000, 180 s | `3a2fefd` | | | None |

The mistakes were a certificate that named only g0's address, so that the operator reached no gateway while g0 was
down, and unsynchronized clocks, by which a battery's response preceded its setpoint by 20 ms. The last two runs set
every clock from the operator's, which corrected up to 70 ms.

Each of the 40 virtual machines had 3 cores and 100 sites, with an MTU of 1,500, 40 ms round trips, 10 ms of jitter and
2% loss. Their median CPU load was 48% in the first run. Three ran a gateway with TLS. The operator had another machine,
and the batteries four more; those five were never cut off, and their traffic had no added delay or loss. The traces of
the battery simulators were summed. Process faults were left out for the nodes of a machine that could not apply them on time.

| Seconds | Fault of the complete run of 9721, besides kills, pauses, wipes and rollbacks of up to 1,002 processes |
|---|---|
| From 20 and 22 | The wall clocks of two machines step by +200 and -47 s |
| 32.0 to 44, 394.3 to 404 | Four machines lose power |
| 61.9 to 88.1 | A partition of 20 machines from 20. It took effect within 0.3 s |
| 95.0 to 135.0 | One machine's disk is full |
| 152.0 to 164, 274.9 to 340, 365.9 to 378 | All 40 lose power, 2.0, 4.9 and 5.9 s after an interval's end |
| 184.9 to 212.1 | 16 machines receive from the other 24, and cannot send to them |
| 237.4 to 251.4 | Four machines are paused |

In that run `durability` had 742,207 cases, `save_time` 351,900 and `incomplete_marker` 65,668, and all 4,000 final
shares passed. In 9722 the fleet entered the band after 35 s, where water-filling needs 31 s, and stayed in it. Its
14 response times had a median of 0.33 s and a maximum of 0.38 s.

| Commit | Simulated seeds | Seeds with a broken check | Seeds with a broken rule of the project |
|---|---|---|---|
| `4dd4973` | 201 of the 560, with all 90 of `outage` | 61071, 71001 (3) | None |
| `70fa0d6` | 218 of the 560, none of `outage` | None | None |
| `d59022d` | The 560 of the second round | 60059, 71001 (3); 10 of `outage` (11) | `fair_share` in 11, `metered_energy` in 2 |
| `3a2fefd` | The same | 61071, 71001 (3); 61057 (3 and 14) | 61057; `metered_energy` in 61090, by 13 Wh where 9 are allowed |
| `3a2fefd` | Ten earlier failures | 21136, 21145, 44043, 48104, 48132 (3); 52019 (12); 48128 (14). 42012, 42025 and 54132 pass | 21145, 48128 |

These counts use the corrected `exposure`. The uncorrected one also fails in 72031 on `d59022d`, and in 72009 and
72031 on `4dd4973` and `3a2fefd`. The earlier rounds' counts of finding 11 can include such false alarms.

### Runs of the fourth round

Since `3a2fefd`, flows are never revoked, gateways store the checkpoints that they hold, a checkpoint holds several
interval ends, and an island whose epochs do not finish stops sooner. No check changed. `e4d77be` differs from `a477e04` in the links' cipher
code and a version byte in two files. The project's campaign gives the same results on both for seeds 0 to 9999.

| Path | Seed, sites, length | Commit | Recovery | Response, median and maximum | Broken checks |
|---|---|---|---|---|---|
| Operator's path, 40 machines | 9721, 4,000, 450 s | `14c0968` | 7.0 s | 0.34 and 0.36 s, n = 4 | None |
| The same scenario again | 9721, 4,000, 450 s | `a477e04` | 5.0 s | 0.33 and 0.34 s, n = 4 | None |
| Operator's path, 40 machines, `balance` | 9722, 4,000, 180 s | `a477e04` | | 0.32 and 0.35 s, n = 14 | None |
| Operator's path, 40 machines | 9721, 4,000, 450 s | `e4d77be` | 4.3 s | 0.33 and 0.34 s, n = 4 | None |

The machines, the network and the process faults were those of the third round. The scripts that distribute the run were
written again, and each of the four battery simulators had 1,000 batteries, so 247 per port, as finding 17 requires.
In the later two runs of 9721 every machine fault began and ended within 0.5 s of the third round's. In the first, a mistake in the schedule
delayed those from the second partition on by 2 to 8 s, so the last power loss of all machines came 11.5 s after an interval's end.

The longest recovery of each run begins at 209.0 s and spans several faults. During the one-way partition, a wipe of g1
and then a rollback of g0 each remove the gateway majority, which returns when the partition ends: at 214.7 s in the first run, and at 212.2 s in the others.

| Run of 9721 | `durability` cases | `metered_energy` cases | Largest error from 353 to 358 s, where 297 kW are allowed |
|---|---|---|---|
| `3a2fefd` | 742,207 | 35,404, with 2 failures | 324 kW |
| `14c0968` | 823,304 | 35,415 | 155 kW |
| `a477e04` | 804,484 | 35,404 | 85 kW |
| `e4d77be` | 673,684 | 35,404 | 75 kW |

In 9722 the fleet entered the band after 37 s, against 35 s in the third round, and stayed in it.

Each set of 560 new seeds has 10 of `balance` (100 sites, 1,020 s), 140 each of `all-faults` and `disk-faults`, and 90 each of
`outage`, `device-faults` and `restores`. The profiles begin at multiples of 1,000 in that order.

| Commit | Simulated seeds | Seeds with a broken check | Seeds with a broken rule of the project |
|---|---|---|---|
| `14c0968` | 560 from 90000 | 92041 (3), by 8.3 s | `fair_share` in 92002 and 92123, by 2 and 3 Wh at interval 0 where 2 are allowed |
| `a477e04` | 560 from 100000 | 102021 (3), by 6.8 s | None |
| `e4d77be` | 560 from 110000 | 114040 (12), by 20 Wh | None |
| Each of these | Nine earlier failures | 71001 (3) by 6.7 s, 48104 (3) by 0.5 s. 44043, 48128, 48132, 52019, 61057 and 61071 pass | `metered_energy` in 61090, by 12 Wh where 9 are allowed |

### Findings

| | Finding | Reproduction | State |
|---|---|---|---|
| 1 | P4: with a link's two holders down, wiping both ends lost records that had been saved 36 and 66 s earlier. The link then signed those intervals again with 0 Wh | Seed 20055, 60 sites, with only `20,kill,166 28,100` and `100,wipe,0 165,2` | Fixed by `0bab0ba`; passes on `243aedf` |
| 2 | P1: the taper before empty or full holds back more than 1.8 points. A saturated fleet was over 1% short for up to 17 s | Seed 22047, 60 sites | Fixed by `8478c18` for batteries of up to 1.08C; 22047 and 23138 pass |
| 3 | P3: after both ends restart near a boundary, a save is up to 10.5 s past the 30 s | Seeds 21136 and 21145, 80 sites; 23179; `disk-faults` 44043 and 71001 | **Open**: up to 8.3 s in the fourth round, in 2 of 1,680 new seeds, each after a wipe of both ends. 71001 and 48104 still fail. The links wait while half of their witnesses are absent or wiped. 21075 and 21198 pass |
| 4 | P1: on an overloaded machine four sites stopped without an injected fault, and the fleet was 1.3 MW off for 5.9 s | Not reproducible at will | Not seen again, but the repeat had less than a third of the timing error |
| 5 | P3: after two neighbors are wiped together, a site states zero for past intervals and books their energy later | Seed 22034, 60 sites; 21147, 80 sites | Fixed by `bc999b9` for those seeds. `restores` 54132, 20 sites, booked 101 Wh in the wrong interval because no reachable neighbor had the newest statement. It passes on `3a2fefd` |
| 6 | P4: within 0.35 s of a start from an old disk, the statement claimed to be complete without 6 or 7 saved records | 2 of 39,660 complete statements on 10 machines | Fixed by `8b73d2e`: none of 232,779 in five such runs |
| 7 | The project's `no_circulation` failed two runs without circulation | Seeds 30000 and 30022 | Rule replaced |
| 8 | `fleet up` prints `http://` for a gateway with TLS | | Fixed by `0367698` |
| 9 | P3: after a fleet-wide outage, one site that stays down keeps 308 of 2,688 due copies unsaved | Seed 20055, 60 sites, with only a kill of all sites from 40 to 105 s, and of site 165 from 40 s on | Fixed by `d02856a` |
| 10 | P4: records that were up to 130 s old were signed again with 0 Wh after both ends were wiped, although a holder with copies was only down for 3 s more. Wiped witnesses had counted as present | `disk-faults` 41039 | Fixed by `2d410d6` |
| 11 | P3: after a fleet-wide outage with a site that never returns, the others carry a net of up to 53 kWh for good, which can be ten times the bound on that site's debt. It is discrepancy that no correction separates from the site's position | `outage` 42025, 62034 | Fixed by `dce8822` as far as these seeds show: none of 90 fails on `3a2fefd`, against 10 on `d59022d`. The check keeps the three parts as its bound |
| 12 | P4: the first energy of a register at zero was booked in the wrong interval, or as an estimate that was 18 Wh too large | `device-faults` 43052, 46022 | Fixed by `bd71a46`. In 52019, a site was 98 Wh off for good after a reset 9 s before it first charged; that seed passes from `14c0968` on. **Open**: in 114040 on `e4d77be`, a site's first 20 Wh after a reset, a pulse of 0.4 s that ends 4 s before a boundary, are booked in the next interval. Its later totals are right |
| 13 | P3 and P4: after a rollback of one end to a copy whose last record was pending, that record stayed pending and the link never settled again | `disk-faults` 48073, 50127 | Fixed by `9050199` |
| 14 | P4: one end saves a record and is wiped 0.4 s later. The other has it only as pending, so it makes no third copy. When it is wiped 43 s later, the link signs that interval again with 0 Wh | `disk-faults` 61015; 48128, which also loses a holder | Fixed by `e15cdc7` for 61015. With three lost disks it remained in 48128 and 61057, which pass since `6a987f0`. `permanence` failed in no seed of the fourth round |
| 15 | P3: a partition leaves 2 of 60 sites with the command at 51 MW, and their shares end 6 kWh off each. A regression of `e42f7ed`, which was to reduce finding 11 | `device-faults` 63004 | Fixed by `3872bf1` |
| 16 | P1: on an overloaded host the supervisor of `fleet up` stalled for up to 28 s, so two gateways restarted 40 s late. Each stall followed its write of the process table, which called `fsync` twice; that cause is inferred, not traced | Seed 9131, 100 sites, beside 4,000 other processes | `78bac90` removes the calls. That load has not been repeated |
| 17 | The battery simulator keeps half-open connections, and accepts 988 per port. With 247 sites per port, it closed new connections after the third power loss of all their machines | Seed 9721 on 40 machines | Fixed by `76f58cf`: each of the fourth round's runs of 9721 had 247 sites per port and three such power losses |
| 18 | P1: 13 s after a setpoint of 18 MW, and 16 s after every machine restarted, the power was out of tolerance for three samples of 10 ms, by 1.1 times the floor of 297 kW. Balancing was moving 14.5 MW per second each way, and the sum dipped at every epoch. Three more excursions, of up to 1.8 tolerances and 40 ms, fell within the 10 s after that setpoint. The likely cause is a skew of a few milliseconds between the sites' writes, which here also crossed a network | Seed 9721 on 40 machines, at 356.3 s. The first run had no such excursion | Reduced by `12c03cf`, and not seen in the fourth round's three runs. The skew remains, so a larger one could still exceed the tolerance |
| 19 | P4: two sites whose disk filled 5 s after an interval's end, and that were killed 26 s later, were 5.9 and 2.6 kWh off at that boundary. The first stated 0 Wh and booked the energy in the next interval, probably because the interval's end was only in memory. The later boundaries agree | Seed 9721 on 40 machines, sites 7833 and 11735 | Fixed by `66e31ef`: the same faults pass in the fourth round's three runs |

Two observations break no promise. When the first setpoint of a fleet was zero, the start of balancing moved
the power by 30 tolerances 3 s later, so that setpoint's response time was 3.8 s. And when both disks of a link
are lost within one interval of a save, the link can sign that interval again with 0 Wh: the project's
`saved_records_never_change` fails in 15 of the 200 seeds on `243aedf`, all of which `permanence` excuses.
Its `fair_share` fails in 4 of them, whose final totals pass here.

### Corrections to the independent checks

Each followed a failure, so each is listed.

| Change | Reason |
|---|---|
| `permanence` excuses a record if both disks are lost within one interval of its save | P4 says so. Finding 1 still failed |
| `metered_energy` allows 1.5 s of the rating, not of the sampled power, if a setpoint is within 1.5 s of the boundary | The samples cannot show that power (seed 20166) |
| `metered_energy` skips a boundary for a site that has not been connected since its restart | It may have no fleet time. Four sites on 10 machines booked up to 522 Wh one interval early, and were right at the next boundary |
| `fair_share` gives sites that stay 5 s per membership change, scaled by the capacity that changes | The promise states no precision, and the documentation allows 5 s. Seed 20170 was off by about 1 s of power |
| `save_time` infers a save from the next one on that chain | A kill hid the event from the simulator's trace (seed 21198) |
| The injector keeps a process dead if it is killed during a pause | The supervisor had restarted such sites, which `idle_islands` then reported on 10 machines |
| The allowance for a meter reset takes a stopped site's peak power from before the stop | It had used the 8 s before the reset, in which that power is zero (seeds 43023 and 43038). This was before the allowance was first committed |
| The injector synchronizes the files of a rollback | A later power loss dropped them, which was an unlisted wipe. All 105 violations of `durability` in seed 9711 were on those 11 sites |
| `exposure` dates a permanent stop from the start of the site's uninterrupted downtime | It took the time of the permanent kill even if the site was already down, and so counted intervals as settled that the site had no time to settle. In 72031 the others carried -12,052 Wh, and the battery models give the absent sites a position of 11,800 Wh. The bound grows in such seeds, and the ban on further flows begins earlier. The third [review](checker-reviews.md) accepts it |

### Not checked

- The estimators of P5, and the contents of datagrams.
- Consensus mass, and drift over 86,400 rounds, which only the simulator can see.
- Balance on real processes from a wide start. With the current balancing law, circulation
  was checked only in the simulator. The independent central dispatcher is a water-filling simulation, so its deadline can be later
  than the promised one.
- The fair share of single intervals. Only each site's final total is checked.
- In the third and fourth rounds, `scenario run`, and on real processes a site that never returns. No commit after `e4d77be` was run.
- Retiring a site that never returns, a change of key, and other manifest changes under faults.
- Inverter and charge sensor faults, IEC 104 and the dashboard.
- Meter faults and wipes of large groups on real processes. They ran only in the simulator.
- Wipes that leave no copy: the groups spare one neighbor of each site, and one end or holder of each link.
- A real reboot. The machines' power loss dropped unsynchronized writes and kept the boot clock, so the vote
  on fleet time ran only in the simulator.
- Save times on the operator's path, except for the watched ledgers. The others only have to be saved by
  the end.
