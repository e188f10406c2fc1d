# Where the time goes

## Release 0.3.0

**Question.** With 4,000 real sites on separate machines, how far is the response over all setpoints from its limit, and
do the machines compute, send or wait meanwhile? One machine cannot say, because 125 sites per core delay each other.
The smallest cluster that leaves the cores mostly idle has 40 machines of 4 cores, and one of 8 for the gateways.

### Method

The product code is that of `7e2d0741`, with the runner of `08d2a976`. Each column is one run on fresh seeds. The network has 40 ms round
trips, 10 ms of jitter and 2% loss each way. Its tunnels use the machines' cores, and the machines' speeds differ by up to a factor of 2.

```sh
options="--sites 4000 --pattern reversal"
nexbridge scenario generate calm $options --seed 36101 --duration 207 --spacing 2.03 --settlement-interval 95 --crash-period 60
nexbridge scenario generate churn $options --seed 36102 --duration 255 --spacing 2.03 --settlement-interval 110 --crash-period 5 \
    --faults kill,gateway-kill,pause --fault-period 42
nexbridge scenario generate storm $options --seed 36103 --duration 90 --spacing 1.013 --settlement-interval 55 --crash-period 1 \
    --initial-soc 40 60
```

`storm` is meant to be handled badly: a reversal and a crash every second, while the fleet balances at full power.
The phases and the cores' shares are the `phases.md` of `scenario check --merge`: each host's power every 10 ms, and its `/proc/stat` every 50 ms.

**The limits** are modelled, not measured. Without a fault, the flood reaches half of the sites in 0.066 s. If each site then writes its full
rating on arrival, the 50 ms lags bring the sum to the command after 0.056 s, because the earliest sites alone have the power for the step;
with each site stopping at its own share, it takes 0.094 s. A setpoint that meets an unknown loss needs a link's verdict (0.2 s),
a gather (0.4 s), a flood (0.1 s) and the lag (0.1 s).

### The table

| Times in seconds | `calm` | `churn` | `storm` |
|---|---|---|---|
| Limit | 0.056 | 0.8 for a setpoint that meets a fault | The same |
| Response over all setpoints: p50, p90, **p99**, slowest | 0.22, 0.26, **0.35**, 1.27 | 0.28, 1.71, **4.78**, 4.90 | 0.86, 3.66, **6.70**, 6.70 |
| Setpoints; those unfinished at the next one | 102; 0 | 126; 10 | 88; 41 |
| Time outside per setpoint, p99 | 0.35 | 3.42 | 5.24 |
| Worst error; time within the tolerance | 3%; 99.4% | 100%; 88.8% | 6%; 51.5% |
| A host's power starts to move: half, 90% and all of the hosts, p50 of the setpoints | 0.07, 0.08, 0.09 | 0.07, 0.08, 0.10 | 0.07, 0.08, 0.10 |
| The same, p99 of the setpoints | 0.07, 0.09, 0.18 | 0.60, 0.61, 1.02 | 0.08, 0.10, 0.30 |
| It has made half of its step: p50 | 0.12, 0.13, 0.16 | 0.12, 0.14, 0.19 | 0.12, 0.13, 0.18 |
| p99 | 0.12, 0.15, 0.26 | 0.97, 0.99, 1.48 | 0.13, 0.17, 0.48 |
| It has made 90% of its step: p50 | 0.16, 0.18, 0.22 | 0.16, 0.19, 0.27 | 0.16, 0.18, 0.24 |
| p99 | 0.17, 1.21, 1.50 | 1.05, 1.85, 1.86 | 0.17, 0.48, 0.97 |
| Cores until 90% of the hosts are there: programs, kernel, interrupts, disk, stolen, idle (%) | 8, 13, 3, 1, 12, 63 | 7, 13, 3, 1, 16, 60 | 9, 15, 3, 1, 16, 56 |
| Save: median, slowest | 6.8, 7.5 | 7.0, 8.7 | 7.1, 15.3 |
| Mean charge by ratio consensus | 100% of the time | 41% | 53% |
| Start-up; CPU of the median site | 9.8; 0.26% | 8.6; 0.32% | 9.2; 0.38% |
| Promises, by the checkers of 0.3.0 | P1 to P4 pass | P1, P3 and P4 pass | P1, P3 and P4 pass |

The kernel's share includes sending and the tunnels. The machines compute for under a tenth of the time, send and receive for a sixth,
and otherwise **wait**: 0.07 s for the links, then 0.09 s for the inverters.

