# The setpoint's flood

## Problem

Once overdrive cancels most of the inverter's lag, the flood is the largest part of the response time. Power settles when
about 99% of the sites have the setpoint, so that percentile matters more than the mean of 80 ms.

## Roofline

A hop takes 20 to 25 ms and multiplies the informed sites by about 5.3. The 48 entry sites of three gateways need five hops to
reach 99% of 4,000 sites. Four hops are the least that gateways with at most 64 links allow.

## Options

A Dijkstra model on the reference mesh, with 2% loss and the mean of 8 floods:

| Entry sites per gateway | Mean (ms) | 99% of the sites (ms) |
|---|---|---|
| 16, each the farthest from the others | 78.7 | 110.3 |
| 16, without loss | 77.9 | 109.7 |
| 16, of the highest degree | 77.0 | 109.4 |
| **48, each the farthest from the others** | 64.0 | 90.2 |
| 48, of the highest degree | 62.9 | 90.0 |
| 60, of the highest degree | 60.0 | 88.7 |
| 48, but the operator reaches one gateway | 78.1 | 109.8 |

- Duplicates against loss could gain 0.6 ms, since each site already hears the setpoint from several neighbors. Not built.
- The order of forwarding spans six `sendto` calls, well under 1 ms. Not built.
- Forwarding before verifying gains 0.06 ms a hop, and lets any member flood the fleet. Rejected.

On 4,000 real processes without overdrive, three alternating runs of 12 reversals (`92f21b5` against `567ccdd`), the median
response fell from 0.35 to 0.36 s to 0.33 s, and the slowest from 0.39 to 0.41 s to 0.37 to 0.40 s. The second commit also
has the new gather, which loads the host less; the median's gain equals the model's 20 ms.

The price is one more link at 3.6% of the sites instead of 1.2%. Fleets below 1,360 sites keep their entry sites.

## Entry sites for all gateways together

Each gateway took the sites farthest from its own. On the links of a transmission grid (PEGASE 2869, from PGLib-OPF) those are leaves,
and the three gateways covered the same ones. Now a greedy search minimizes the sum over all sites of 2 to the power of their hops from any
entry site, and each choice goes to the gateway that is farthest from it. One site in 50 is an entry site of each gateway, instead of one in 80.
That raised the grid's count from 35 to 48, and its gain was not timed apart.

Simulated, 21 reversals with a settlement, seed 71:

| Links | Before: p50, p99 (s) | After (s) | Sites at 0, 1, 2... hops from an entry site | The same without one gateway |
|---|---|---|---|---|
| The grid | 0.31, 0.33 | 0.20, 0.21 | 144, 783, 1158, 646, 132, 6 | 96, 521, 919, 784, 410, 107, 25, 7 |
| Random, 4,000 sites | 0.17, 0.17 in 0.3.0 | 0.16, 0.16 | 144, 1046, 2603, 207 | 96, 712, 2326, 864, 2 |

Up to 16 entry sites per gateway serve redundancy, so fleets below 850 sites keep the earlier rule and their links.

My first search took the 4,096 best connected sites as candidates. It needed 55 s for 100,000 sites in a test build, and on a ring, where all
degrees are equal, its candidates were all on one side: the last site was 46 hops away instead of 4. The best site of each range of ids, and fewer
ranges in a larger mesh, take 0.03 s for 4,000 sites and 3.7 s for 100,000 in that build.

## A layered mesh, and a second copy

`759e89c1` has both. The layered mesh gives each of 144 roots 8 children, and each of those 7; the last layer has about three parents per site, and
random links up to degree 5. It has as many links as a random mesh, and all but 10 of 4,000 sites are within 2 hops of an entry site.

Simulated at 4,000 sites, before the takeover at the end of held power. Calm cells are one run of 16 to 21 reversals. The fault runs are seeds 71 to 74 of
`--duration 50 --faults kill,gateway-kill,partition --fault-period 13 --fault-duration 6 --fault-timing random --crash-period 5`, with a reversal every 2.03 s.

| p99 (s) | Calm | Bursts of 1 s | Mobile links | Faults, by seed | Mean time within tolerance under faults |
|---|---|---|---|---|---|
| The earlier entry sites | | | | 6.26, 4.23, 4.32, 4.29 | 81.2% |
| **Joint entry sites** | 0.16 | 0.16 | 0.56 | 5.57, 3.65, 3.73, 4.30 | 81.0% |
| With a second copy | | 0.16 | 0.52 | 5.56, 3.65, 4.32, 4.32 | 81.6% |
| With the layered mesh | 0.15 | 0.16 | 0.55 | 5.89, 3.63, 3.64, 3.44 | 81.2% |
| With both | | | 0.47 | | |

