# Reviews of changed checkers and fault tests

A failing fault test or checker may be replaced only by one as strict, and someone who did not write
the change checks it. These reviews are a model's; no person has reviewed the changes. They cover every
such change from the tag `baseline` to `6bf76cb`, a [second review](#second-review) those after `5d3c618`, a
[third](#third-review) those after `d59022d`, a [fourth](#fourth-review) those after `b430bfd`, a
[fifth](#fifth-review) those after release 0.1.0, and a [sixth](#sixth-review) those that were held back from 0.2.0 or came later.
They ask two questions of each: did the old rule demand
something that is not promised or not possible, and does the new one still catch every real violation?

## Tightened

| Commit | What it allows | Finding | Change |
|---|---|---|---|
| `cf61dc5`, `carried_balance` | Groups of sites that only gateways join may carry their net balances | Such groups have no link on which to pay each other, so the old rule was impossible for opposite balances. But the allowance also covered balances of the same sign. Those are the fleet's discrepancy, which stays uncorrected only because clearing does not pass through gateways. **It hid a limit of the product.** | Only credits and debits that cancel are excused. Six of its seven seeds fail again: 1583, 2647, 4429, 5060, 7235 and 8999, with 0.13 to 2.5% of the moved energy against 0.1% |
| `2ff04a7`, `setpoint_expiry` | A replayed setpoint may outlast its lifetime by the accepting gateway's clock lag | A gateway with no record of a setpoint has only its clock, so the reason holds. But any acknowledgement earned the allowance, including that of a gateway that already held the setpoint. With a skew of a day, that disabled the rule for the setpoint | The gateway must have no record of the setpoint. Seeds 6937, 6975 and 7225 still pass |
| `b41f0eb`, `power_tolerance` | The 10 s also start when a derate first binds | No controller can observe an unreported derate earlier, and later contacts restart nothing. But a direction with a rating of 0 counted as binding too | A limit that the derate does not lower has no onset. Seed 95 still passes |

## Accepted

| Commit | Change | Reason |
|---|---|---|
| `a32bade` | The simulated operator renews a setpoint that no running process has | The real client renews every 3 s in any case. A failed flood is still caught, because one holder suppresses the renewal. The API's page now says that a setpoint is not durable |
| `9f4fd21` | Status may differ by the rounding of the power registers | A site cannot report finer than its 16-bit register. The rounding replaces the tolerance only where it is larger, and does not apply to the dispatched power |
| `eac2f34` | The reachable count is bounded by the union over the figure's age | An epoch counts sites at different times. The exact bound in a stable mesh is unchanged |
| `cf61dc5`, `fair_share` | 3 s of a leaving site's own power, until a clearing with every site | No live site knows that energy, and P3 puts corrections into later records. A test shows that the allowance ends. Where some site is always absent it never ends, so such a run checks the shares less tightly |
| `13eae80` | A meter reset excuses the energy since the last valid reading | No register holds that energy any more. The bound uses the site's own power and reading gaps, and a test rejects 170 Wh where 150 are lost |
| `82375af` | Settlement's harness piggybacks messages, and a sweep lasts 6 s instead of 4 s | The sweep is a superset, with the same step, seeds and assertions. The harness has an epoch every 500 ms and the product every 750 ms, so only the simulator and real runs test the save time |
| `13b9988` | The retirement test computes the expected share | Its tolerance fell from 10,000 to 900 Wh |
| `4fed9cd` | The battery fault test reverses the command after measuring the recovery | The reversal had 8 s to recover, and must now stay within tolerance |
| `4d1d24d` | The quick seeds may break no rule | Stricter |
| `553c037` | The side channel test has 12 sites instead of 8, and one more seed | It adds a case that failed before the product's fix, with the same assertions |
| `4543f0f` | The unbalanced count has more fraction bits | It fixes the product. The failing test is unchanged |
| `ef1d86b` | The connection limit test waits for a response on each connection | It now asserts that 512 connections are served and the next is not |
| `833b8ab` | The meter reset test has five more cases | A superset, with the same assertions |
| `0a20f0b` | The independent `save_time` check infers a save from the next one on its chain | A record contains its predecessor's hash, so the earlier save cannot be later |
| `c4fd793` | The independent `metered_energy` check skips a boundary at which a site has not reconnected since it stopped | Such a site may not know the time. The comparison is cumulative, so the next boundary still shows lost or doubled energy |
| `fc3a153`, `ce8e5ee`, `d8bc786` | Tests reset an inherited signal disposition, wait for a ledger, and send STARTDT themselves | Each establishes a precondition, and changes no assertion |

## A false alarm in `no_circulation`

The rule compared the sites' absolute power with the command's, both sampled once a second. The
batteries follow a step about 0.3 s late, so the samples misplace steps that occur at irregular times. Two
runs of the independent check seemed to exceed the command by 2.6 and 2.7%, although no site charged another. P2 limits energy,
so the rule was wrong.

| Option | Assessment |
|---|---|
| Compare with the batteries' own net power | Misses a fleet that delivers too much |
| Use the differences of the meters | Misses circulation that reverses between two snapshots, which a thinned trace makes likely |
| **Sample only the circulating power, and integrate the net power and the command** | Uses the same samples for circulation as before, and sees excess net power between snapshots too |

A window can contain the response to a command that ended just before it. The command's throughput is
therefore that of the same window or of one 1.5 s earlier, whichever is larger. For a constant command the
limit is unchanged: a test passes at 99% of the allowed excess and fails at 101%. Both runs now pass,
and the rule still detects its mutant in `crates/simulator/mutants`.

The model that wrote the independent checks read the new rule and accepts it. It measures what P2 limits, and
the earlier window adds at most 1.5 s of the preceding command to 300 s.

## Second review

This review is a model's too, which wrote none of the reviewed changes. No change hid a failure of the
product, so no campaign seed fails because of it.

| Commit | Tightened | Change |
|---|---|---|
| `e763127` | The mesh harness's wall clocks became correct by default, so the test of a gateway's takeover could no longer see a clock step. The test that replaced the restarted gateway's allowed 100 ms instead of 50 | The takeover has wrong clocks again, and every fleet time test allows 50 ms. The product passes |
| `d02856a` | The exchange model lost flows only in a crash, which empties the inboxes. The code also discards them while messages are in flight | The model can discard them in any state. Its properties hold in 129,585 states |

| Commit | Accepted | Reason |
|---|---|---|
| `1f7362f` | A derate's onset lies 0.81 s earlier | The power nears a limit exponentially, so a snapshot shows the contact late. There is still one onset per site and direction, and its deadline is earlier too. An unrelated excursion that begins up to 1.81 s before the contact is excused, instead of 1 s |
| `4404c58` | A contact with the limit while the site is stopped is no onset | No process can observe it. A limit that a restart forgets earns no second onset |
| `a7c557e` | `fair_share` expects the sites to share the energy that moves while none is connected | Records sum to zero, so the old rule contradicted `carried_balance`. The part is a range until a clearing with every site, and exact from then on. `islands_idle` still limits that energy, and three of 10,000 seeds still failed the rule right after the change |
| `6c6e9aa` | The runner renews a setpoint that no gateway has | The real client renews in any case. The runner cannot see a setpoint that only sites have, so only the simulator tests that they return it to a gateway |
| `e763127` | A simulated power loss reboots the machine, and `clock_skew` reaches sites | Both make the faults harder. A saved clock is durable at once in the simulator, but after one `fsync` in the product |
| `f89c50e` | The small audit lasts 240 s instead of 60 | The failed assertion counted the estimator's samples and was no bound. All assertions are unchanged, and the observer has more traffic |
| `246833d` | The totals observer uses the exact capacity | It matches more changes to a site. The audit's exposure still covers 1,002 of 1,008 sites |
| `8478c18` | Tests follow the narrower charge offset | The limits on the reserve are tighter. No bound of the audit changed, and its margin fell from 0.044 to 0.016 points |
| `90a89a2` | The meter tests expect no loss at a reset, rollover or replacement | Stricter. One test's power reading now agrees with its register, and another tests readings that do not |
| `acbb591`, `2b7a1c8` | Status tests expect the exact capacity, and one more stale result | Stricter |
| `e9e225e`, `2c86228` | A third copy test pauses an end in half of its seeds and lasts 10 s longer; another expects interval 4 instead of 3 | The first adds a case and asserts no time. The second demands an earlier save |
| `9050199` | The model's liveness check sends only the records after the peer's head | That is what a link sends. Without the commit's fix, the model now finds the blocked link |
| `aaa66e1` | The independent checks allow for full disks and meter faults, and check shares while a site stays down | The earlier workloads had none of these faults, and their limits are unchanged. A full disk can store no record. The meter comparison is cumulative, so it resumes after the fault |
| `b7952e7`, `fbab569` | The injector synchronizes a rollback's files | A power loss dropped the injector's own copy. `site restore` synchronizes too |

### A gap in `fair_share`

The rule passed on a run in which a partition left 2 of 60 sites with the command, and each accrued -6.5 kWh
instead of -0.36. Only the independent check failed. The allowance for a membership change is 5 s of the
whole fleet's power, divided by the capacity that remains, so it is very wide after a large loss. That part
of the rule is older than these changes. `9f8b999` has tightened it since.

### Mutants

All 23 mutants are detected, and two needed a change. The pattern of `records_survive_disk_loss` had come to
match another function first, so the script now refuses an ambiguous one. The mutant of `saved_in_time`, an
inverted comparison of heads, failed that rule in none of 80 seeds, and neither did a clearing timeout of 31 s.
Its replacement closes every interval 31 s late, which tests the deadline itself.

## Third review

This review is also by a model that wrote none of the reviewed changes.

| Commit | Tightened | Change |
|---|---|---|
| `0c3ac25` | `metered_energy` excused what a reset destroys if the site was alone in an island and then lost its disk. That holds only if no copy of its readings can exist. The rule also covered a site that reaches a gateway without the command, and readings from before a rollback's snapshot | `092884f`: the site must reach no site and no gateway, and a rollback excuses only readings after its snapshot |

| Commit | Accepted | Reason |
|---|---|---|
| `395fc55` | The scenario's operator renews a setpoint that only a minority of the gateways acknowledged | A gateway that has just been cut off still claims the command, and no message can leave it. The real client renews in any case. A setpoint that a majority took is not renewed, so a failed flood still fails |
| `41ba2d0` | `islands_idle` counts its 10 s from a derate's onset too | The onsets are those of `power_tolerance`, one per site and direction, and only the site's own island gets them. Its test fails 1 s after the allowance, and for another component's derate |
| `9f8b999` | `fair_share` is narrower after a loss of more than half of the capacity | It closes the gap that the second review found. Contrary to its message, one allowance can grow: a departing site's 3 s keep the divisor of their own interval when sites return later. That is the capacity that accrued the error |
| `80c8efb` | After such a loss, the expected energy is the fleet's, limited by that of the remaining sites | `9f8b999` demanded a share of a balancing flow to cut-off sites, which P3 does not promise. No tolerance changed |
| `cc9314f` | The independent exposure check dates a permanent stop from the start of the site's downtime | A site that has not run since an interval ended cannot settle it. The formula is unchanged |
| `f9d0cc8` | A gateway must have the right time from a queued announcement | Stricter. The test had asserted an error of over 250 ms |
| `f2855f9` | The runner waits for a record on every working link before it ends a run | The deadline is unchanged, and `saved_in_time` judges the recorded times |
| `b464090` | The simulated operator's status is that of `Status::select_best` | The real client calls the same function |
| `f3b42cf`, `b002e1f` | Simulated sites poll when the controller asks, and keep learned limits | Both follow the runtime, and a wipe or rollback replaces the limits. They are durable at once in the simulator, but after one `fsync` in the product |
| `e8a4395` | The exposure test plants 2,000 and 20,000 Wh instead of 500 and 5,000, and allows 4 s of the absent site's rating instead of 2 | The test came with the estimate, in `dce8822`, and follows its threshold. It is looser: a discrepancy below 4 s of the absent sites' rating stays carried, which [Settlement](../docs/settlement.md) states |
| `077c246`, `c5332dc` | Two new dispatch tests allow for a step of the power register and for the offer's unit | Neither value can be finer |
| `942b6dc`, `38238e6` | The probe test has a smaller tolerance and limit, and a malformed capture line has the new link header | The first is stricter, and the second changes no assertion |
| `20d377e`, `566686c`, `86660b1`, `1cc22d6` | Unit tests of the metering delay, the view's latency, the phase filter and the rounded slew demand went with their code | New tests cover the share of a step, of an island and after a loss, and the timing of ramps. The growth limit of `usual_age` lost its unit test |

### A gap in the side channel test

The test had no battery faults, and so missed a leak in `d404a9e`. A site that withheld power interrupted the
result, and an interrupted result started the next epoch at once. Whether a limit binds depends on the site's
level. The table counts the fleets of 12 sites, out of 8, in which a wiretap's view differs from that at levels of 50%,
in a size or by more than a timer's 1 ms.

| Fault | Levels | Before `131566e` | After |
|---|---|---|---|
| One derate to 40% | 20 to 80% | 5 | 0 |
| One ignored setpoint | 20 to 80% | 5 | 3 |
| Every sensor in steps of 1 point | 0 to 3% | 1 | 0 |
| None, or a trip, silence, reading of 0% or meter reset | both ranges | 0 | 0 |

The epochs were 0.4 to 0.6 s early, and a withheld power now ends that much later. Dropping the early start for
every interruption would have been simpler, but would have slowed the recovery from restarts too. The remaining
difference was the census after a site leaves service, which is older. With `3a2fefd`, which starts that census on a
grid of 10 s, none of the 8 fleets differs under a derate or an ignored setpoint. The period still shows, as
[Privacy](../docs/privacy.md#limits) says, so the new test's ignored setpoint passes only while both runs find
it in the same period. Seeds 0 to 1,499 of the campaign passed with the fix of the epochs.

### Mutants after the third review

All 23 mutants still apply and are detected. One pattern, that of `fair_share`, followed the code in `4dd4973`.

## Fourth review

It covers `b430bfd` to `6c40805`. No commit changed the campaign's generator, an invariant of the audit or a mutant.

| Commit | Tightened | Reason |
|---|---|---|
| `fc75bf4` | An idle island had 4 s to resume balancing, and then had 20 s | The resumption is now a ramp, which passes the test's 100 kW after about 4.7 s, so 4 s cannot hold. But 20 s would have passed an island that stayed idle for 16 s. Since `586f1fb` the idling must end within 2 s, and the ramp must pass 100 kW within 5 s. The bound on a step is new |

| Commit | Accepted | Reason |
|---|---|---|
| `3736146` | `fair_share` clamps the remaining sites' energy per second instead of per period | The lost sites' early energy cancelled the remaining sites' later energy, although P3 gives a dead site no share. No tolerance changed, and the new test rejects a share of zero |
| `19332d3` | A fork test also pauses the substitutes | It forces the fork that the test's precondition asserts. The other assertions are unchanged |
| `a8207f9`, `af433ef` | In dense runs, the sites' ledger threads run at nice 19 | It changes the conditions of real runs, but no limit or workload. One site's ledger thread preempted the dispatch of other sites, which separate machines cannot do. The 30 s of `saved_in_time` still apply. Figures of dense runs before and after it are not directly comparable |
| `6a987f0` | Flows are never revoked | Existing tests only export their helpers, and the new ones compare records that are signed again with the originals |
| `df0d6c9` | The scenario's operator decides on a renewal from the receipt | The condition is logically the same |
| `34dd79a` | The simulator memoizes the last valid setpoint | The key is the whole signed value. Only the simulator calls `set_setpoint_verifier`, so real nodes verify every setpoint that they accept |
| `330e26d`, `58e8cfd`, `48043d3`, `21ebec7` | The simulator's speed changes | Arrival times, their order and the sample times are unchanged by reading. The tests for independence of the thread count and of the step size pass unchanged |
| `a56ad68` | Simulated gateways store their held checkpoints | It follows the product, and a wipe or rollback replaces them. They are durable at the next poll of 0.5 s in the simulator, but after the monitor's next request and an `fsync` in the product |
| `66e31ef` | A torn checkpoint file must yield the compact checkpoint instead of the whole one | The compact form has the one boundary that the old checkpoint had. It lacks the outage, so after a torn write a late copy from a neighbor can no longer fill that |
| `63d5366` | The test of a step near an interval's end varies the target's time | Stricter. It keeps its three cases and their values |
| `faf1608`, `669168a` | The health tests clamp writes to the rating and pass the register's step | Both follow the controller, and no expected value changed |

### A stale checkpoint at a gateway

With `a56ad68`, a gateway loaded its stored checkpoint as the current one. If its disk was old, the site's next session
replaced the newer copies from the other gateways with it. `2e27c04` keeps all of them, and its test fails without the
fix. The file holds only values that the site has sealed, and their length depends only on the number of intervals whose
statements a neighbor lacks.

### Mutants after the fourth review

The patterns of all 23 mutants still match exactly once. Four were built and run at `586f1fb`, and all are detected.

| Mutant | Failing runs of 80, from 0 without it |
|---|---|
| `counted_once` | 79 |
| `restart_counts_energy_once` | 69 |
| `fair_share` | 36 |
| `records_survive_disk_loss` | 6 |

## Fifth review

It covers the changes after `f70151d`, and is by a model that wrote none of them. The tightened rules are that
model's own work, and nobody else has reviewed them. Each has a test on planted traces, except the last three rows.

| Tightened | What it accepted | Now | Effect on the product |
|---|---|---|---|
| The ramp allowance | The time of the slowest inverter to its capacity share. One small, slow site extended the whole fleet's deadline, and that of the islands | The least time in which any split reaches the sum. Islands get the time of their own inverters to zero | **Exposed a miss.** 30 mixed inverters reversing 26 to 32 MW (64 to 79% of the rating) take 11.7 to 17.5 s in 4 of 6 fleets. All 3 at 20 MW pass, and all 9 uniformly ramp-limited ones |
| `no_swing` | The previous distinct command, for good. On a degraded mesh no other rule judges power, so a fleet that never left a superseded command passed | That command leaves the range at its successor's deadline | 11 of seeds 0 to 199 fail, against 12 on a slightly older build |
| The campaign's test | Any swing, with round trips from 200 ms or a hidden battery fault. On a degraded mesh nothing then judged power | At most 6 of the 40 seeds, for at most 4 s each. The test's name says so | **Still looser than P1**, which allows none. The 11 seeds swing for 0.1 to 2.6 s; seed 61 reaches -2.5 MW under a command of 0.28 MW |
| `truthful_status` | The new command minus an old measurement, which was release 0.1.0's false shortfall. Within 10 s of a fault, any `commanded_w` at all, and so any shortfall | In a stable mesh, only the command at the measurement. Near a fault, a command that status reported, which must have been a setpoint | None |
| `metered_energy` | Near time 0 it took the rating as the peak power, because it looked for rows before the run | The rows from time 0 suffice | None. A test's limit had been raised from 1,600 to 1,700 Wh for it |
| `neighbor_counterparties` | It skipped every mesh that fails `fleet check`, although P3 has no such allowance | Only slow links and bursts are skipped | None in the 200 seeds |
| `adopter_counted` | The new audit compared nodes, so a restarted process could adopt a total with its predecessor's offer | The process itself must have joined the epoch, as before | None |
| The pymodbus cases | 60 s, where P1 gives 10 s | 10 s, except in four cases | **Exposed a miss.** At a load average of 60 on 32 cores, `slow_replies` failed 2 of 4 runs, and `low_gain`, `low_meter` and `write_rate_and_heartbeat` 1 of 4 each, 1.1 to 2.5% off. They keep 60 s, as a listed miss. The expected failure had been removed by `06e5bc6` |

A bound on the error of a small fleet under jitter had been raised from 0.04 to 0.05 kW. The product meets 0.04, so that is back.

### The offset reference of P2

The rule follows the promise's wording, in its stricter readings: the large command must precede the deadline on *true*
levels, and without `offsets.csv` the old comparison stays. Is it as strict as is attainable?

- **As a guarantee, yes.** A law that sees only offset levels acts alike on all fleets with the same ones. If it leaves a site
  more than 1.25 points from the mean, one of those fleets has that site outside the band. So no earlier deadline holds for all
  offsets. In a small fleet the mean has an offset too, which makes the rule slightly stricter than that.
- **For one fleet, no.** Offsets are rarely the worst ones, so the rule cannot detect a moderate regression under large commands.

The eight seeds that missed the old deadline were written by release 0.1.0, because the campaign now draws other fleets.
Unchanged, none fails `balance_time`, but six end after 110 s and before they reach the band, which proves nothing. With the
setpoints repeated for 440 s, all pass, and all still miss the old deadline of 60 s:

| Seed | 2399 | 3109 | 3418 | 4828 | 5817 | 6510 | 8397 | 8902 |
|---|---|---|---|---|---|---|---|---|
| Central dispatcher on true levels (s) | 28.5 | 24 | 41 | 49.5 | 39 | 34.5 | 39 | 11 |
| The fleet (s) | 67 | 84 | 88 | 146 | 105 | 68 | 73 | 97 |

The dispatcher on offset levels needs 110.5 s for 5817, and over 10% longer than the fleet for the others. Seeds 3109 and 3418 now fail P3:
they wipe every gateway, which needs `fleet rebuild-log`.

Below the 60% nothing is excused, and real misses remain. Of fleets of 30 sites that reverse half their rating every 40 s, 2 of 6
with ideal inverters were 2 and 8 s late. So were 3 of 3 with ramp-limited ones, by 1 to over 50 s.

### Accepted

| Change | Reason |
|---|---|
| The degraded-mesh allowance | It is the promise's, and too many links do not earn it. It does take `power_tolerance` from every sparse mesh of the campaign, which release 0.1.0 had to pass |
| The floors for field inverters | They are the promise's. Circulation earns the balancing floor, so a fleet could earn it by circulating, but `no_circulation` limits that, and the report has the verdict without it |
| The settlement rules | Each fails on a planted defect in `tests/checkers`, and each has a mutant whose pattern still matches. The mutants were not rebuilt |
| `saved_in_time` excuses a log that waits for a restarted gateway | P4 needs that wait, because an old disk looks valid. It is narrower than P3's words, so the manual lists it as not kept |
| The campaign wipes at most one gateway, and now any sites | That is P4's tolerance without an operator. `cli/tests/fleet/pool.rs` covers the rest |
| 60 s after a lie | It is the audit's goal. Only a site that lied counts as cut off |
| The fleet time and round tests were rewritten, and two settlement tests of the simulator deleted | Their mechanisms are gone. A site that crashes in every epoch must now leave the whole command delivered, which is stricter |
| The test of a partition on mobile links multiplies its command by 5 | It then tests only that two halves never both deliver. At the original command it would show the swing above |

### Later changes

The review was repeated at `3beadaa`.

- `58b906e` and `bad7410` let `metered_energy` excuse a meter reset until 5 s after a restarted site has reconnected, because the site stores no
  reading without the gateways' time. That is a limit of the product and not of physics, so it is looser than P4. It needs a reset and a
  restart together, and the manual lists it.
- `f8e8983` adds a campaign with imperfect inverters, on the general one's seeds. Its author reports 47 failures in seeds 0 to 199:
  23 `no_swing`, 16 `metered_energy`, 9 `power_tolerance` and 4 `truthful_status`. No test runs it, and this review diagnosed none.
- With that commit, 3 of the 4 late mixed fleets above pass. The fourth takes 16.0 s. The misses of P2 remain.
- Those honest fleets can raise the audit's alarm that the sites do not deliver what they offer. Nobody was named.
- `3beadaa` waits until a stopped process has stopped, and copies a binary in a child process. Both establish preconditions.

### Gaps

- S2 is checked between sites only. The rules define the pool's side as the opposite of the sites' records, so only the tests of the close add it up.
- S6 is checked against crashes and partitions. Dishonest neighbors occur only in the settlement crate's tests.
- No rule compares the metered throughput with the battery models, whose trace has only net energy.
- `no_swing`, `counted_once` and `adopter_counted` have no mutant.

### The driver's tests

The rewrite runs on real time and covers more transport faults, but dropped the four tests that a stale setpoint is never
written. The driver now keeps a setpoint until it is written or replaced, and relies on the controller, which renews every 500 ms and at once after a
pause. A new test checks the replacement before a connection, behind a scale factor's read and at a silent device.
The two deleted property tests are back as three, on today's discovery, decoding and encoding. They found no fault in 2,000 cases each.
All four new tests fail on a planted bug.

## Sixth review

It is by a model that wrote none of the reviewed changes and none of the product. Nobody has reviewed its tightened rules.

| Commit | Verdict | Reason |
|---|---|---|
| `658d409`: no balance deadline above 300 ms | **Reverted** | Only P1 has an allowance for slower links. The change put no other bound on P2, and also dropped `power_limited_status`, so a fleet that never balanced passed. **It hid a miss:** 30 sites with round trips of 320 ms and a command of zero stay 2.82 points from the mean for 300 s, where a central dispatcher needs 34 s. No test fails, and none of seeds 0 to 299 fails `balance_time` |
| `b2af85a`: the median of 32 runs under jitter | **Tightened** | One run was a poor test: 7 of the 32 reach 0.04 kW. But the median left 15 runs without any bound. Each must now pass `power_tolerance` and stay below 0.09 kW, the error of the defect that the test guards against. The worst has 0.055 kW |
| `fb1c31a`: older status on a degraded mesh | Accepted | P1 lets that mesh be late, and demands a true age, not one of 10 s. The age is still checked against the batteries, and bounded. Mobile links keep 10 s. The trace has no `is_fresh`, so no rule checks that such a fleet "says so"; a gateway on a consistently slow mesh calls figures of 9 s fresh |
| `9451f2a`: standby energy before time 0 | Accepted | The site bills from its opening receipt. The allowance has one sign, and is at most what the battery model really moved and what the inverter's offset explains |
| `9451f2a`: a reset that no register shows | Accepted as a rule, **not as a kept P4** | If the only disk that saw a reset is lost and both registers regain their acknowledged values, the readings equal those of a run without a reset. The rule accepts that one value and no range. The energy is lost all the same. The case needs registers that are near zero, as the battery model's are at its start |
| `6cacf32`: the gather's model check follows the summed links | Accepted | They are the links on which the product now passes the proof of a result, and exactness is asserted over them as before |
| The audit keys an epoch by its initiator too | Accepted | Two islands that drew the same rank were merged, which was a false alarm. If such terms meet, a sum has an input from outside its record and still fails. `counted_once` and `adopter_counted` keep the old key |
| Proposed: `no_swing` counts its 3 s from a derate's first contact | Refused | P1 counts them from the fault. `power_tolerance` has that allowance, and is looser than P1's words by it; the [independent check](independent-check.md) grants none |
| `ad6f894`: a veto test blocks a link instead of pausing a site | Accepted | It now also asserts that the site has missed the veto, and checks every node after 0.09 s less |
| `0fbdfbe`: a driver test takes `write_interval` from the reading | Accepted | The field is new, and the model has no value for it. Every other field is still compared |
| `9410c4e`: the leak test samples the records of four intervals | Accepted, by reading only | The failure was a false alarm: a mask of 1,450,985 mWh was read as Wh, and the four samples were one. A level that every interval's records carry still fails, and now also as an amount in mWh, which the old test missed. It is **looser for a level in only some intervals**, such as the first, because one clean sample suffices, as it always has for status and metrics |

## Seventh review

It is by a model that wrote none of the reviewed changes and none of the product, and covers `a831519` to `55230fb`. The verdicts on
Rust tests are by reading, without mutants. Nobody has reviewed its own changes to the independent check.

| Commit | Verdict | Reason |
|---|---|---|
| `b0d777e`: `only_liars_named` covers suspensions | Accepted | Stricter. It is the only change to the rules |
| `10e21c4`: the driver's test of a pause | Accepted | The very first reading must now be the fresh one |
| `297f643`: only confirmed gaps suspend | **Looser, as the product is** | A site that blames two silent neighbors in turn had to be suspended, and now only raises a warning. In exchange, a crash suspends nobody. The manual says so |
| `280102e`: outages replace a mute site | **Partly looser** | The stand-in had become wrong, and the new tests cover more outages. But they read one gateway's last status, where the old test required P1, the invariants and no exclusion at any time |
| `0e88c39`, `8449dec`, `000040c` | Accepted | Stricter: the quick campaign allows no swing, withdrawals are counted, and an outage's price is checked |
| `78e68fc`: the fleet model reports each write as sent | Accepted | The event loop makes the same call. No limit changes |
| `ef20e54`: the census tests pass their fleet's size | Accepted | The pacing needs it, and no timeout grew |
| `caaa12d`: the start-up of `diffuse` | Accepted | It grows from 20 to 26.4 s and precedes time 0. As before, no rule judges a setpoint during a start-up |

The earlier changes to the [independent check](independent-check.md):

| Change | Verdict | Reason |
|---|---|---|
| `4a287fb`: `status_age` | **Tightened** | It granted the product's poll period of 1.25 s beyond the stated age, which P1 does not. It skipped every row that reported an unreachable site, so the product's own report disabled it. Only each register's refresh period and the 0.5 s between samples remain. The project's `truthful_status` still grants 2 s |
| The same: the shortfall during transients | **Added** as `status_command` | Nothing checked that it refers to the command in force at the measurement |
| `4a287fb`: fresh status, and zero power without a majority | Accepted | Both are as P1 says |
| `06c6461`: the stop starts a window | Accepted | It is a command. The new `stop` also requires each battery to idle, which a zero sum does not show |
| `06c6461`: the upgrade's old shares | Accepted | Saved statements must not change, so they are the upgrade's input. The energy still comes from the meters. The throughput rule was fitted to the product; no promise covers it |
| `3fb262c`: short windows are not counted | Accepted, and the windows **tightened** | No verdict changes. But the nominal end of a meter reset, and a fault without nodes, restarted the deadline. In `random`, many windows are still too short to judge |

## Eighth review

It is by a model that wrote none of the reviewed changes and none of the product. The verdicts are by reading, without mutants.

| Commit | Verdict | Reason |
|---|---|---|
| `4fefc28`: the dashboard's metered values | Accepted | P1 allows 40 kW there. The patterns allow 9 kW, and only as a shortfall. The command and the unreachable count stay exact |
| `9283847`: `truthful_status` | Accepted | Stricter. Power may no longer predate the stated age, and the window of the command shrinks from 2 to 1.25 s |
| `19e38ee`: the test of a step into an unknown limit | Accepted | The exact value is due later, by a delay that status now states. The upper bound is checked at 200 instants instead of one |
| `a772f3f`: the tolerance of the commissioned delay | Accepted | Stricter |
| `e5f2e97`: after the loss of every gateway's disk, [one end names the pool](gateway-log.md#an-absent-site-holds-the-only-acknowledgement) | Accepted as a proof, **not as a kept P3** | See below |

The two executions of that proof are indistinguishable, so no answer keeps S1, S3 and S6 together. A further phase or copies at the neighbors only move
the window, and a quorum of sites would break S6. But S3 and S6 are the project's reading. The cooperative's words, "may be delayed, never
altered", allow waiting for the absent site, so the mismatch is unavoidable only without blocking. Both ends do store the same signed commitment, no saved record changes, and
no bill is wrong. Their records name different counterparties, and with the pool's side that clearing does not sum to zero. The independent `counterparties` check still fails on it.

## The standby energy before time 0

The review of `13dc27a` is by a model that did not write it, and by reading. It is accepted. The range comes from the battery model's true energy at the readings that can
open the ledger, not from a statement. The wider outer limit only clamps that true range, and is still zero for an ideal inverter. Without a recorded range, the rule equals the old one.
A site that opened its ledger late would widen its range, up to that limit.

## The response figure, a fault's cost and the takeover

This review is by a model that wrote none of the reviewed changes and none of the product. It is by reading, without mutants.
Each of the four rules on a fault's cost has a unit test in which it fails. `lost_share` and `no_early_takeover` also failed in the
runs of the [takeover's review](takeover-review.md).

| Change | Verdict | Reason |
|---|---|---|
| Response time, time outside, worst error | Accepted | They follow the definitions, and an unfinished response continues. Only one that begins in a run's last 1.5 s is omitted. Close fault events count the same time twice, which errs against the product |
| The settling time | **Wider than defined** | Links that are at all slower than the reference ones, such as with 2.1% loss, get the 0.7 s of mobile links |
| `lost_share` | Accepted, but **wider than P1** in four ways | Each group adds its own net power, so opposite groups do not cancel. That power spans up to 1 s before the fault and 1 s after the sample, and a command of up to 1.3 s before the fault counts as changed. A faulty battery counts with its rating for as long as it is faulty. Loss above 5% on one link exempts the whole fleet until 10 s after it |
| Recorded stalls count as losses | Accepted, as P1 says | On one host a stall of 50 ms lists every site, so the rules then pass almost any power for 10 s. Read `stalls.csv` before quoting a real run's verdict |
| `survivors_follow` | Accepted | It samples once a second, so it can miss a shorter violation |
| `no_early_takeover` | Accepted, but **it does not bound over-delivery** | After a change of the command it allows twice the lost share. It passed a partition that doubled the fleet's power for 1.5 s, and so does P1's wording. `takeover_excess.rs` asserts the magnitude instead |
| `no_swing` with inexact timers | Accepted | P1 says so. It uses the fleet's latest timer, not only those of the lost sites |
| Ideal rows in `inverters.csv` earn no allowance | Accepted | Stricter |
| Older tests omit the four new rules | Accepted | They assert every earlier rule as before. No test on real processes asserts the new ones |
| Status of a slow mesh: 4.5 s at five phases | Accepted | It bounds every phase, where the old tests compared two gateways at one or two. It no longer asserts that the initiator shows the loss first |
| Tests that follow the 2 s timeout | Accepted | Their times move with the constant, and their assertions are the same |
| A large fleet's circulation is measured at 20 s | Accepted | That is the test's precondition. The tolerance and the balance deadline are judged over the same 130 s |
| Unmetered charging after a restart: 300 s instead of 500 s | **Looser** | The bench ran empty. A latch in the last 200 s is no longer caught; a larger battery would keep them |
| The handover test's seed 3 became an expected failure | Accepted as **a regression** | The rule is unchanged, and the miss is 0.06% for 10 ms |
| `status_does_not_lead_slow_inverters_after_a_reversal` is deleted | **Not as strict** | Its cause is not fixed, and that half of its known issue now has no test. It needs a fresh seed or a scripted case |
| The audit's detector keeps the smallest mismatch, and confirms after 4 s | **Looser, as the product is** | No test of a liar changed. A lie is confirmed 1 s later |
| The reboot test bounds the last saved interval by the elapsed time | Accepted | Interval 3 must still be saved, and none that has not ended in true time. Exactly 3 depended on when the runner stopped. The clocks' offsets are still checked to 1 s |
| The owner's journey waits for all three gateways' outage lists | Accepted | Stricter: the same predicate must hold at each gateway instead of any one |
| The owner's journey waits for the outage table's row | **Slightly looser** | The row is the same, but a list that stops being current just after it has shown the site now passes |

## The allowances of a fault's cost, tightened

The author of the takeover's later changes made these, and the [next section](#from-df7d0591-to-54fccc52) reviews them. Each has a unit test with a case that fails.

| Allowance | Now |
|---|---|
| The settling time | It grows in proportion from the reference links to mobile ones. The test of mobile links had a round trip of 200 ms without their jitter, and now has their longest one |
| `lost_share` | Only groups of one sign add up. A command counts as changed only if it had not settled at the fault. A faulty battery counts until the deadline of each event. Heavy loss exempts the fleet only at a gateway or half of the sites; fewer sites count with their ratings. The lost power still spans whole snapshots |
| `no_early_takeover` | After a new command it no longer excuses an offset of the old power, so it fails on the partition that doubled the fleet's power |

`lost_share` is stricter than P1 in one case: a site that dies within an island does not count as lost again.

## From `df7d0591` to `54fccc52`

This review is by a model that wrote none of the changes; no person has reviewed them. It compared the tests of both commits by name and by body,
and used no mutants. About 100 tests were renamed or deleted, most of them with the wall clock's ordering and the gateway's former store. Those were
matched to their successors by name, and only the clock's and the submission's successors were read. Helpers of tests in the ledger, the log and settlement were only skimmed.

### Checkers

| Change | Verdict | Reason |
|---|---|---|
| The three tightened allowances of P1 | Accepted | Each has a failing case. `no_early_takeover` no longer lets one group's negative term offset another's, which is slightly wider. It still [passes 283% of the command](takeover-review.md#second-review) in one partition |
| Under a cap, P2 uses offset levels plus 20 s | **Wider than P2**, and stated in the promises | P2 grants offset levels only above 60% of the rating. Any cap earns both allowances, even one that never binds, and each change of the cap restarts the deadline. Runs without a cap are judged as before |
| Under a cap, islands are exempt from P2 | **Wider than P2**, and than the manual | The exemption starts at the first row of `limits.csv` and never ends, even for an island that has heard the cap cleared |
| `no_swing` and the four rules on a fault's cost skip 10 s after a lower cap | **Wider than P1**, and than the manual | The manual says "a second or two". For 10 s any power passes, also with a cap that does not bind |
| Each row of `limits.csv` starts a new deadline of `power_tolerance` | **Wider than P1** | A raised or cleared cap counts too. `calm_tolerance` still judges those |
| Under a cap, the ramp time assumes that no inverter opposes the command | Accepted | It is wider than needed for a generous cap |
| `circulation_cap` exempts reversals | Accepted: a new rule, with a documented limit | Near a fault the exemption lasts over 10 s, so reversals every 10 s or less with frequent faults are hardly judged. The report gives the excess in Wh |
| `exact_sum` allows a ratio's knots a tenth of the tolerance | Accepted | The gathered total of the same epoch and all other lanes stay exact |
| `setpoint_order` compares ranks, and `setpoint_expiry` the true submission time | Accepted | The expiry is skipped for setpoints that the scenario's operator did not sign. The command campaign has its own rule for those |
| `setpoint_followed` excuses a station under manual control | Accepted | `manual_control` judges that time. The quick seeds lost their exemption for wrong clocks, which is stricter |
| Scenarios have a grid meter by default, and the takeover now uses it | **Easier than the reference conditions** | The workloads, `takeover_excess.rs` and half of the random fleets have none. Other tests of a takeover now run with it |

### Tests

| Change | Verdict | Reason |
|---|---|---|
| `mobile_workload_meets_the_deadline` passes, on 3 seeds instead of 24, and so does `mobile_workload_costs_only_the_lost_share` | **Not as strict: neither bug is fixed** | They run 50 and 40 s. Over the full 203 s, `scenario workload mobile --sites 50 --seeds 1-24` at `d4c2fe71` breaks `power_tolerance` in 5 runs, from 65 s on, and `lost_share` in 5. Seeds 10 and 14 break the latter by 16 s. Both need an expected failure again |
| `short_stalls` became an expected failure, and runs `gather` instead of `diffuse` | **A regression of `diffuse`**, which has no such test now | The same faults leave `diffuse` 0.2% short at `df7d0591` and 1.6% at `5bcb80e1`. `gather` went from 17 to 2.4% |
| `long_mesh_goes_to_zero_without_a_swing` became an expected failure | Accepted as **a regression** | It is listed. Its assertion on the recovery time no longer runs |
| `one_wrong_clock_of_two_that_start_early` | **Not as strict** | It now corrects the gateway's clock before the partition ends, and lost the clock at 1970. It newly asserts that nobody has a time before |
| `wall_clocks_that_a_blackout_has_reset_do_not_vote`, and the deleted tests in which sites outvote gateways | **Not as strict, by design** | The gateway's clock is now the correct one. Where gateways and sites disagree, the fleet found the time by itself, and now saves nothing until a clock or the operator settles it. That delays P3's 30 s, which the promises now say |
| The submission's and the client's tests | Accepted | Replay, order, release and quorum keep their cases. The others tested sequences ahead of the fleet time, which no longer exist. A replay after a restart is still refused, with another code |
| `lie_lifetime` and its test are deleted | Accepted | No relay states a lifetime any more |
| The station's tests of time tags | Accepted, by their names | Acknowledgements now bound a setpoint's date. Two known issues keep their expected failures |
| The two veto tests are deleted | Accepted | There is no veto. The test of a late site has six phases instead of one, and the random seeds pass |
| The ring asserts the gathered source instead of vetoes | **Slightly looser** | It also dropped that no site has a negative power. The sum is still checked every 0.1 s |
| The mean's bound is 0.05 points instead of 0.02 | **Looser, as the design's goal is** | The unit test of that bound at 4,000 sites is gone, and [28 ratios](ratio-under-churn.md) exceeded it |
| The late timer's overshoot | **Looser** | At 30 ms it allows 1% instead of 0.01%, from the 21st reversal instead of the 5th, and the recovery may take 50 reversals instead of 30. The new case of 100 ms allows 10%, against a target of 3%, and any response time |
| The other tests of overdrive | Accepted | The lags' test assumes a punctual timer. A crash in a late site's pulse may leave 50% of excess instead of 25%, which is a new case |
| `reversal_does_not_wait_for_a_host_that_stalls_repeatedly` got milder stalls | Accepted since `31096b27` | Both workloads now run |
| Expected failures with more or other seeds; the island's flow is judged by magnitude | Accepted | The assertions are as strict. The handover's seed 3 and the reserves' three seeds are now asserted to pass |
| The lattice's and the status seed's expected failures are gone | Accepted as **untested bugs** | Their seeds pass without a traced fix, and the known issues list both |
| The bill of seed 73000363 is no longer a known issue | Accepted | It has a clock skew, fails at `df7d0591` and passes at `5bcb80e1` |
| The store's tests | Accepted | They follow its segments. The test of page headers lost its scan with that function |

## From `f77484fb` to `139f46c3`

This review is by a model that wrote none of the changes; no person has reviewed them. It read the diffs and compared the tests by name. It ran no test and no mutant, only five
small simulations with a release build of that day. The meter and the adjustments have [their own review](adjustments-review.md). Most unit tests inside `src` were compared by name only.

### Checkers

| Change | Verdict | Reason |
|---|---|---|
| With zones, P2's dispatcher keeps the envelopes of a period's first second | **Looser: the deadline can be infinite** | A site that returns after over 15 s has an envelope of 0 W then, for the whole period. With 20 sites in a zone whose limit never binds, 4 were killed for 20 s: the dispatcher had no time, against 19.5 s without the zone and 14.5 s after a kill of 10 s. By the code, a raised limit keeps its old value and a new gateway majority's wait never ends. The period should end when the envelopes have grown |
| With zones, P2 uses offset levels and exempts islands | **Wider than P2**, and stated in the promises | Any zone earns both, even without a limit, and each change of a limit restarts the deadline |
| With zones, expected power is a range | Accepted | It spans the static envelopes and the maximum flow, so only the test against a linear program checks that envelopes pass on. The checker reserves 0.15% of a field inverter's rating, and the manual 0.1% |
| Each row of `zone_limits.csv` with a power starts a deadline of `power_tolerance` | **Wider than P1** | A raise, and a limit that does not bind, count too. Caps have just lost that allowance |
| `zone_limits` | New; **allows more than "no zone above its limit"**, as the manual says | With field inverters, a limit counts as at least 0.1% of the ratings. It excuses an offset, up to 0.5% of a rating, if the battery is one-directional or within 1.8 points of the opposite end, which no setpoint can cancel. It also does so for any fault that names the site, even packet loss, plus 10 s and the stop time, which is wider than needed. Gain errors are not excused |
| The allowances under a cap | **Stricter** | Offset levels need a cap below half of the ratings. An island is exempt only while it may hold a cap. Only a cap that cuts flows excuses a swing, for 3 s in a calm fleet, or starts a deadline. Any cap still adds 20 s to P2's deadline, and each change restarts it |
| A kill or pause within an island is a loss | **Looser**, and within P1 | It allows those sites' net power until that fault's deadline, and no share of the command. P1 grants lost sites that. A test bounds it |
| An announced step counts from 0.25 s before its time | Accepted: new | A lag of 50 ms needs 0.23 s to come within 1%. The response figure counts from the early start. `announced_steps` skips field inverters, slow links and 10 s after a fault |
| Status near a fault may give any sum of past layers | Accepted | It applies only with a baseline, and matches the allowance for past setpoints |
| `overridden_offset` | New; **covers less than "while it holds"** | It judges only a hold's first 10 s, and nothing after any kill. `offset_ends_held_setpoint.py` is the known issue beyond that |
| The command campaign's other rules | As strict for plain setpoints | In half of the seeds, about half of the setpoints are now offsets, so a quarter fewer plain ones are tried |
| `mean_use` compares with each component's mean | Accepted | The fleet's mean was wrong for an island. The bounds and the sample count are the same |

### Tests

| Change | Verdict | Reason |
|---|---|---|
| `replacing_every_link_*` exempts `neighbor_counterparties` | **Hides a bug** | Its comment blames the scenario's links, but the rule uses only their number. With 40 sites, 18 links that move at 19 s leave a record of 51.6 kWh with the pool, against P3's 5 kWh. At 12 s the rule passes. The test's own check asks for 90% of the links instead of 99%, and bounds no record with the pool |
| The hostile neighbor's test has seed 61 instead of 1 | **A seed changed after a failure** | The assertions are the same, and seed 1 found no level: 29 of 30 trials isolated the target. But `privacy audit --observer hostile` still defaults to seed 1. At the stated 2 in 60, about two thirds of all seeds fail. The attack should repeat until it isolates its target |
| The stored figure's control is the true distance | **Looser: it can hardly fail** | It had missed its goal, at 7.08 points. It no longer reads the figure, so it tests only the regression |
| An outdated site may have 600 W in the rolling upgrade | **Looser**: it was exactly 0 W | One run had -61 W. Except under a stop, a site writes the setpoint that cancels its estimated offset, so an exact 0 W was wrong to expect. That cause fits the code, but was not traced in that run. One site now gets the floor of all six, of which its share is 100 W |
| The dashboard has 8 stale notes instead of 6 | As strict | The page has 8 |
| `wall_clocks_that_a_blackout_has_reset_do_not_vote` | **Looser, by design** | Its case of one unsynchronized gateway is gone. That fleet [now needs `fleet set-time`](mesh-time.md#after-the-review) |
| The cold-storage script is deleted | **Slightly looser** | `rebuilt_log_serves_a_period_without_the_segments_of_the_earlier_ones` has its story in memory, without `ledger close` or real files |
| The pool's test waits for any archived segment | **Slightly looser** | It waited for period 0. Its checks of the receipts are the same |
| `change_of_a_link_keeps_the_sums_for_an_audit` | As strict | It replaces a link instead of removing it, and asserts both lists of peers |
| The cases of `ratio_lanes` use knot 5 instead of 6 | Stricter | The outer knots are now the gathered ones. The cases are 4% from the bound instead of 10% |
| Two expected failures on mobile links | As strict, on **other workloads** | They try 23 and 30 seeds instead of 4, one with two crashes a second and one with only a partition. No test runs their former cases, which passed without a fix of the bug |
| `long_mesh_goes_to_zero_without_a_swing` | Stricter | It must pass, at six phases |
| `repeated_outages_*`, `balancing_island_returns_over_mobile_links` | Unchanged | Both failed in between. The first was fixed in the links' code. The second's bug is a known issue without an expected failure |

### Known issues

Every name in the table matches an expected failure or a script, and every expected failure in Rust is listed. The row of the zones' random faults has only a seed, and one on privacy has no test.
Each struck issue has a test that must pass. These are narrower than their story:

| Struck issue | What remains |
|---|---|
| A reversed meter under a balanced load; a register that counts too fast, or up to an eighth wrong | They are marked, and exact or within 3% only after the owner's request |
| `limit --for` and `fleet set-time` | A unit test covers the choice of the clock. A step back can still lengthen the limit |
| Ratios that were 8.6 points off | Only the first 46 s were measured again, in which 2 samples remain. Their cause is inferred |
| A lost ramp-limited inverter | Its test passes. The remaining case shares the general `inverters_stay_within_the_commands` |

## Recorded stalls, and the zones' checkers

A model that did not write `2cd04c20` read its diff of the rules. It did not read the recorder, and ran nothing.

| Change | Verdict | Reason |
|---|---|---|
| For 3 s after a recorded stall of a host or a core, `no_swing` and the delivered power of `truthful_status` are not judged, and an excursion gets a new deadline | **Looser**, and accepted | P1 treats a recorded stall like an injected one. But a short stall of one core excuses the whole fleet, and nothing bounds the total, so a busy host can pass with few checks |

The same model wrote these, so they still need a review:

| Change | Effect |
|---|---|
| With zones, envelopes that grow add a deadline of P2, and only a change that cuts an envelope restarts one | Stricter. Three new tests of the checker gave no verdict before |
| `exact_sum` accepts the marker of withheld powers, if all five lanes of the zones have it | Looser. It does not check that the initiator had a reason |
| `zones_are_defined_limited_and_removed_on_a_running_fleet` waits for `BINDING` in the table, instead of expecting it at once | It failed once, when the gateway that answered had no power for the zone. Two commands can reach different gateways |

## Repaired mutants

Nine of the 27 patterns no longer matched their source, so `scripts/lint` now runs `lab/simulator/mutants/run --check`. The repaired mutants ran in debug builds, each behind an
environment variable, and the steady scenario lasted 100 s. Without a mutant, none of these runs broke the named rule. The other 18 mutants were not run.

| Mutant | Runs that break the rule |
|---|---|
| `exact_sum`, the first | 6 of 6 |
| `setpoint_expiry` | 6 of 6 |
| `power_tolerance` | 1 of 1 |
| `saved_in_time` | 2 of 8 |
| `position_identity` | 8 of 8 |
| `metered_energy` | 5 of 40, none of them among the first 8 |
| `restart_counts_energy_once` | 5 of 8 |
| `records_survive_disk_loss` | 2 of 8 |
| `superseded_setpoint` | 2 of 8 |

The former mutant of `exact_sum` added 1 to lane 0. It broke other rules in 6 of 6 runs, and never this one: the fleet delivered no power, apparently because no node adopts such a total.
It now changes a lane that only the status reads.

## From `25d023aa` to `181978af`

A model that wrote none of these changes read them. It ran only what the tables say.

### What recorded stalls excuse

Twelve sites followed a constant command for 40 s on real processes. Defects were then written into each run's traces, at 12 times each.

| Host | Runs | Excused time | An error of 20% for 0.5 s fails `no_swing` | A status of 0 W fails | An error for 11 s fails the deadline |
|---|---|---|---|---|---|
| Four reserved cores | 4 | 0% | 48 of 48 | 48 of 48 | 48 of 48 |
| 18 cores, at a load average of up to about 85 | 1 | 0% | 12 | 12 | 12 |
| | 1 | 22% | 10 | 8 | 12 |
| | 1 | 43% | 6 | 6 | 12 |
| | 1 | 72% | 1 | 1 | 12 |

So a busy host made `no_swing` and the status's power into checks that could hardly fail, and the report showed no core's stalls. None of the eight runs needed the excuse.
The checker now judges the three rules without stalls first. The report gives the excused share and the rules that needed it. Above 50%, those rules and P1 are `not-applicable`
instead of `pass`, which leaves the exit code 0. Below that, a brief defect can still pass, as the table shows.

### Checkers and tests

| Change | Verdict | Reason |
|---|---|---|
| `superseded_setpoint` lets a plain setpoint follow an offset | **Looser**, and right | An offset never replaces a plain setpoint. The rule does not forbid the return of an offset after the hold that displaced it has ended. Only the ranks prevent that |
| `setpoint_followed` excuses an offset after a return to a plain setpoint | **Looser**, and accepted | It reads the first site alone, and any plain setpoint. The other rules still judge that setpoint |
| The first rollover in an outage | As strict | The former case remains an expected failure, for a register that is declared wide |
| A repair avoids former links | As strict, in two parts | The unit test passes the former links itself, and another reads them from the log. Neither runs `fleet relink --repair` twice |
| The key shares of a stopped site | Stricter | The removal must be refused. The expected failure is only renamed |
| The hostile audit adds trials | As strict | It still needs 30 isolated targets, and every trial that finds the level counts. The test has the default seed again |
| The stored figure's control | Stricter | It passes through the figure's estimator again |
| The flipped price | Stricter | The damaged gateway now leads, and the assertions are the same. Its author's planted defect was not repeated |
| Envelopes that grow add a deadline of P2 | Stricter | No earlier deadline ends, and a limit that cuts nothing restarts none |
| `exact_sum` accepts withheld powers | **Looser**, and accepted | Only the exact marker in all five lanes passes, and it publishes no wrong figure |
| The expected failure of a fault's cost has other seeds | As strict, as an expected failure | It stops at the first failing seed. No test runs seeds 1 to 3, which passed without a fix |

### Attempts to break the product

| Change | Attempt, in simulation | Result |
|---|---|---|
| An initiator without totals is replaced | Sites that reach only that initiator | **Two terms delivered the same shares for 48 s.** [Fixed](bugs/overdue-initiator-keeps-renewing.md) |
| | Six rings of 20 to 100 sites whose results are 8 to 30 s old, for 320 s | Each kept the first initiator that had a result |
| A lapsed hold resumes | Its gateway is killed, wiped, paused or cut off, and misses a setpoint or a stop; 2% and 20% loss | In 160 runs no hold returned, and no rule broke |
| One site's recent plan resumes the zones | 28 blackouts after which only paused or cut-off sites have a plan | No limit was exceeded. Each run waited out the stop times, so none tested the edge of the 5 s |
| Sites keep a displaced term's offers | 216 short faults of the gateways and 8 of 30 sites, with reversals, a zone or a cap | 13 fewer runs break `lost_share`, and no run breaks a further rule |
| The ramp slows after late writes | Read only | It changes the values of masked lanes, and neither a datagram's length nor its time |
| The meter's returns, resets and declared width | Read only | No wrong answer found |

With and without the displaced term's offers, a reversal during those faults broke `survivors_follow` in about 20 of 24 runs with a zone, in 11 with a cap, and in none without either. The one report that was read
missed the share by 2%. The cause was not traced, and may be the checker's.

### After that review

| Change | Second reader's verdict |
|---|---|
| `metered_energy` dates the last store of a site that is killed in a pause from the pause's start | Looser, and right: a paused process stores nothing, and the allowance needs a meter's reset as before. Only read |
| `short_stalls_of_sites_keep_the_power_in_tolerance_while_balancing_starts` is an expected failure on four seeds. It had passed only in some draws of the losses | **None** |
| Scenario 46 of `offset_follows_a_restart_of_the_gateway_at_once` is an expected failure again, after 1 of its 16 draws failed. Scenario 54 remains a test | **None** |
| `short_pause_of_the_initiator_and_some_sites_costs_only_their_share` first demanded 1% and failed with errors of up to 85%. With the fix, errors of up to 15% remained, which is the paused sites' share, so it now asserts the promises | **None** |
| The fix of the withdrawals made two expected failures pass: `schedule_resumes_together_with_its_offset` and `balancing_ramps_on_slow_links_stay_within_the_tolerance`. Further draws of the same scenarios still failed, so both now use those | **None** |
