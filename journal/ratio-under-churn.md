# Ratio consensus under churn

## Problem

With 4,000 sites that balance while others crash, a site used its own ratio for the mean 26 to 46% of the time. One instance ran at a time, so a
ratio was 20 to 40 s old, had to agree with the gathered mean within 0.0055 points, and was lost with every change of the initiator.

`diffuse` was late in 1 fault run of 5, did not balance on a ring, and had a lease scheduler of its own. There, each site used its *own* estimate of
the totals, but flows cancel only if all use the same one. The veto, the retraction, the flooded stop and the fallback all repaired that.
`df7d0591` is the last commit with [that scheduler](gather-or-diffuse.md).

## The mean

The goal was a ratio that is at most 15 s old and within 0.05 points, for 90% of the site-seconds, for at most 0.7 kB/s and few new datagrams.
An epoch gives one free exchange, so the spacing of the instances and their exchanges must add up to 30. More instances need larger masks, by the root of their number.

`cargo run --release -p nexbridge-privacy --example mixing_churn 11` has the product's engine, 4,000 sites at 40 to 60%, a crash every 5 s, and 10% down for 28 s
of every 42 s. Cells are the percentage of the site-seconds within that error, as the mean and the worst of three seeds. Each row after the second removes one thing.

| Design | 0.0055 points | 0.03 points | 0.05 points |
|---|---|---|---|
| One instance at a time, up to 40 s old | 13.9 (5.6) | 36.1 (21.9) | 61.2 (50.5) |
| The product | 58.7 (58.0) | 82.0 (77.0) | 93.3 (92.4) |
| No fast instances | 38.2 (29.4) | 64.9 (57.6) | 82.4 (79.5) |
| No return of mass | 37.4 (22.1) | 58.8 (49.7) | 67.4 (57.4) |
| Return at any time | 29.6 (25.0) | 47.7 (41.2) | 54.3 (47.2) |
| Return only after silence | 53.7 (49.4) | 81.3 (75.5) | 93.9 (92.3) |
| Simultaneous exchanges | 50.1 (37.5) | 84.8 (79.5) | 93.4 (90.7) |
| Even split on two links | 54.6 (54.0) | 81.1 (76.4) | 91.9 (90.7) |
| 20 exchanges every 10 epochs | 42.1 (32.3) | 77.9 (77.0) | 87.2 (84.2) |

The model has twice as many mass faults as the `churn` scenario. The link's state, the parent's message and passing mass on each show only in the first
column once the others are in place. They are margin for a worse mesh.

| Finding | Detail |
|---|---|
| My first version, `5ce85a90`, had 22 exchanges every 8 epochs and reached 70% in the simulator | I had sized it on a whole mesh. Without a tenth of the sites, the same exchanges leave five times the error |
| 3 of its 27 single crashes spoiled an instance at every site | A dead site takes mass that shrinks by 0.5 per exchange, as the mesh mixes, and not by the masks' 0.4. A return of mass must reach to exchange 10, not 6 |
| A return is a disturbance at one point, which needs 6 exchanges fewer than the masks of 4,000 sites | So it fits only if the death is known at once. The link's state gives that an epoch later, and silence four |
| Neighbors decided on their own exchange count | At the limit some returned their mass and others did not, which leaves a whole mask. The dead peer's count is the same for all |
| An exchange that follows the parent's message divides the final error by 5, for no byte | The epoch's flood already orders the sites. Mass then descends the whole tree in one exchange |
| Widening the limit alone | The first row's 0.03 column. It is still 0.03 and not 0.05, because hidden distances and the gathered mean's age need the rest |