### Why the last ones were last

- **`calm`: a fault, then slower machines.** The slowest response, 1.27 s at 3% short, came 1.5 s after the crash of one site. The next two, 0.35 and 0.34 s,
  were not traced. The long tail of the last phase is 0.04 s. Its p99 of 1.5 s is no delay: in the first 10 s, balancing ramps up and moves single hosts by over a tenth of a step.
- **`churn`: waiting for others.** At the p99, even half of the hosts start only after 0.6 s, so the fleet as a whole waits for the lost sites' lease. After
  a kill or pause of 10%, a reversal takes it to 0 W. Single crashes matter as much: of the 17 responses above 1 s, 8 met a mass fault and 9 only the crash of one site.
  Three of the five last hosts had 42 to 55% of their time stolen, and the other two were 83% idle.
- **`storm`: waiting for others.** The hosts move as fast as in `calm`, and the sum then stays 1 to 6% off, because some site's loss is always unresolved.
  Only one setpoint in two ever settles.

### What follows

The machines mostly wait, so the coordination must change, before any work on the cost per site:

1. Survivors must follow a new command while lost sites still hold their power.
2. The loss of a single site must cost no more than its own power. Its rating is up to 2% of this command, which is twice the tolerance.
3. Only then does the calm response matter, at four times its limit.

### A wrong choice of instrument

The last phase was first 98% of a host's step. Its last host then took 1.2 s at the median setpoint, while the fleet was within 1% after 0.22 s.
Balancing moves a host by a few percent of a step between two setpoints, and the hosts' movements cancel. 90% is above that in all but the first seconds.

## 40,000 sites with settlement's new transport

**Question.** The load rig saves 40,000 virtual sites in 16 s instead of 45 s. Does that hold with real sites, their relays and their
dispatch, and does a settlement still disturb the setpoints? The rig runs neither. 40,000 sites need 100 machines of 4 cores, as for 0.3.0.

One run of `d74ff293`, whose dispatch is still that of 0.3.0, on the same network. Each gateway has a machine of 8 cores, 40 ms and 2% of loss from the
others, with socket buffers of 4 MiB. The earlier run had another seed and other machines, and its gateways shared one machine, so the columns do not isolate the transport's gain.
[The load rig](gateway-store.md) does.

```sh
nexbridge scenario generate large --sites 40000 --seed 36104 --duration 130 --pattern reversal --spacing 3.03 --settlement-interval 70 --crash-period 60
```

| Times in seconds | 0.3.0 | `d74ff293` |
|---|---|---|
| Save: median, slowest. P3 allows 30, and the clearing is now spread over 14 | 24.6, 44.3 | **16.0, 19.0** |
| P3 | Fails for 36% of the sites | Passes |
| Response over all 43 setpoints: p50, p90, slowest. The limit is about 0.09 | 0.39, 0.66, 3.75 | 0.45, **2.80, 5.65** |
| A host's power starts to move: half, 90% and all of the hosts, p50 of the setpoints | 0.11, 0.12, 0.14 | 0.11, 0.12, 0.19 |
| It has made half of its step | 0.18, 0.20, 0.24 | 0.17, 0.19, 0.36 |
| It has made 90% of its step | | 0.22, 0.27, 0.63 |
| Cores until 90% of the hosts are there: programs, kernel, interrupts, disk, stolen, idle (%) | | 14, 26, 6, 1, 9, 44 |
| The gateways' cores during the settlement, without stolen time | | 9 to 20% busy |
| Start-up | | 27 |
| P1 | Passes | **Fails** `truthful_status` once, with figures 10.4 s old. P2 and P4 pass |

**Why the last ones were last: two slow machines, and then waiting for them.** From 8 to 31 s, before any settlement, hosts 54 and 102 had 61 and 65% of their time
stolen, and stalled for 0.4 to 2.3 s at a time. They hold 2% of the sites, but every sum waits for all of its sites.
Status got new figures only every 5 to 10 s, and **all 40,000 sites went to 0 W**, from 19.7 to 21.3 s and from 28.0 to 30.7 s. Both drops came at the end of such a gap,
so I infer that the leases ran out; the logs do not show it. A slow host must cost only its own sites' share.

The settlement still shows: three of the eight setpoints from 70 to 92 s took 1.5 to 4.5 s, while four hosts with 43 to 53% of stolen time were at most 10% idle.
The other five took 0.33 to 0.55 s.

## 4,000 sites with the new takeover

