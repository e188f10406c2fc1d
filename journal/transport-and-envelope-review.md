# Review of settlement's transport and of wire version 4

A model that wrote none of the code reviewed `840e70e2` to `d74ff293`, `5de9e5a1`, `a4f3ce3e` and `caccfed2`, on a build of `3f1c1c8b`.
No person has reviewed them. No run lost or changed a saved record.

## Findings

| Finding | Cause | In 0.3.0 |
|---|---|---|
| From 12 to 45 s after each interval's end, the status of a healthy fleet counted 1 to 4 of 16 sites as saved | The census counted after 10 s, and sites now save after 9 to 15 s | No |
| A follower whose disk had been full stayed `recovering`. Without the other follower nothing was saved, while the leader reported `running` | Its pool restarted within the link's session, and only an unreliable probe reset the leader's flow control. It stopped probing once the other follower had answered | Yes |
| `neighbor_counterparties` failed in 4 of 58 scenarios with intervals of 60 s | The rule ignored faults later than 10 s after an interval's end, and sites now file until 14 s | No |
| No random campaign ran the clearing times of the default interval | The campaigns' intervals had at most 30 s | No |

The first and the third are constants outside the settlement crate that assumed the old times. Tests with intervals of up to 30 s cannot show them.
The author fixed all four. With the fixes, the reproductions of the first three pass. The second has a test of the link only,
so no test fails if the pool's thread stops asking for the new sessions.

## What was tried

Each fleet below had real processes in its own network namespace, and ran once. Its saved records were compared after each fault. At the end `ledger verify` passed,
and all gateways had equal rows in the tables that follow from the log.

| Fleet | Faults | Result |
|---|---|---|
| 10 sites, intervals of 60 s | 12 faults during the filing, half of them with 10% loss: a killed, paused, cut-off or emptied leader, the first three for a follower, two or all gateways, and a site | Saved after 13 to 17 s |
| 48 sites | 12 kills of one or all gateways after a pause or a replay, 5 of them with records in the row journal | Passed |
| 40 sites | A disk that becomes full at 5 points of a replay | `failed`, then `running` |
| 8 sites | IPv6 and dual-stack sockets, new keys and ports, an added gateway, a port forward, changing NAT mappings, and a gateway that only connects outward | Passed. A second process on the port exits with an error |
| 8 sites | A restart, an empty disk and a new key while sites relay the bulk links | Passed |
| 30 sites | Sites that catch up after all gateways were rekeyed, and after a log rebuild | All have the same headers |
| 8 sites of 0.3.0, killed during a filing | The upgrade, then an old disk and a backup of 0.3.0, empty disks and a log rebuild | Equal records, prices and close |

- Of the 58 scripts for earlier bugs of the log and the bill, 57 pass. The other is the known wait for all gateways after a reboot.
- 189 simulated scenarios had 12 or 24 sites, intervals of 60 s, and faults in the first 22 s after an interval's end. In the 131 with empty and old disks,
  `neighbor_counterparties` was ignored. No other rule of P3 or P4 failed. A `scenario run` of 40 sites with a gateway killed in each filing saved within 15.8 s.
- On the load rig, 4,000 sites on mobile links saved within 18.7 s. With 3,000 sites, 10% loss and round trips of 150 ms, the first interval took
  25 and 33.5 s in two runs on shared cores, and the second 20 s, also without the leader. The slower of them matched 68% of the links.

Not tested: a power loss with buffered rows, the journal's limit of 256 MiB, more than 48 real sites, other kernels, and the activation of a level,
whose code was only read.

## Changed tests

| Test | Verdict |
|---|---|
| `diffuse_recovers_in_time_from_two_faults_within_four_seconds` | Less strict by one phase, which is an expected failure now. Accepted: 0.3.0 fails it in 13 of 18 seeds, and this build in 14 |
| `setpoints_that_supersede_a_long_ramp...`, seed 710063 | Less strict by one scenario, which is an expected failure now. Its failure rate in 0.3.0 was not measured again |
| The same test's tolerance | Wider for small commands. Accepted: it is that of P1 |
| The rule `neighbor_counterparties` | Less strict for long intervals: a fault up to 17 s after the end disturbs a clearing, instead of 10 s. Accepted: sites file until 14 s |
| `test_rolling_upgrade.py`, new | Read, not run. It checks the batteries' power and that no interval is missing, but no save time |
| `test_upgrade_from_0_3_0.py`, new | Passes. It is skipped without `NEXBRIDGE_0_3_0_BINARY`, which CI does not set, so CI checks only the stored fleet |
| Flipped bits in `pool.sqlite` | As strict: an error at the start is a detection too |
| Tunnels, streams and the load test | As strict. Most other tests of the pool pass the gateways' messages without a bulk link |
| The API names no charge level | As strict: only keys that end in `protocol_level` are exempt |
| Events of a pause | The removed event was wrong, and another test checks the expiry |
| The end of an unmet command | As strict, together with the test of the whole message |
| A repeated local time in a price file | Stricter: a refusal replaces a guess |
| Damage to the history | **Less strict for a single gateway**, because the product changed. A damaged page now costs its hour, and only a peer restores the rows behind a damaged root page or schema, which 0.3.0 recovered itself. For a single gateway, the manual names SQLite's `.recover`. With peers it is stricter |
| The fleet model's parameters | Stricter: the real site count replaces 1 |
| Noise of the few sites with energy | Fixed; the test moved to the sites' code |
| `site_restart_forgets_watchdog.py` | Fixed: the deleted script passes, and a test of the view has its case |
| Revert timers, and `ExecStopPost` | They follow the new rules. A late timer still fails commissioning, and `long_watchdog_after_crash` covers the write of 0 W |
| `noise_at_the_rating_causes_no_bias_and_no_derate` | Less strict: it omits commissioning's error. The manual lists that bias of up to 0.2% as a limit, and no test bounds it |