| Not built | Why |
|---|---|
| Take back only the shares that a dead peer has not forwarded | In a scratch model it closed the gap at exchanges 9 and 10 with simultaneous exchanges. After the parent's message it was worse than a full return up to exchange 7, and unnecessary from 10 |
| One endless instance that takes changes of the inputs, as in LiMoSense | Each crash returns the first masks, which need 15 exchanges, and a crash comes every 10. Unmasked changes would also show each site's power |
| Masks that drift over an hour instead of being redrawn | By calculation they could be 35 times smaller, which is 5 exchanges. But each reset shows a neighbor a mask that stays in use |
| Move the ratio on by the gathered mean's step when sites leave | It needs no fast instance, but the result is the gathered mean plus an error |
| A fast instance whenever a site finds its ratio stale | A wiretap would see a decision that depends on charge levels. The initiator decides on the site count |
| Faster decay of the masks | 0.3 instead of 0.4 gained under 20% of the error in the scratch model |

### What a return shows a neighbor

After a reset, a site's next shares contain that link's net transfer under a mask that has decayed. `mixing_tradeoff returns` gives the best linear estimate
of a neighbor that sees such a return in every instance of a day, as a share of its prior error. The bound is 0.95.

| Failed of the 4 links | Reset before exchange | Worst error ratio after a day |
|---|---|---|
| 0 | 0 | 0.986 |
| 1 | 10 | 0.978 |
| 2 | 0 | 0.955 |
| 2 | 3 | 0.959 |
| 2 | 10 | 0.956 |

That is one mesh and one target. A reset before exchange 0 is a link that was down, so a return shows no more than the link's absence.

A site resets its last open link, so no return leaves a neighbor with all of the site's transfers.

## The curves

| Option | Verdict |
|---|---|
| Lease an instance's totals with the offers of its first epoch | Those are 3 to 6 s old. Every fault switches to the gathered result, so the curves would jump by 12 epochs of slew, and leases would go back in time. Not built |
| Lease old ratios with the current offers while they happen to match | This was `5ce85a90`. By calculation, a balancing fleet of 4,000 moves its totals by 6 MW in that time, against a floor of 0.5 MW |
| An instance per epoch, 50 ms per exchange | 22 kB/s by calculation. Not built |
| Delay every curve by two instances | It would add 5.5 s to the balance time, whose margin is about 10 s. Not built |
| **Each site fixes its curve 11 epochs ahead, along its current ramp, and its offers interpolate** | The gather and the ratios then sum the same offers, so a lease can take either, and leases and takeovers do not know the mode |

I had planned a check lane. It is one sample of the error, which was small by chance behind bottlenecks, and it cannot see a site that has left its plan. The gathered
curve of the same epoch gives the error exactly, lost and dishonest sites included. The price is that **ratio consensus adds no accuracy or privacy to dispatch in either mode**.

## Results

All are simulated, one run each.

| 4,000 sites at 40 to 60%, `churn` for 150 s, at `526e7f06` | Site-seconds with an accurate ratio | Oldest (s) | Median kB/s |
|---|---|---|---|
| Reversals every 2 s, the seed that I had tuned on | 96.4% | 14.7 | 4.94 |
| Reversals every 2 s | 93.2% | 14.7 | **5.28** |
| A constant 2,000 MW | 96.7% | 14.7 | 4.87 |