**Question.** The simulator has no stolen time. Does the takeover's gain hold on real machines, on the scenarios of 0.3.0 above?

One run of each at `b0ccde54`, with the same seeds, network and machine sizes. **These machines were quieter:** 5 to 6% of their time was stolen, against 16%. The runs were not alternated,
and the commit also has more entry sites, a shorter epoch period and the spread clearing. So the median's gain is mostly the machines', and the takeover's own gain is in [its entry](takeover.md).

| Times in seconds | `churn`, 0.3.0 | `churn` | `storm`, 0.3.0 | `storm` |
|---|---|---|---|---|
| Response: p50, p90, **p99**, slowest. The limit under a fault is 0.8 | 0.28, 1.71, **4.78**, 4.90 | 0.19, 0.22, **0.90**, 1.35 | 0.86, 3.66, **6.70**, 6.70 | 0.19, 0.26, **1.28**, 1.28 |
| Unfinished responses | 10 of 126 | 0 | 41 of 88 | 2 of 89 |
| Time outside per setpoint, p99 | 3.42 | 0.67 | 5.24 | 0.77 |
| Worst error; time within the tolerance | 100%; 88.8% | 20%; 99.3% | 6%; 51.5% | 3%; 97.4% |
| A host's power starts to move: half, 90% and all of the hosts, p50 of the setpoints | 0.07, 0.08, 0.10 | 0.07, 0.07, 0.08 | 0.07, 0.08, 0.10 | 0.07, 0.08, 0.09 |
| The same, p99 | 0.60, 0.61, 1.02 | 0.07, 0.08, 0.22 | 0.08, 0.10, 0.30 | 0.08, 0.09, 0.23 |
| Half of its step: p50 | 0.12, 0.14, 0.19 | 0.11, 0.12, 0.13 | 0.12, 0.13, 0.18 | 0.11, 0.12, 0.14 |
| p99 | 0.97, 0.99, 1.48 | 0.12, 0.14, 0.39 | 0.13, 0.17, 0.48 | 0.12, 0.13, 0.36 |
| 90% of its step: p50 | 0.16, 0.19, 0.27 | 0.15, 0.16, 0.19 | 0.16, 0.18, 0.24 | 0.15, 0.16, 0.19 |
| Cores: programs, kernel, interrupts, disk, stolen, idle (%) | 7, 13, 3, 1, 16, 60 | 8, 13, 3, 1, 5, 70 | 9, 15, 3, 1, 16, 56 | 9, 14, 3, 0, 6, 68 |
| Save: median, slowest | 7.0, 8.7 | 13.7, 20.2 | 7.1, 15.3 | 12.5, 19.4 |
| Mean charge by ratio consensus | 41% | 42% | 53% | 50% |
| Promises, now with the rules on a fault's cost | | P1 to P4 pass | | P1, P3 and P4 pass |

The fleet no longer waits as a whole: at the p99, half of the hosts start after 0.07 s instead of 0.60 s.

**Why the last ones were last: a fault.** In `churn`, the second to fourth slowest responses (0.90, 0.62 and 0.44 s) met a mass fault that was not yet summed. The slowest, 1.35 s, came 0.5 s
after one site's crash, while a tenth of the sites was down, and was not traced. The last hosts were 68 to 90% idle. The worst error is twice the lost share, as for any reversal that the lost sites do not hear.

Four mass faults are too few for a p99, and none was a partition. The simulator has 2.35 s for `churn` at 1,000 sites, where a single site is a larger part of the tolerance.

### The demo on one machine

`nexbridge demo` with 4,000 sites on a quiet machine of 32 cores, alternately, three times each. The new code is the takeover shortly before `b0ccde54`. A run has 7 setpoints.

| | 0.3.0 | New |
|---|---|---|
| Start-up (s); runs that started twice | 24.5, 17.7, 15.1; 2 | 13.9, 14.3, 14.2; 1 |
| Median response (s) | 0.26, 0.23, 0.19 | 0.22, 0.23, 0.19 |
| Slowest response (s) | 8.37, 6.75, 0.21 | 9.49, 0.28, 0.37 |
| Datagrams (millions); CPU of the median site (%) | 5.3 to 5.6; 0.17 to 0.19 | 7.1 to 7.4; 0.20 |
| P1 | Passes without the rule `calm_tolerance` | Fails that rule in all three |

A slowest response of several seconds is a late excursion from the tolerance, and was not traced in either version.

## 40,000 sites with receipts out of the log

