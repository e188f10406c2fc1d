# From 50 to 1,000 machines

[docs/scale.md](../docs/scale.md) has the current figures. This is how the runs went.

| Run | Result | What followed |
|---|---|---|
| 4,000 sites on 50 one-core machines, 500 ms period | Median response 0.49 s. Settlement saturated the machines, and round trips reached 500 ms. Five power losses 6 s apart kept every epoch from finishing for 30 s, which broke P1. Three of 400 restarted sites counted energy twice | Overlapping requests and result renewal ([overload-and-failure-detection.md](overload-and-failure-detection.md)). A meter that steps back is no longer taken for a reset |
| 2,000 sites on 50, six power losses | P1 to P4 held, and recovery took at most 4.5 s. p99 response 0.88 s | Settlement's signing moved into dispatch datagrams ([settlement-cost.md](settlement-cost.md)) |
| The same without power losses, after that change | p99 0.48 s | The two runs differ in both the faults and the code, so they do not isolate the gain |
| 8,000 sites on 200 | P1 to P4 held. p99 0.61 s | Two cores per machine for the last run |
| 40,000 sites on 999 two-core machines | Median 0.40 s, p99 0.42 s | |

## The response tail on one core

I expected the slow setpoints of the 200-machine run to fall into settlement. They did not: the 0.61 s
one came 5 s before an interval's end, and the 0.48 s ones were spread over the run. A machine was 53%
busy, and `top` showed 29% stolen by its host, 8% in the tunnel and about 0.2% per site. The likely
cause is a setpoint that meets an epoch's wave on a busy core. With two cores the tail was gone at five
times the size, although the fleet is about one hop deeper. Size and cores changed together, so this
is an inference.

## Growth with size

The median rose from 0.37 s to 0.40 s between 2,000 and 40,000 sites. One hop costs 22 ms, and a mesh
of degree 6 that is 20 times larger is about 1.9 hops deeper, which predicts 0.04 s. The estimate that
the project started from, 0.6 s, assumed a slower flood.

## A partition that takes 21 s to arrive

On 1,000 machines the partition was requested at 220.5 s and confirmed at 241.5 s. Epochs stalled from
230 s to 237 s, because in each one another committed link failed. The sites kept the last result, and
a reversal at 230.9 s still reached about 99% of the fleet's power. When the first result of the smaller
fleet arrived, power overshot by 40% for about 0.5 s until the island stood down.

The run cannot show when each machine applied the partition, so its P1 verdict depends on a date that
comes from the mesh itself. Each machine should have logged that time. The budget allowed one run of
this size.

## Release 0.2.0: 10,000 and 100,000 sites

The runs above are of release 0.1.0, which reached a median of 0.40 s at 40,000 sites. The next ones used fewer and larger
machines, so that a partition arrives at once, and each machine dated it with its own probes.

| Run | Result | What followed |
|---|---|---|
| Settlement with 32 exchanges 100 ms apart | The exchanges saturated the machines, and responses took up to 9 s | 14 exchanges 300 ms apart |
| 10,000 sites on 24 machines | Median 0.24 s, maximum 0.66 s, saves in 8.4 s. P1 failed once by 1%: a machine stalled for longer than the link timeout of 175 ms, and its live sites were counted as lost | A timeout of at least 0.44 s |
| 100,000 sites on 156 machines, 645 sites each | Median 0.33 s, maximum 0.44 s. The partition reached all machines between 150.88 and 151.08 s. P1 failed on five brief excursions. The median save took 59 s, which breaks P3 | Open. The run was not repeated |

From 10,000 to 100,000 sites the median rose by 0.09 s. Depth explains about 0.03 s of that. The machines also ran 645
sites instead of about 430, and the two causes were not separated. Settlement's fixed deadline of 15 s for matching a link's
amounts is too short at that size. The partition began 31 s after the interval's end, and delayed whatever was unsaved by then.

## The second attempt at 100,000 sites

The deadline for matching was in fact 50 s at that size, so the median of 59 s suggests that most receipts waited for it.
It is now 20 s, and the [pool uses several cores](receipt-transport.md#throughput). 10,000 sites then kept every promise.
100,000 did not, and the budget allowed one run.

| Observation | Reading |
|---|---|
| The median save fell from 59 s to 30 s. The pools' threads were 60 to 70% busy, and all three network threads 100% | I had fixed the second bottleneck. The smaller run already showed 3.7 s on that thread per 10,000 sites, which I wrongly expected larger batches to absorb |
| The gateways' machine moved 4.7 million datagrams, and its sockets' send buffers overflowed | Replication sends each receipt to two gateways in datagrams of 1.2 kB, on the thread and socket of dispatch. A separate transport between gateways is the next step |
| No epoch finished for about a minute while the opening receipts arrived, and status was stale during the settlement | Probably the same cause |
| Distributing the program took 35 s of the 100 s before time 0 | My mistake. It caused the first P1 failure and 25 of the 41 wrong status rows, and took 16 s from P2 |
| Status was 3 to 8 s old without faults, and the median response 1.2 s | Not traced. The host took up to 47% of a machine's time, and 800 sites on one slow machine are nearly the whole tolerance. The code had changed too |