`cargo run --release -p nexbridge-simulator --example mean_error SCENARIO SEED` measures that. The seeds are 11, 4421 and 4422. In the second run, 28 of 573,003 ratios in use were off by over
0.05 points, up to 8.6. That was [an island of one site](diffuse-through-crashes.md#the-outlying-ratios). The mean's frames are 614 B/s and no datagram, where they were 180 B/s by calculation.

| | `gather` | `diffuse` |
|---|---|---|
| Failing seeds of 44000000 to 44000999 | 17 | 17 |
| Those that break the bound on a fault's cost | 171 | 180 |
| Balance time on a ring, two regions and a small world, at 30 and 120 sites | 39 and 40 s | The same |
| Median response there | 0.12 to 0.14 s | The same |
| Median traffic there (kB/s) | 3.1 to 4.1 | 7.5 to 9.3 |
| Curves from ratios without faults: 50, 300, and 100 sites that balance throughout | | 95, 95 and 97% |
| The same with a crash a minute, at 6, 20 and 100 sites | | **78 to 79%** |
| The same with mixed field inverters; on mobile links | | **1%; 0%** |

`privacy audit --sites 240 --seed 4451` keeps every bound for an hour in both modes, and its controls are broken.

**`gather` stays the default.** `diffuse` costs no response time, but its exchanges need datagrams of their own, and the cap is 5 kB/s.

## Open

[A later change](diffuse-through-crashes.md) has dealt with mobile links, crashes and returns.

- Curves on the epochs' datagrams alone would cost about 2 kB/s and no wake-up, but sites would have to fix them 18 s ahead.
- One ramp-limited inverter keeps a small fleet on the gathered curve, because its offers follow its power. On mobile links an instance outlasts its block.
- With `diffuse`, a crash and the return each cost about 6 s of ratios wherever one site's curve exceeds the bound.
- 24 exchanges are too few for a small-world mesh. The earlier 40 sufficed for a third of the time at 30 sites, and for none at 120.
- A fast instance triples the datagrams for 3 s, just after a takeover. That is not measured with thousands of processes on one machine.
- Epochs that come over a fifth faster than their period for minutes exhaust the limit on instances, and sites then skip some.
- Not run on this design: the privacy audit for a day or with 1,000 sites, the member's audit, a simulated day, real processes under churn, and `diffuse` above 300 sites.

## Detailed rules

An instance starts with each *block* of 6 epochs. Several may overlap, and they outlast a change of the initiator. If a neighbor fails in the first 10 exchanges, while the masks are large, a site takes back its link's net transfer. When enough sites leave or join to move the mean, which is 100 of 4,000, the initiator starts a *fast* instance, which takes 3 s. It starts one per 45 s at most, apart from a burst of four.

A site uses its own ratio for 15 s from its instance's start, and moves it on by the command. It uses the gathered mean while it has no ratio, or the two differ by more than 0.03 points, as on a ring, on a small-world mesh or behind a bottleneck. With 4,000 simulated sites under churn, the ratio is in use 93 to 97% of the time. From 4,000 sites on, the mean in use is thus within 0.05 points of the offset levels' mean in the site's component, except until a loss or a return of sites is leased. In a smaller fleet, [hidden distances](../docs/privacy.md#what-an-owner-should-expect) can shift it by 0.04 more.

With `diffuse`, a site fixes the inner knots of its curve two blocks ahead and mixes them, and its offers move linearly from one such curve to the next. Its limits and a drain still apply at once. The initiator leases the sums that its own ratios give, so all sites use the same numbers. It leases the gathered curve instead if the fleet would miss some command by more than a tenth of the tolerance. In simulation the ratios are leased 98% of the time without faults, 94% of a day with a crash a minute (84 to 90% while the fleet still balances), and about 90% on mobile links. Epochs, leases, takeovers and the [audit](../docs/integrity.md) are the same in both modes.

| With `diffuse` | Effect | Time on the gathered curve |
|---|---|---|
| The first setpoint | The curves start without a plan | 6 s |
| Sites are lost | A fast instance repeats the one that has included them | About 3.5 s |
| A site returns | It offers only its limits until an instance has mixed its curve, for up to 6 s | None |
| A site returns and has no time to spare before its balance deadline | It starts without a plan | About 8 s |
| The latency exceeds 1.5 periods, as on mobile links | Blocks have 12 epochs | Each of the above is twice as long |
| The mesh mixes slowly | The ratios are inaccurate | All of it |
| The fleet has slow inverters | Their curves follow the command, so they cannot be fixed ahead | Nearly all of it |

| Where | The source in use | Its share of the time |
|---|---|---|
| `status` and the dashboard | `ratio_mean_site_count`, `ratio_consensus.is_curve_from_ratio` | `ratio_consensus.mean_share` and `curve_share`, over 10 minutes |
| Metrics | `nexbridge_ratio_mean_sites`, `nexbridge_ratio_curve_in_use` | `nexbridge_ratio_mean_share`, `nexbridge_ratio_curve_share` |
| `history power` | `ratio_mean_site_count` and `is_curve_from_ratio`, each second | Their means |

The simulator's example `mean_error` measures the mean's error, and `lab/runner/measure-mean-error` does so in a real run.

With `diffuse`, the mean takes 28 exchanges within one block.