**Question.** Do slow hosts still take the fleet to 0 W, now that lost sites hold and stalling ones move their power into reserve? And do inlets and claims
leave enough room for 100,000 sites? The simulator has no stolen time, and the rig on a few cores measures those cores. The cluster is that of the last run of this size.

One run of `5bcb80e1`, with the same scenario and seed. The machines were others, and the runs were not alternated.

| Times in seconds | `d74ff293` | `5bcb80e1` |
|---|---|---|
| Response over all 43 setpoints: p50, p90, slowest. The limit is about 0.09 | 0.45, 2.80, 5.65 | 0.47, **1.14, 2.94** |
| Longest time outside of a setpoint | | 1.14 |
| Drops to 0 W | 2 | 0 |
| A host's power starts to move: half, 90% and all of the hosts, p50 of the setpoints | 0.11, 0.12, 0.19 | 0.13, 0.14, 0.22 |
| It has made half of its step | 0.17, 0.19, 0.36 | 0.20, 0.23, 0.39 |
| It has made 90% of its step | 0.22, 0.27, 0.63 | 0.26, 0.32, 1.07 |
| Cores until 90% of the hosts are there: programs, kernel, interrupts, disk, stolen, idle (%) | 14, 26, 6, 1, 9, 44 | **22, 37, 8, 0, 10, 23** |
| Save: median, p99, slowest | 16.0, -, 19.0 | 14.7, 16.8, **21.9** |
| Links with a record | | 99.3% |
| A gateway's CPU time in the 30 s of the settlement: settlement thread, link thread | | 2.8 to 4.0, 2.3 to 2.7 |
| Start-up; CPU of the median site | 27 | 30; 0.25% |
| P1 | Fails `truthful_status` | **Fails** `truthful_status` in 39 of 130 rows, and `calm_tolerance` |
| P3 | Passes | **Fails** `metered_energy` at one site: 6,131 for 6,329 Wh, with 183 allowed |

**The machines are busy now, and no longer wait.** With 100 sites per core, a response takes two thirds of all cores, up from under half. The epochs are more frequent (every 0.5 instead
of 0.75 s), and a setpoint has more datagrams and writes; their shares were not measured. The simulator, which has no CPU, answers 100,000 sites in 0.21 s.

**Why the last ones were last: slower machines.** The last hosts of three of the five slowest setpoints had 21 to 45% of their time stolen. From 0.45 s after a setpoint, the largest
error was 7.7%. Epochs took 1 s at first, and up to 4.7 s around the settlement. Their results then omitted up to 230 running sites, which status reported as unreachable.
The period stayed near 0.5 s, and queueing made links look slow, so that they sent more copies: both add load to an overloaded host.

**The gateways are no longer the limit.** For 100,000 sites, the sites' cost per setpoint is: either it falls, or a core gets at most about 65 sites.

A fifth of the sites warned that their bill has an estimate. On one machine, the cause was a new meter that still reads zero at its first power.

## 4,000 sites with holds from recorded facts

**Question.** The takeover, the failure detection, the pulses and the time have all changed since `b0ccde54`. What is the response of the same `churn` on real machines now?
Its four mass faults are too few for a p99, so a second scenario with a fresh seed has one every 13 s. The cluster is that of the first table.

One run of each at `54fccc52`, without a grid meter. The machines had 11 and 15% of their time stolen, against 5% for `b0ccde54`, and the runs were not alternated.

| Times in seconds | `churn`, `b0ccde54` | `churn` | `dense` |
|---|---|---|---|
| Response: p50, p90, **p99**, slowest. The limit under a fault is 0.8 | 0.19, 0.22, **0.90**, 1.35 | 0.21, 0.27, **0.77**, 1.29 | 0.26, 0.70, **2.45**, 3.11 |
| Unfinished responses | 0 of 126 | 0 of 126 | 2 of 101 |
| Time outside per setpoint, p99 | 0.67 | 0.77 | 1.50 |
| Worst error; time within the tolerance | 20%; 99.3% | 20%; 99.2% | 26%; 95.1% |
| A host's power starts to move: half, 90% and all of the hosts, p50 of the setpoints | 0.07, 0.07, 0.08 | 0.07, 0.08, 0.09 | 0.07, 0.08, 0.11 |
| The same, p99 | 0.07, 0.08, 0.22 | 0.08, 0.10, 0.24 | 0.08, 0.11, 0.38 |
| Half of its step: p50 | 0.11, 0.12, 0.13 | 0.12, 0.13, 0.16 | 0.12, 0.14, 0.20 |
| p99 | 0.12, 0.14, 0.39 | 0.13, 0.16, 0.39 | 0.14, 0.18, 1.72 |
| 90% of its step: p50 | 0.15, 0.16, 0.19 | 0.16, 0.17, 0.23 | 0.16, 0.19, 0.30 |
| Cores: programs, kernel, interrupts, disk, stolen, idle (%) | 8, 13, 3, 1, 5, 70 | 9, 15, 3, 0, 11, 62 | 9, 15, 3, 0, 15, 56 |
| Mean charge by ratio consensus | 42% | **99%** | 89% |
| CPU of the median site | 0.30% | **0.36%** | 0.44% |
| Promises | P1 to P4 pass | P1 to P4 pass | P1 to P4 pass |

