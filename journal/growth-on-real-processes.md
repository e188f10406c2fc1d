# Growth on real processes

## Problem

A fleet had doubled within the tolerance only in the simulator. Every real run of 200 and 200 sites had left it, and nobody knew whether the host or the product was the cause.

## Method

`scripts/time-growth` holds 45 kW per original site, enrolls the new sites in one revision, and starts them evenly. One battery simulator serves all sites, so its trace has the true sum every 10 ms.
The links are loopback, without added loss or delay, and the inverters are ideal. The runs had three cores of a virtual machine with a load average of 70 to 150, and each row is one run.
The release build is that of `25d023aa`, and the debug build that of `77166af0`.

| Sites | Start duration | Build | Scheduling | Last new battery moves power after | Worst error | Outside the tolerance |
|---|---|---|---|---|---|---|
| 40 + 40 | 10 s | Release | Default | 13 s | 4.5% | 0.46 s |
| 100 + 100 | 10 s | Release | Default | 14 s | 2.6% | 1.98 s |
| 100 + 100, repeated after all other runs | 10 s | Release | Default | 14 s | 1.4% | 0.17 s |
| 100 + 100 | 10 s | Release | `nice -n -15` | 16 s | 4.3% | 0.35 s |
| 40 + 40 | 10 s | Release | `chrt --rr 1` | 14 s | 0.75% | 0 |
| 100 + 100 | 10 s | Release | `chrt --rr 1` | 14 s | 0.77% | 0 |
| 100 + 100 | 10 s | Debug | `chrt --rr 1` | 14 s | 0.92% | 0 |
| 200 + 200 | 30 s | Release | `chrt --rr 1` | 35 s | 0.70% | 0 |

## The excursions come from scheduling delays during the balancing ramp

The levels start within 3 points of 50%, so the sites balance at about 50 times the command: 232 MW gross at 4.5 MW. The new sites' ramp raises that by 8 to 19 MW/s.
The tolerance of 45 kW is then 2 to 6 ms of the ramp, so a few milliseconds between the writes of charging and discharging sites exceed it.

- In the three runs of 100 + 100 that missed, the excursions began 10 to 17 s after the revision, during that ramp. None coincided with the revision itself.
- The first 100 sites' own ramp, before the revision, was 1.5% off in the first run with default scheduling. So the cause is not particular to growth.
- The simulator has no scheduling delays. With 100 of 200 sites killed at time 0 and restarted from 20 s on, the same ramp was at most 0.04% off.
  Before the ramp, that run was 30% above the command for 1.2 s and broke `lost_share`: two connected sites idled while the restarts reconnected four isolated ones. That is not traced, and no real run of growth showed it.
- Real-time priority removed every excursion, with the same binary and batteries. `nice` did not, probably because the kernel's autogroups confine it to one session.

Even with real-time priority, a probe that slept 4 ms at a time on each core was delayed by 20 to 84 ms up to 23 times a second. That probably explains the rest of the difference from the simulator.
A first guess was that each excursion would coincide with such a stall. In the first two runs of 100 + 100 only two thirds did, because shorter delays suffice.
