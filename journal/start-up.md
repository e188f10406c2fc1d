# Start-up of many sites on one machine

## Problem

At 125 sites per core, the time until every site is in service grew from 4 s in 0.1.0 to 15 s and more for 4,000 sites.
The runner must sign time 0 before the first process starts, so the demo often started its fleet twice.

## Where the time goes

500 sites on 4 cores of a shared virtual machine, built without LTO unless stated. Equal runs differ by up to 2 s, with the
time that the host steals.

- **The floor is 3.4 to 4.1 s**, measured with 50 sites: 1.5 s until a gateway's first epoch, and three to four more epochs until
  every site has the time, a lease and a counted offer.
- **The rest is CPU time.** The cores are busy for 6 to 7 s, which is 50 ms per site. No function has more than 3%.

| Part, by `perf` | ms per site |
|---|---|
| The main thread in the kernel: `exec`, page faults, files, datagrams | 14 |
| The main thread's code and libraries, without key exchange | 14 |
| X25519: 12 exchanges and 6 public keys per link, since both ends initiate | 5 |
| The ledger and settlement threads, with the gateways' | 9 |
| The network emulator and the batteries | 7 |

A site receives 330 datagrams in its first 8 s, and 105 in 8 s later on. The excess is 80 for the links' first round-trip samples and probes,
78 for settlement (20 distances to a gateway, 18 replicas, 17 relayed requests and replies, and their acknowledgements), 70 for additional
and repeated epoch frames, and 14 for handshakes.

On `tmpfs` the same start took 6.3 s instead of 8.5 s, and 7.6 s of kernel time instead of 14.0 s; release 0.3.0 with LTO took 6.5 s instead of 7.6 s.
A first start called `fsync` 18 times, and an entry site 21 times. Six of those preceded the event loop, and two were in the directory
that holds all keys.

## Changes

| Change | `fsync` calls saved | Why it is safe |
|---|---|---|
| `privacy.json` and both `history-keys.json` are not synchronized while the current key gives their whole content | 6, all that preceded the event loop | The next start writes them again. What a former key gave is synchronized as before |
| A new ledger changes to WAL without a rollback journal | 3 | The file is empty, and its first page is still synchronized |

The first has a price. If the power fails within the kernel's writeback delay of a site's very first start, and the site never runs with
that key again, it has lost these files as if it had lost its disks.

Together, in three alternating runs while the host stole time: 9.9, 10.7 and 9.2 s, against 9.7 s and two runs that were not up after 10.8 s.
Kernel time fell from 18.0 to 19.1 s to 14.5 to 17.5 s. The two changes were not timed apart.

## The runner's estimate

It charged 15 ms per site and core, and so allowed 8.1 s for 500 sites on 4 cores, which took 7.6 to 10.7 s. It now charges 35 ms, which allows 10.6 s.
That corrects the estimate, and makes nothing faster. At the demo's new density, 250 sites on those cores were up after 5.2 s of an allowed 7.9 s.

Choosing time 0 after the start would need no estimate. It was not built, because settlement intervals start at the signed time 0, and the checkers,
the battery traces and the faults that aim at a clearing all rely on that.

## What failed

| Option | Up after (s) | Remark |
|---|---|---|
| None | 10.2, 8.0 | The last process sends its first datagram after 3.8 to 5.4 s |
| The emulator drops everything until all nodes have sent | 9.0, 9.5, 9.0, 8.0 | All have sent after 1.5 to 2.2 s, but the handshakes and the ledgers then delay the first epochs |
| Sites keep the default priority | Not up after 10.8, in 4 runs | They delay the emulator and the batteries |

I had expected that running sites starve the starting ones. They do, but the total work decides, and its order does not.

## What stands in the way

Each of these changes the protocol, and none was built:

- Only the lower id initiates a link's first handshake, and the static exchange is cached: 12 exchanges become 8.
- The first 8 round-trip samples ride on other frames, instead of 48 requests per site.
- A site announces its distance to a gateway once its links are up, instead of after each of them.

## One disk for all sites

500 sites on 4 cores are up after 6 to 8.5 s with their files in memory, so the density alone does not explain 14 s for 4,000 on 32 cores. Each ledger thread
calls `fsync` 9 to 15 times for its schema, its opening receipt and its replicas, and the disk does not grow with the cores. The demo therefore keeps its temporary
files in memory. That is an inference: my one run of 4,000 sites starved beside other jobs, and showed nothing.

Of 57 ms of CPU time per site in the first 11 s of 750 sites, about 20 are the steady cost of that time. No part of the rest is large: 14 ms for settlement's
threads with the gateways' work, 5 for key exchanges and signatures, and 3 for the runner's commissioning.
