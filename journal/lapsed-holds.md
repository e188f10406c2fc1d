# Holds that lapse, and ranks that outlast the gateways' disks

## Problem

Plain setpoints and offsets share one order of ranks, and only the gateways stored the highest. That gave four wrong answers:

1. An offset ended a plain hold whose client had reached no gateway for 10 s.
2. A restarted gateway could not tell whether its stored rank was a plain setpoint's, and refused all offsets for 8 s.
3. After a blackout, a gateway with an old disk and one that had been cut off revived a superseded hold.
4. A gateway majority with empty disks ran a replaced schedule that a returning site still had.

## Decision

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| How a hold outlasts offsets | A signed end of the hold: a killed client would lock regulation out for hours. A second order in the flood, which changes every acknowledgement and the floor. A longer wait, which only moves the threshold | Nodes record the highest plain rank. A gateway answers `interrupted` if only offsets have followed, and refuses offsets for 4 s. The client signs again |
| The new rank | The present time, which would pass a plain setpoint that is in transit | The newest offset's plus 1, once a gateway majority has acknowledged that offset. Their ranks come with the acknowledgement |
| An old disk | Wait for all gateways, so that one slow boot interrupts every hold. All entry sites store every rank, which is a write to flash per setpoint | Entry sites store their ranks only while the lease lacks a gateway. Otherwise every gateway has the rank, and one old disk hides nothing |
| A site's word on a rank | Merge it into the floor. One liar could then void setpoints | It only keeps a lapsed hold from resuming. A hold that a gateway has taken in this era goes on |
| The schedule's floor | Sites remember every sequence that they have held. A key's holder could plant one that outlasts the key's removal | A gateway tells its sites its floor, and takes the one that most of them state in a new session |

## Result

- The real-process scripts of cases 1 and 4 passed 3 of 3 runs each. Simulated and unit tests replace them.
- The scenario of `--schedule` seed 54 broke `truthful_status` in 16 of 16 draws before, and in none after.
- Of 80 fresh `--schedule` seeds (430,000,000 on), 2 broke `no_swing` before, and one of those after. 15 broke the bound on a fault's cost both times.
- The command campaign passed 400 of 400 fresh seeds (410,000,000 on), and on the final code 300 of 300 (420,000,000 on), with these changes to its checker:

| Rule | Change |
|---|---|
| `overridden_offset` | **Stricter.** It covered a hold's first 10 s, and nothing after a kill. It now covers those whatever the faults, and the whole hold in a calm fleet |
| `superseded_setpoint` | **Looser.** An offset no longer supersedes a plain setpoint |
| `setpoint_followed` | **Looser.** It does not demand an offset from which the fleet has been seen to return to a plain setpoint |

## What went wrong

- At first sites repeated their floor after every change and write. Those datagrams redrew the losses of `--schedule` seed 3, which then left the tolerance for 11 s after three
  batteries had briefly ignored their setpoints. Its scenario breaks P1 in 4 of 12 other draws without this change too. The repetitions were needless, and are gone.
- In one draw of that version, seed 54 followed its offset in time, but ran the schedule only 10 s after the reboot. The gateway reached half of its sites, so it may have waited for an anchor. That draw was not traced.

## Costs and limits

- A site's datagrams to a gateway are about 25 bytes longer. The traffic was not measured.
- A dishonest entry site can keep a hold from resuming after a blackout or a lapse. The client reports each refusal, and a new command works.
- A hold resumes over offsets only while the links between a gateway majority work.
- Sites notice an absent gateway within an epoch or two. A command is not protected against an old disk if the blackout follows sooner, or if every gateway that returns has an old disk and none was absent.