**`churn` shows no gain in the response beyond the noise.** The new holds removed wrong answers in cases that it does not have. Ratio consensus gained, and the cost per site rose.

**The machines mostly wait. Why the last ones were last: a fault.** The worst error of `dense` came 0.3 s after a setpoint, and 0.5 s after a tenth of the sites was paused.
In the simulator, [sites that are lost during a step](takeover.md) hold an unknown part of it for 2 s; I did not trace these runs' slowest setpoints. Three of the five last hosts also had 33 to 44% of their time stolen.

### The demo on one machine

On a quiet machine of 32 cores, alternately, three times each. A run of 4,000 sites has only 2 setpoints, and one of 2,048 has 5. The candidate keeps its files in memory.

| | `df7d0591` | `3f2d3255` |
|---|---|---|
| 4,000 sites: start-up (s) | 14.9, 14.2, 12.4 | **9.8, 9.8, 10.3** |
| Slowest response (s); runs that pass | 0.22, 0.32, 0.23; 2 | 0.20, 0.20, 0.19; 3 |
| 2,048 sites: start-up (s) | 7.5, 8.5, 7.0 | 6.5, 6.9, 5.9 |
| Slowest response (s); runs that pass | 0.16; 3 | 0.16; 3 |
| CPU of the median site (%) | 0.200 to 0.203 | 0.210 to 0.222 |

## 100,000 sites

**Question.** What breaks first at 100,000 real sites? One machine cannot answer that: on 24 busy cores, the load rig's emulator dropped a sixth of its datagrams,
and under a third of the sites saved. The smallest cluster that leaves the sites' hosts idle time has 65 sites per core: 192 machines of 8 cores, and one for each gateway.

One run of `f77484fb`, built without link-time optimization, which costs about 40% more CPU time in the simulator. It lasts 200 s, with a reversal every 3.03 s and intervals of 75 s.
A tenth of the sites is killed at 106 s, a fifth of the machines is cut off at 131 s, and g0 is killed 9 s into the second settlement. The log's leader was not recorded.

| Times in seconds | `f77484fb` |
|---|---|
| Response over all 66 setpoints: p50, p90, slowest. The limit is about 0.1 | 0.60, 1.10, **8.97** |
| A host's power starts to move: half, 90% and all of the hosts, p50 of the setpoints | 0.14, 0.16, 0.29 |
| It has made half of its step | 0.21, 0.25, 0.53 |
| It has made 90% of its step | 0.26, 0.35, 1.71 |
| Cores until 90% of the hosts are there: programs, kernel, interrupts, disk, stolen, idle (%) | 13, 20, 5, 0, 17, 47 |
| An epoch's duration: in the idle fleet, median, p90 | 2.0 to 2.7, **3.6, 8.4** |
| Time outside after the kill and after the partition | 8.2, 4.4 |
| Save: median, p99, slowest | 16.0, 19.1, 34.1 |
| Links with a record: first and second interval | 99.05%, 98.6% |
| Start-up; CPU of the median site | 34; 0.24% |
| P1 | **Fails** `truthful_status` in 49 of 200 rows, and `lost_share` at 0.3 s after the first setpoint |
| P3 | **Fails** `saved_in_time` at 9 sites, by up to 4 s |

**The gateways keep up, so the rig had measured itself. The machines mostly wait, and it is the tail.** A host has 0.52% of a reversal and the tolerance is 0.5% of it, so the second slowest of 192 hosts decides
the response. Twenty had over 30% of their time stolen. One was saturated throughout, and had all late saves and nearly all unmatched links. An epoch waits for the slowest site, so the takeover
and the status were seconds late, and status omitted up to 250 running sites. The setpoint 0.8 s after the first interval's end was 0.25 s late on all hosts, because every site does that work at once.

