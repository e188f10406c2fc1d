# The regression scripts on release 0.4.0

Model testers wrote 187 cases that show the bugs of 0.2.0 and 0.3.0 on real processes. A case passes, shows its bug, or cannot reach its trigger, which is no pass.
All ran on a release build of `25d023aa`, 14 to 29 at a time on 4 cores, of which the host took 30 to 48%. The dishonest site was a debug build of that commit.

| Run | Cases | Pass | Show a bug | No trigger |
|---|---|---|---|---|
| `25d023aa` | 187 | 178 | 4 | 5 |
| The 14 cases that depend on a race or on random keys, four more times | 56 | 56 | 0 | 0 |
| Control: 0.2.0, without FIELD, NET and TRUST-7, 9 and 10 | 173 | 2 | 171 | 0 |
| Control: the FIELD and NET cases on 0.3.0. NET-2 reached its trigger in 2 of 3 runs | 11 | 0 | 11 | 0 |

In that pass, only POWER-14 showed a bug where its first run on 0.3.0 did not, and it fails there too when repeated.
Two cases pass on 0.2.0, so their passes prove little: VIEW-8 ran with today's alert rules, and `METER-4 --counting-down` was not traced.

## Cases that did not pass

An adapted script has the original's scenario and verdict, and differs only as stated. It is not in the repository; the named tests are.

| Case | Now | 0.3.0 | Cause | Fix or replacement |
|---|---|---|---|---|
| LOG-20 | Bug | Bug | After a gateway's reboot, settlement needs all gateways | A known issue: `known_b1_reboot_needs_all_gateways.py` |
| POWER-7 | Bug: peaks of 145, 100 and 100% of the command | Bug: 194, 216 and 231% | Charging sites crash | A known issue: `known_d8_crash_over_delivery.py` |
| POWER-14 | Bug in 4 of 5 runs beside other fleets, and in 0 of 4 on cores with little else | 2 of 5, and 0 of 4 | Not traced, but it needs a busy host. The limit is 0.3 s outside the tolerance. Busy: 0.25 to 0.55 s, and 0.05 to 0.45 s on 0.3.0. Otherwise: at most 0.03 s, and none on 0.3.0 | Open. These few runs neither show nor exclude a small regression |
| FIELD-4, `market_price_files_refused` | Bug: 2 of 4 layouts are refused | Bug: 4 of 4 | [By design](bugs/market-exports-refused.md): with renamed columns, `03/02/2028` needs `--date-order`, and the script can pass only one order for all layouts | Adapted to pass each publisher's order, it passes. `date_order_comes_from_the_option_or_another_row_and_is_never_guessed`, `unchanged_exports_of_markets_need_no_option` |
| LOG-3 | No trigger | Pass | The price is in a state file, not in a row of `pool.sqlite` | `truncated_segments_and_a_flipped_price_are_repaired_and_reach_no_other_gateway`, which now makes the damaged gateway lead |
| LOG-12, `--case read` | No trigger | Pass | The archive holds segments, not SQLite files | Adapted to truncate every segment, it passes. The test of LOG-3, and `gateway_repairs_the_segment_that_a_close_asks_for` |
| LOG-12 | No trigger | Pass | The same | Adapted likewise, it passes. New: `emptied_gateway_recovers_while_either_peer_has_undetected_truncated_segments` |
| BILL-16, `verify_accepts_wrong_weight` | No trigger | Pass | The weight was not just before the signatures, probably because of a Merkle path. On `cff2b319` it was, and the script passed twice | Adapted to search for the weight, it passes. `site_that_edits_the_weight_in_its_batch_certificate_is_named`, `close_names_a_member_that_has_used_a_wrong_weight` |
| NET-3 | No trigger | Bug | It finds entry sites by a gateway's address in their manifests. Every manifest has that now, for the [inlets](inlets.md) | Adapted to require the address twice, it passes. `datagrams_that_wait_for_dead_hosts_do_not_block_a_live_peer` |

## A second pass

A debug build of `cff2b319`, 25 commits later, ran the adapted scripts and every case but the one of 15 minutes. Two more cases showed a bug, and were repeated.

| Case | `cff2b319` | `25d023aa` | 0.3.0 | Finding |
|---|---|---|---|---|
| NET-1 | Bug in 2 of 7 runs | 1 of 6 | Bug, in its one run | Open, and not traced. With a site at 64 kbit/s, all sites are in service for 85 to 100% of the second minute, against a limit of 90%. The collapse of 0.3.0 does not recur |
| METER-12 | Bug in 1 of 8 | 0 of 7 | 0 of 6 | Not traced. Power was once 1.02% short, against a limit of 1%, beside 13 other fleets. The repetitions had less load, and stayed within 0.32%. The original bug gave 0 W |

## Passes that checked nothing

The scripts' last lines gave these away. The other scripts were not all read.

| Case | Why | Replacement |
|---|---|---|
| LOG-18 | The archive fills later now, and can be empty when the script hashes it | Adapted to wait for two segments, it passes. `emptied_gateway_votes_with_the_newest_segment_and_fetches_the_others_later` compares their names and bytes |
| `VIEW-5 --variant interrupted` | None of its setpoints reaches the batteries, on 0.3.0 either, so none can be missing from the log | New: `stop_is_logged_although_its_client_disconnects_before_the_answer` |

## The new tests

Each was seen to fail with a defect put in on purpose.

| Test of | Defect | Failure |
|---|---|---|
| LOG-3 | No page's checksum is compared | Headers have the price 0.647744 instead of 0.123456, as in the original bug |
| LOG-12 | A request fails once one peer lacks the part | The emptied gateway does not recover in time |
| VIEW-5 | The command runs on the connection's task | The stop is never logged |

The script of LOG-3 restarts leaders until the damaged gateway wins. The test needs no luck: the other running gateway lacks committed entries. That raised
its time from 48 s to about 80 s. The test of VIEW-5 first sent a setpoint, and failed with a delay of 2 s after the other gateways' pause, because a gateway
without a majority shows none. With a stop, it passes with delays of 0 to 12 s.

## Repeat on the final code

Another model ran 6 adapted cases and all of the 187 but `VIEW-4 cluster/sustainable_power.py` on a release build of `8554f979`, 42 at a time on 12 cores, beside [the outside check](outside-check-0.4.0.md#repeat-on-the-final-code).
That entry's finding 1 had been fixed by then. The dishonest site was still the build of `25d023aa`, and TRUST-9 and 10 pass with it.

**Of 192 cases, 183 pass, 4 show a bug and 5 reach no trigger.** POWER-14, NET-1 and METER-12 pass in this one run.

| Case | Result | Cause |
|---|---|---|
| TRUST-12 | Bug, unlike in the first run: an error of 3.8 points, against at least 5. One automatic repetition gave 7.9 | Probably the draw: the script samples six sites, and [about one run in ten falls below 5](bugs/level-from-both-directions.md). The rounding of status has not changed since `25d023aa` |
| LOG-20 | Bug, as before | A known issue |
| POWER-7 | Bug, as before: peaks of 127, 100 and 100% | A known issue |
| FIELD-4 | Bug, as before | By design. The adapted script passes |
| LOG-3, both of LOG-12, BILL-16, NET-3 | No trigger, as before | As above. The adapted scripts pass, and LOG-3 has none |
