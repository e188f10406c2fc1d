# A random campaign for commands

## Problem

Seventeen known issues concerned the order of commands, and all had been found by reading code. The simulator ran no stop,
no manifest update and no real client: its operator signed setpoints itself, and skipped four of the gateway's checks. A
redesign of the stop would have had nothing to be judged by, because the unit tests asserted dates.

## Options

| Part | Option | Outcome |
|---|---|---|
| The client | Rewrite it as a state machine without I/O | 1,368 lines would have changed before any search had run |
| | Tokio's paused clock | It needs the `test-util` feature, which a workspace build would also give the daemon |
| | **A trait for clocks, timers, tasks, random numbers and requests** | The logic is unchanged. The simulator polls all tasks in the order of their creation, so wake-ups cannot reorder anything |
| Manifest updates | A model of the service | The races between a revision and an order are the point |
| | **The production service, with its jobs inline and its log in memory** | 40 lines |
| The checker | Compare the nodes' registers | It would not survive a redesign |
| | **The clients' commands and answers, and the batteries' power, in true time** | The same checker judges both designs |

Only this campaign starts the two services, so the other campaigns' seeds draw what they drew.

## Wrong guesses

- Equal charge levels are not enough to attribute every watt to a command. The secret offsets differ by up to 1.5 points, so
  islands balanced, and 4 of the first 160 seeds failed falsely. The fleets now start with equal *offset* levels.
- A release in a calm fleet need not be delivered: 0.3.0 rightly refuses it if a newer setpoint overtakes it.
- I expected the search to find the stop's known issues at once. It found none in 600 seeds. Each needs three or four
  coincidences, such as a stop from a fast clock at a cut-off gateway whose links return after that date, and a run lasts 152 s.
  The campaign is evidence against ordinary failures, and no replacement for a model check.

## Result for 0.3.0's design

Seeds 1,000 to 1,599, with 5,533 faults and 13,239 commands, at 1.5 CPU-seconds each. Two failed (0.3%), both by
`superseded_setpoint`, and neither was a known issue. Both need a gateway majority that reboots with equally wrong clocks and
reaches no site. It holds the command, so clients number setpoints by its clock.

| Seed | Clock | What happens |
|---|---|---|
| 1,424 | A day fast | A line that has waited for a connection is numbered a day ahead, and overrides a setpoint that was given 3 s after it |
| 1,557 | 60 s slow | A setpoint is numbered just above the previous one. Once the time is corrected, an older line that has waited outranks it |

They are pinned as histories without random draws in `lab/simulator/tests/commands.rs`. Both follow from taking a setpoint's rank
from a clock that can step.