### With epochs that tolerate stragglers

**Question.** Do [the changes for starved hosts](stragglers.md) and a period of 1 s keep the promises at that size, also when the log's leader is lost? The simulator has no processor limit. The cluster is the same size.

That run collapsed. **Question.** Which change has caused that? One machine has neither the tunnels nor hosts of unequal speed. The smallest cluster with the same density and several slow hosts has 12,000 sites on 24 machines.

| 12,000 sites, one run of 20 setpoints each, in this order | `f77484fb` | Before those changes | With them |
|---|---|---|---|
| Datagrams per site and second: before and during a settlement | 18, 23 | 16, 20 | 16, 17 |
| An epoch's duration: median, p90 (s) | 0.81, 1.68 | 1.14, 1.88 | 0.74, 0.90 |
| Response: p50, slowest (s) | 0.32, 2.90 | 0.34, 1.10 | 0.28, 0.44 |

That size did not collapse, and the changes helped there. In the simulator they added 27% to the datagrams once all hosts stalled.
**Question.** Is the collapse gone at 100,000 sites, now that the shorter timeouts and the cap on the period are reverted?

Both runs have seed 47202, a period of 1 s and link-time optimization. The gateway that had sent the most in the first settlement, taken for the log's leader, is paused for 20 s from 9 s into the second.
**Each run had other machines,** so no difference is a change's own. Some machines of the second were of an older type, and one gateway of the third had 53% of its time stolen in the first settlement.

| Times in seconds | `5c275474`, with the changes | `8b6e1e92`, without |
|---|---|---|
| Response over all 66 setpoints: p50, p90, slowest | 1.77, 60, **78** | 0.67, 1.96, **8.96** |
| A host's power starts to move: half, 90% and all of the hosts, p50 of the setpoints | 0.14, 0.15, 0.35 | 0.15, 0.17, 0.37 |
| It has made half of its step | 0.20, 0.22, 0.71 | 0.22, 0.28, 0.68 |
| It has made 90% of its step | 0.26, 0.30, 2.03 | 0.28, 0.39, 1.47 |
| Cores: programs, kernel, interrupts, disk, stolen, idle (%) | 22, 31, 5, 0, 7, 35 | 14, 23, 5, 0, 18, 40 |
| Datagrams that the median host sent (millions); the first run had 2.4 | 4.6 | 2.9 |
| An epoch's duration: median, p90 | 7.1, 10.4 | 4.4, 9.3 |
| Time at 0 W | **About 70** | None |
| Save: median and slowest of the first interval | 18 and 103, over both | 26.9, 44.8 |
| The same of the second | | 48.4, and a sixth had not saved after 58 |
| Links with a record: first and second interval | | 76%, 13% |
| Start-up; CPU of the median site | Over 62; 0.38% | 40; 0.28% |
| Promises that fail | P1, P2, P3 | P1 (`truthful_status`), P2, P3 |

**100,000 sites do not keep the promises, and nothing that was changed after the first run shows a gain at that size.** I had expected the longer period to cut the traffic by a quarter. It did not:
the first run's period had stretched by itself, and sites repeat their requests for as long as an epoch is open.

What stands in the way:

- **An exact sum waits for the slowest of 100,000 sites.** The last hosts had 42 to 72% of their time stolen. Shorter timeouts add load where it is highest. An epoch that closes at a deadline, without the late sites, is not built.
- **Settlement has no margin.** The third run's first interval was 11 s slower than the first run's. I could not separate its starved gateway from the changes to the bulk links. With the leader paused, almost no site saved until 11 s after its return. That is not traced.
- **An initiator that is heard but gets no sums is never replaced,** which kept the second run at 0 W.

## 4,000 sites with pooled evidence of losses

**Question.** Gateways now date a loss together, and the links, zones and schedules have changed the protocol. What do `churn` and `dense` take on real machines now? The cluster is that of the first table.

The first attempt started up to 21 s after its time 0, by my mistake, and is discarded. The second ran the three columns in this order **on the same machines**, once each and without a grid meter.
The last two were up only just after time 0.

