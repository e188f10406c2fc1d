# Changes that were held back from 0.2.0

These commits are in the history, but not in the product. Together, at `f39ba4d`, they failed six tests. The first five
below pass at `e2fe3e9`, on which the whole suite was not run.

| Failing test | Cause |
|---|---|
| Both tests in `side_channels.rs` | Datagram times depend on charge levels. `2d2354b` is suspected |
| `merged_shards_give_the_report_and_its_exit_code` | The control's error rose from under 3 to 3.4 points |
| `fleet_time_survives_a_restart_and_a_reboot_of_every_node_under_wrong_clocks` | Unknown |
| `saved_records_survive_the_wipe_of_a_third_that_is_cut_off_during_a_clearing` | One swing of 1.1% on a loaded host |
| `peers_reject_a_scenario_with_faults` | Outdated by `4b51740` |

| Commits | Change | Result |
|---|---|---|
| `1b9d645`, `0ee2396`, `e2fe3e9`, `6ed5dc1` | Parallel receipt checks; a restarted gateway resumes with any majority | 10,000 sites on 13 machines kept P1 to P4. 100,000 on 125 broke P1 to P3, because receipts saturate a gateway's network thread |
| `a12c15d`, `658d409` | Earlier takeovers; no counterflow above 300 ms | Simulated kill 1.85 to 1.33 s, partition 2.13 to 1.58 s. Gives up P2 on those slow links |
| `42bd632`, `86df4b4`, `60a185b` | Fewer link resets; status before the lease | 18 of 19 epochs finish at 5% loss in bursts |
| `4aa90dc`, `1a12bc0` | Audits trace withheld sums | Tolerance within 45 s. One honest site was suspended in about 19,500 seeds |
| `9259337`, `28b4d5b` | Less redundant traffic; a more exact mean | 3.3 to 2.36 kB/s on real processes |
| `2d2354b`, `f39ba4d` | The meter's estimate is apart from its registers | 16 `metered_energy` failures became 3, partly by a checker change |
| `880d165`, `53bcf5b` | Ramp-limited sites offer what they can reach | P1 misses in large reversals: 4 to 0 of 84. `0e48b47` breaks a test |
| `f1467c7` | A lag model and a second overdrive pulse | No established gain, and suspected of overshoots of 22% in small fleets |
| `21f814d` | A pulse starts when its write is sent | Mean response 258 to 237 ms, one run each |
| `aedb939` | No address randomization in dense runs | CPU 0.149 to 0.131%, one run each |
| `8693ac6` | No permanent control thread | 10,000 sites still exceeded the limit of process ids |
| `4b51740` | Faults for the central dispatcher | Recovery within 2.8 s after a 10% kill, and 3.8 s after its broker restarts |

`34a72f2` records the response time experiments. The most promising was a retransmission margin of 80 instead of 20 ms:
12% fewer datagrams, and a longest response of 0.26 instead of 0.34 s, in one run each.
