# Bulk links for settlement's traffic between gateways

## Problem

The log and the forwarded receipts shared the mesh's links, and so dispatch's thread and socket. At 100,000 sites they
saturated that thread for over 30 s, and epochs failed. A mesh stream also had a fixed window, which was too small
for a fast link and filled the queue of a slow one. Gateways without a direct path used a hand-written encrypted tunnel.

## Options

| Option | Result |
|---|---|
| TCP | About 0.3 MB/s at 2% loss and 40 ms. 100,000 sites need 20 MB/s. |
| `quinn-proto` 0.11 with BBR | 4.3 to 4.5 MB/s. With its thresholds for reordering raised to 1,000 packets and 1.25 round trips, 0.1 MB/s; the cause was not examined. |
| The same with Cubic and the raised thresholds | 0.21 to 0.25 MB/s |
| A second instance of the mesh's `Link` and `Stream`, with a larger, delay-based window | 29 MB/s, with under 10% of extra datagrams. **Chosen.** |

The last three rows send 60 MB in virtual time, including the ramp, at 2% loss and round trips of 40 to 50 ms, whose jitter reorders
datagrams. QUIC was measured only after the choice, with three runs per row. The reason at the time was that its smallest datagram of 1,200 bytes does not
fit a relay's message. Its runs also differ with the same seed, which the simulator cannot allow.

The chosen option adds a congestion window and no protocol. The simulator runs it deterministically, and its datagrams
fit one message of a relay, so the same Noise link runs through a tunnel. The tunnel's own sessions are deleted.

A second port would have changed the manifest, the firewalls, the emulator and the upgrade. Instead a gateway binds two
sockets with `SO_REUSEPORT`, and a classic BPF program selects one by the datagram's first byte.

## The window

Links lose 2% without congestion, so the window follows the delay, as in LEDBAT. The mesh's streams use it too.

| Bottleneck (Mbit/s) | Utilization | Longest queue (ms) |
|---|---|---|
| 1 | 98% | 80 |
| 3 | 98% | 56 |
| 20 | 97% | 37 |

The first version derived the retransmission timeout from the minimum round trip. The queue that the window itself
builds then caused spurious repeats, and the utilization was 52%. The timeout now follows the longest recent round trip.

## Gain

With 40,000 sites in `lab/load`, dispatch's thread used 2.9 to 4.2 s of CPU per interval before, and 1.0 to 1.2 s after
all the changes of [the store's entry](gateway-store.md), which has the save times. The links' thread uses 0.7 to 1.2 s.

The remainder is the traffic with the entry sites, which is still on the mesh's links. [Inlets](inlets.md) have since taken it over.

## Side effect in the simulator

The bulk datagrams first drew their losses from the mesh's random stream, which changed every later loss and failed five
marginal tests of dispatch. They now have a stream of their own. Two pinned seeds still changed, and both had passed by chance:
release 0.3.0 fails 5 of 9 and 6 of 15 neighboring seeds, and this code 3 of 9 and 7 of 15. Both are expected failures now.

## Probes that starved the retransmission timer

Two of 1,500 fresh settlement seeds failed. In one, a gateway forwarded no receipt for 100 s after a partition of 0.2 s, although its links were up and it
applied the log. I suspected the new wait for bundles, but no message was waiting: the credits of one direction never returned.

The stream relied on the link's timer, which each probe sets anew. Once the probe's round trip and the timeout together exceed the period of 250 ms, it
may never expire. Three later segments reveal a loss too, but none follows the last one, or a window that is lost whole. Each probe now also repeats the segments that are overdue by a
further period. Both seeds pass with that, and the test loses a last segment at round trips of up to 600 ms.

## A gateway that stalls

At 100,000 sites, a run with a starved gateway saved in a median of 27 s, and in over 40 s while the leader was paused. The diff since the run of 16 s has no
added work per receipt. With 5,000 sites on the rig, both builds at once, a gateway used 0.15 to 0.18 ms of CPU per receipt in either, apart from one overloaded interval of the older build.
The new limit of one segment behind a repeatedly lost one changed no figure of the table below.

A paused leader alone costs little. It does make the starved gateway a part of every majority, and each timeout of one stall halves the window of the link to that gateway.
In virtual time, with a receiver that runs half of the time in random slices, three seeds each (MB/s):

| Mean slice, loss | In use | Only the first timeout of a silence shrinks the window |
|---|---|---|
| None, 2% | 28 to 29 | Not run |
| 60 ms, 2% | 5.5 to 12 | 13 to 18 |
| 200 ms, 2% | 0.5 to 9.4 | 9.8 to 16 |
| 200 ms, 10% | 0.1 to 0.2 | 8.9 to 10 |

100,000 sites need 5 MB/s, so I expected the second column to shorten the saves. It did not on the rig, on 3 busy cores. The leader is paused for 20 s from 9 s after the interval's end,
and the starved follower is stopped for 0.2 s of every 0.4 s. Each cell is one run, with the median and the slowest save in seconds and the matched links.

| Sites | In use | With that change |
|---|---|---|
| 10,000, no starved follower | 15.5, 17.4, 100% | Not run |
| 20,000 | 19.3, 22.5, 100% | 24.7, 28.1, 96% |
| 30,000 | 23.8, 27.7, 100% | 24.8, 30.9, 83% |

The emulator was three times as late in the runs with the change, so they do not show that it harms either. A larger window does repeat more segments at each timeout.
The commit "Keep the window between gateways through a peer's stalls" has it, and it is **not in use**. A run of 100,000 sites with a starved gateway would decide.