| Times in seconds | `churn`, `8b6e1e92` | `churn`, `f77484fb` | `dense`, `8b6e1e92` |
|---|---|---|---|
| Response: p50, p90, **p99**, slowest. The limit under a fault is 0.8 | 0.26, 0.41, **1.74**, 2.34 | 0.26, 0.53, **1.83**, 2.24 | 0.27, 0.70, **2.66**, 3.46 |
| Time outside per setpoint, p99 | 1.42 | 1.83 | 2.60 |
| Worst error; time within the tolerance | 25%; 96.2% | 21%; 95.9% | 25%; 93.0% |
| A host's power starts to move: half, 90% and all of the hosts, p50 of the setpoints | 0.07, 0.08, 0.11 | 0.07, 0.08, 0.11 | 0.07, 0.08, 0.12 |
| Half of its step | 0.11, 0.14, 0.21 | 0.11, 0.14, 0.21 | 0.11, 0.14, 0.22 |
| 90% of its step | 0.15, 0.18, 0.28 | 0.16, 0.19, 0.30 | 0.16, 0.20, 0.38 |
| Cores: programs, kernel, interrupts, disk, stolen, idle (%) | 10, 16, 4, 0, 19, 51 | 9, 15, 3, 0, 19, 53 | 9, 15, 3, 0, 17, 56 |
| Mean charge by ratio consensus | 96% | 85% | 82% |
| CPU of the median site | 0.42% | 0.41% | 0.46% |
| Promises | P1 to P4 pass | P1 to P4 pass | P1 to P4 pass |

**The two builds do not differ beyond the noise, and the machines matter more than either.** With 11% of the time stolen, the same scenario had a p99 of 0.77 s.
The machines mostly wait. Of the ten last hosts of the new build, four had over half of their time stolen, and five were over 50% idle. I did not trace those setpoints.

## Release 0.4.0

**Question.** No two releases have run alternately on the same machines, and the machines have mattered more than the builds. What does 0.4.0 gain over 0.3.0 in `churn`,
on three fresh seeds? And what is its calm response over 300 setpoints? One machine starves 4,000 sites, so the cluster is that of the first table.

Both releases ran in the order of the columns **on the same machines**, without a grid meter, and 0.4.0's checker judged both. 0.4.0 is `0edd4f41` without its last fixes: those of an overdue
initiator and of the watchdog's notice. The fix of a node's withdrawal came later too.

```sh
options="--sites 4000 --pattern reversal --spacing 2.03 --crash-period 5 --faults kill,gateway-kill,pause --duration 205 --settlement-interval 85"
nexbridge scenario generate churn $options --seed 48101 --fault-period 42    # and 48102, 48103
nexbridge scenario generate dense $options --seed 48104 --fault-period 13
nexbridge scenario generate calm --sites 4000 --pattern reversal --spacing 1.013 --seed 48105 --duration 306 --settlement-interval 130 --crash-period 60
```

| `churn`, 101 setpoints per run. Times in seconds | 48101: 0.4.0 | 0.3.0 | 48102: 0.4.0 | 0.3.0 | 48103: 0.4.0 | 0.3.0 |
|---|---|---|---|---|---|---|
| Response: p50, p90 | 0.20, 0.29 | 0.22, 1.67 | 0.21, 0.30 | 0.23, 1.88 | 0.18, 0.29 | 0.22, 2.30 |
| **p99**, slowest. The limit under a fault is 0.8 | **1.71**, 2.25 | **3.97**, 4.27 | **0.47**, 0.61 | **5.36**, 6.05 | **0.72**, 1.15 | **5.04**, 7.07 |
| Time outside per setpoint, p99 | 1.28 | 3.44 | 0.47 | 4.86 | 0.72 | 4.15 |
| Worst error; time within the tolerance (%) | 22; 97.9 | 100; 87.4 | 12; 99.5 | 101; 86.5 | 5; 98.8 | 100; 84.8 |
| Mean charge by ratio consensus (%) | 93 | 25 | 99 | 37 | 95 | 49 |
| Save: median, slowest | 14.2, 21.3 | 6.7, 9.2 | 14.0, 21.2 | 6.6, 9.1 | 14.1, 20.8 | 7.0, 7.7 |
| CPU of the median site (%) | 0.38 | 0.27 | 0.38 | 0.28 | 0.36 | 0.27 |
| Promises that fail | None | P1 | None | P1 | None | P1 |

Over all 303 setpoints, the p99 is **0.75 s against 5.04 s**, and 3 responses took over 1 s against 54. A fourth would have put the p99 above 1 s, so the goal is met without a margin,
and one run of three misses it. The costs are 38% more CPU time and a save that takes twice as long. 0.3.0 fails only the rules that it did not have: those on a fault's cost and on the calm tolerance.
Some host's recorded stall covers 48 to 73% of each run of 0.4.0, but no rule needed that excuse.

