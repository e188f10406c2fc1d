# Runs on several hosts

## Problem

40,000 sites on up to 1,000 machines that share no disk, get one command line plus an index, and have
clocks tens of milliseconds apart. All traces together must stay under 60 MB.

## Decisions

- **No coordinator.** A host that takes commands over the network would be a remote shell. Each host
  derives the whole fleet from a seed instead. With 40,000 sites and 1,000 hosts on one core, a site
  host had its files written 3.2 s after its launch, and host 0 after 4.4 s. The price is that time 0
  is fixed in advance and that the keys are not secret.
- **Gateways on host 0.** A gateway serves plain HTTP on loopback only. Spreading the gateways would
  need certificates in the lab; the price is that losing host 0 loses all of them.
- **Parts.** Gzipped JSON of delta-coded integers: 11 kB for 40 sites and 60 s with one settlement and
  battery rows every 10 s, which extrapolates to 55 MB for 1,000 hosts and 300 s. `power.csv` alone has
  6,000 rows per minute and host.
- **Outages.** The first version dated an outage from the last stored power sample. The battery
  simulator flushes once a second, so that put the fault up to 1 s early, and a test run failed P1. A
  heartbeat file every 0.1 s now dates it, and the last sample is repeated until then.
- A surplus set of battery rows in the merge came from the simulator's final rows when its runner was
  killed. My first guess, rows at the restart, was wrong. Rows off the common schedule are dropped.

## Time 0 on one host

The settlement origin is signed before any process starts. Waiting for the next interval after a slow
start could take 300 s, so the runner estimates the start-up time and starts again with twice the
estimate if that fails. The first estimate, 40 ms per site and core, failed at 4,000 sites on a loaded
machine, where start-up took between 6.5 and 20 s. It is now 80 ms.

All of this was tested on loopback addresses only, with SIGKILL in place of a loss of power.
