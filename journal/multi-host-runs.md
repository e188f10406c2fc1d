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

## Details of a run

`demo` generates and runs 70 s under the reference conditions, and prints the dashboard's address. Its
default size is the lowest of 4,000 sites, 64 per idle core, one per 6 MiB of free memory, and what the file and
process limits allow. Other programs take precedence over the sites, so a build beside it can fail the run. It keeps its files only with `--output`.
Without that or `TMPDIR`, they are in `/dev/shm` if it has 2 MiB per site, so that the sites do not queue for one disk.

1. **Start-up.** Time 0 is in the signed manifest, so the runner estimates it in advance (`--startup-time`).
   If a site is not in service by then, it starts the fleet again with twice the time, up to three times.
2. **Setpoints** go to all gateways over HTTP, with a lifetime of 30 s. The recorded time precedes the signing.
   One is renewed early only if a gateway majority has not taken it, so that renewals hide no failed flood.
3. **Status** is read once a second, from a gateway that holds the command if there is one.
4. **The end.** After `duration_s`, the faults stay as they are until the last complete interval is saved, for
   at most 30 s. The ledgers are read after all sites are killed.

No fault reboots the machine, so a restarted node keeps its [mesh time and anchor](../docs/protocol.md#time) unless it is wiped.

- `hosts.txt` has one IPv4 `HOST` or `HOST:FIRST_PORT` per line. A host binds 0.0.0.0, and uses one UDP port
  per node after its first port, by default 10000.
- Host 0 runs the operator and the gateways, and no site. To put sites on that machine too, list it
  again with another port. A line such as `10.0.0.2 g1` gives that gateway a host of its own.
- A gateway serves HTTPS on the TCP port with the number of its UDP port. Its certificate and token are `api.crt` and
  `api.token` in the work directory's `fleet/`.
- `--start-at` is time 0 on the clock of host 0. Each other host estimates its offset once, and later drift
  is not corrected. The run starts then even if the fleet is incomplete.
- All keys and the token derive from `--seed`, so anyone on the network can impersonate a node.
- There is no relay, and traffic is not counted. Network faults in `faults.csv` only tell the checkers when
  you apply them. Each host applies the other faults to its own nodes.
- Only `scenario check` gives a verdict, and it needs every host's `host-N.part.json.gz`.
- It also prints and writes `phases.md`: when half, 90% and all of the hosts had started to move and had made half and 90%
  of their step, what their cores did meanwhile, and the last host of the five slowest setpoints. A host's step ends at the next setpoint.

After a loss of power, run the same command again with the same work directory. Ledgers, charge levels
and meters resume, and the merge adds a `kill` fault. The simulated batteries fail with their host, so
their power is 0 at once, and their meters can step back by 1 s of energy.