| 0.4.0. Times in seconds | `churn` 48101 | 48102 | 48103 | `dense` | `calm` |
|---|---|---|---|---|---|
| Response: p50, p90, **p99**, slowest | Above | Above | Above | 0.20, 0.42, **1.22**, 2.32 | 0.18, 0.24, **0.37**, 0.62 |
| A host's power starts to move: half, 90% and all of the hosts, p50 of the setpoints | 0.06, 0.07, 0.09 | 0.06, 0.07, 0.09 | 0.06, 0.07, 0.08 | 0.06, 0.07, 0.08 | 0.06, 0.06, 0.08 |
| The same, p99 | 0.07, 0.09, 0.25 | 0.07, 0.09, 0.26 | 0.08, 0.09, 0.30 | 0.07, 0.10, 0.40 | 0.07, 0.08, 0.20 |
| Half of its step: p50 | 0.11, 0.12, 0.16 | 0.11, 0.12, 0.17 | 0.11, 0.11, 0.14 | 0.11, 0.11, 0.16 | 0.10, 0.11, 0.14 |
| p99 | 0.12, 0.17, 0.63 | 0.12, 0.15, 0.41 | 0.12, 0.14, 0.61 | 0.12, 0.17, 1.02 | 0.12, 0.13, 0.30 |
| 90% of its step: p50 | 0.15, 0.16, 0.23 | 0.15, 0.16, 0.25 | 0.14, 0.16, 0.20 | 0.15, 0.16, 0.25 | 0.14, 0.15, 0.19 |
| Cores: programs, kernel, interrupts, disk, stolen, idle (%) | 10, 15, 3, 0, 9, 63 | 10, 15, 3, 0, 9, 63 | 9, 14, 3, 0, 6, 67 | 9, 14, 3, 0, 8, 66 | 11, 16, 4, 0, 8, 61 |
| Promises that fail | None | None | None | None | None |

These machines had half the stolen time of the previous table's, which probably explains the lower figures. Nothing since then was shown to shorten the tail.

**The machines mostly wait: 0.06 s for the links, and 0.09 s for the inverters. Why the last ones were last: a fault.** The two slowest responses of `churn`, 2.25 and 1.71 s, belong to setpoints within 0.1 s
of the kill of a tenth of the sites. The third, 1.15 s, met no mass fault and was not traced. Two of the three slowest of `dense` came within 0.6 s after a mass fault, and the slowest, 2.32 s, was not traced.

**What stands in the way.** Sites that die during a setpoint's flood hold an unknown part of its step until their inverters revert, 2 s later. [No message shows which part](slowest-setpoints.md).
Only a grid meter or a shorter revert timeout can end that wait.

`calm` is at three times its limit of 0.056 s. Four of its five last hosts were last in the first 5 s, while balancing ramps up, and the fifth had 74% of its time stolen.

### Against the baseline, on one machine

`c8e0f9e` and 0.4.0 ran `churn` alternately with 4,000 sites on 32 cores, for 104 s and 52 setpoints, with the seeds 48201 to 48203. The p99 of so few is the slowest. **Neither series is a clean comparison.**

| p50 and slowest response over all setpoints (s) | 48201 | 48202 | 48203 |
|---|---|---|---|
| Quiet host: `c8e0f9e` | Lost | Lost | Lost |
| `0edd4f41` | 0.24, 2.27 | 0.23, 2.48 | 0.24, 1.23 |
| Host with 8 to 35% of its time stolen: `c8e0f9e` | 1.92, 25.0 | 0.40, 5.83 | 0.39, 3.71 |
| `8554f979` | **Not finished after 260 s** | **Not finished after 260 s** | 0.41, 2.73 |

In the first series the checker could not read the baseline's records, and my script hid that error. The baseline's own p99 was 0.39 to 0.42 s, but it omits the 8 to 12 setpoints that met a fault.
All three quiet runs of 0.4.0 broke P1, by up to 4% of the command, and kept P3 and P4. They used 1.7 times the baseline's CPU time, the runner included. So a starved host hurts 0.4.0 more,
and the two unfinished runs were not traced.

### Growth

`scripts/time-growth 2000 2000` ran once on 30 cores, beside simulations at idle priority. `fleet add` took 2.2 s, and all sites were in service after 38 s. **Power missed the tolerance** for 8.6 s of 58 s,
and fell to 0 W 5.6 s after the start, presumably while 2,000 processes started on the fleet's own cores. It was not traced, nor repeated with real-time priority.
