# Children end through a watchdog, and restarts wait for the drain

## Ending children with their parent

Thousands of processes must end when their parent does, even after SIGKILL.

| Option | Assessment |
|---|---|
| `PR_SET_PDEATHSIG` | Not built. It needs `pre_exec`, which makes Rust use `fork` instead of `posix_spawn`, and it fires when the spawning thread ends. It exists only on Linux. |
| A pipe to each child | Not built. It needs a descriptor per child and code in every site, and a paused child never reads it. |
| One shell that leads the children's process group, reads a pipe from the parent, and kills the group at its end | Chosen. One extra process, and it ends paused children too. |

The watchdog ignores SIGHUP, which the kernel sends to an orphaned group that has a paused member.
Killing both the parent and the watchdog would leave the children running.

On a 32-core machine with a load average of 370 from other jobs, `fleet up` returned after 8.9 s for
4,004 processes, and all 4,000 sites were reachable after 9.2 s. `fleet down` took 0.8 s.

## Rolling restart

40 sites of 1 MW delivered 10 MW while 8 sites and the 3 gateways restarted one at a time. Power is from
the battery simulator's 10 ms trace, one run each.

| Time from SIGTERM to SIGKILL | Lowest power | Samples outside 1% | Time per site |
|---|---|---|---|
| 15 s | 9.752 MW | 143 of 15,407 | 18 s: every site was killed |
| 70 s | 9.997 MW | 0 of 10,805 | 10 to 14 s |

The 15 s rested on the wrong assumption that a drain takes at most 10 s; its limit is 60 s. The control
law also changed between the runs, and no drain in the second reached 15 s, so the timeout alone does
not explain the difference.

The first supervisor also waited for each drain in its main loop, which would have delayed the restart
of crashed processes. It now keeps a deadline per process.

## Two late findings

- On a host with a load average of 3,848, the supervisor stalled for 7 to 28 s, each time just after it had written
  its table of process ids with two `fsync` calls. The table needs no durability, so it is now only renamed into
  position. The cause is inferred, and that load was not repeated.
- A run reserved each gateway's HTTP port by listening on 127.0.0.2. That does not keep the kernel from assigning
  the port on 127.0.0.1: with 200 reservations, 96 of 3,000 other sockets got one, and a test failed that way. A
  socket that is bound to 127.0.0.1 with `SO_REUSEADDR` and does not listen gave 0 of 3,000.