The differences under faults are within those between seeds. On the grid, seed 71 gave 7.79 s with the earlier entry sites, and 4.60 s with joint ones.
A clearing on the layered mesh saved within 7.0 s, with at most 0.02 kWh for the pool.

I first compared against a binary of an earlier commit, which was within tolerance for 2 points longer in all four seeds, and suspected the entry sites.
The first row, built from the same commit as the others, shows that they are not the cause.

**Neither was adopted, so a random mesh misses the aims of 0.15 s, and of 0.55 s on mobile links, by 0.01 s each.** One site in 20 is still 3 hops from an entry site.

- The layered mesh gains only where the search for entry sites finds its roots. At 1,000 sites it has 29% more links and saves no hop, and at 100,000 it leaves
  10% of the sites at 5 hops, against 8%. To gain at every size, its generator must pass the roots to the manifest.
- The copy gains at most 0.01 s on the reference links, and doubles the burst that already delays real processes. On mobile links it gains 0.04 s, which the
  model's independent jitter flatters. A copy on slow links only, where `Wait::Urgent` already copies sums, is the next thing to try.

## Repetitions during the flood

A link repeats a frame 20 ms after its usual round trip. While a setpoint saturates a shared host, replies are later than that, and
each repetition adds load. One run each of 4,000 processes and 28 reversals:

| Option | Datagrams | Mean response (ms) | Longest (ms) |
|---|---|---|---|
| A margin of 20 ms | 3.30 million | 241 | 340 |
| 80 ms for all frames | 2.90 million | 228 | 260 |
| The same, and the socket is not watched for 55 ms after a new setpoint | 2.89 million | 231 | 290 |

Not watching the socket saves the wake-ups for duplicates, but gained nothing. A wide margin for all frames would slow every epoch
and the detection of failures, so two narrower rules were timed. `3077334` selects each of them by `RETRY_VARIANT`.

Real runs have 4,000 processes and 29 reversals, 1.27 s apart, without settlement. Seeds 131 to 133 ran the rules in rotating order; the virtual
CPUs waited 61, 18 and 9 s for their host. The simulation has 1,000 sites, and a reversal 0.1 s before each of four kills of 10%.

| Rule | Mean / longest response (ms), by seed | Datagrams (millions) | Simulated recovery, p50 and maximum (s) |
|---|---|---|---|
| **A margin of 20 ms** | 260 / 500, 248 / 480, 232 / 320 | 2.71, 2.68, 2.84 | 1.36, 1.51 |
| 80 ms for all frames | Not run again | | 1.67, 2.00 |
| Twice the timeout on a link whose setpoint is unacknowledged | 227 / 350, 236 / 400, 234 / 440 | 2.64, 2.76, 2.66 | 1.37, 1.58 |
| Twice the timeout on all links for 150 ms after a setpoint | 241 / 350, 214 / 260, 233 / 350 | 2.61, 2.70, 2.62 | 1.33, 1.52 |

P1 held in every run. At 10% loss and in bursts of 1 s, the simulated responses of all four rules were within 10 ms of each other.
The wide margin delays recoveries by 0.3 s. The medians of both narrow rules lie within the range of the present one, and they gained nothing
on the least contended host, so neither was adopted. The last rule deserves a longer comparison.

## A copy on request

A copy pays where a loss costs much, which is where the site has no second source. Only the receiver knows that. A site that no second neighbor has
reached within 40 ms asks its source for two copies of the next setpoint, in two bytes beside its acknowledgement. The sender's retransmission timeout would
have been the wrong test: it is short on the grid's tree-like links, which gain as much as mobile ones.

Simulated, 17 reversals, on top of [the pulses by delay](overdrive.md#a-deadbeat-step-from-the-times-of-the-writes):

| Response: p50, slowest (s); datagrams per site and second | Without | With |
|---|---|---|
| Random mesh, 4,000 sites | 0.15, 0.16; 23.3 | 0.15, 0.16; 23.1 |
| The same on mobile links | 0.54, 0.56; 21.1 | 0.51, 0.55; 20.3 |
| The grid | 0.19, 0.21; 12.0 | 0.17, 0.19; 12.2 |

The differences in datagrams are those of redrawn losses. A run's first two setpoints have no copies, and are its slowest. The emulator draws each copy's loss and
jitter independently. A real queue delays both, and a burst drops both, so real links will gain less.
