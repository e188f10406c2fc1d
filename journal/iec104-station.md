# A link layer of our own for IEC 104

## Problem

With the `iec104` crate (0.6), STOPDT during a command froze the station for 15 s or more, STARTDT reset the
sequence numbers, and an idle standby connection was closed every 15 s. Its server could not refuse or close
a connection, so a TCP relay stood in front of it. Our own part executed commands one at a time from a queue
of 16, which dropped the last of a burst of 20, and kept no selection.

## Options

| Option | Verdict |
|---|---|
| Fork the crate | The faults are in its receive handler of 745 lines, which shares one task with the callbacks. We would own a fork and still need the relay |
| Its ASDU codec under our link layer | It rejects unknown causes while parsing, but the station must mirror such a request |
| Bind lib60870 | It conforms, but it is GPL and C, and the tests would lose their independent peer |
| **Write both layers without I/O** | About 200 lines of link layer and 100 of codec for ten types. Timers are tested on virtual time |

Only the last was built. No other Rust library was evaluated.

## Decisions

- Connections are independent. A redundancy group that lets one connection be started would shut out a second
  control centre, and it has no event buffer to hand over, since every point is a current value.
- The protocol has two answers and commands have three. Silence would be the honest "unknown", but masters
  treat it as a dead link. An unanswered command is confirmed negatively once no gateway can accept it any
  more, and point 112 tells the two cases apart.
- Direct execution had to keep working, yet an execution after a deselection must not run. A connection that
  stays in select mode for good was considered. Instead a cancelled selection refuses the next execution only.
- A command without a time tag can wait in the socket of a paused station, and has no age. The station
  notices its own pause on the boot clock and closes the connection.
- The c104 client timed out on 2 of 58 selections, although a trace showed the confirmation 0.1 ms after the
  request. It seems to miss a reply that precedes its wait. With replies that need no gateway delayed by
  1 ms, none of 1,500 failed. Executions are not delayed.
- A master can stop the fleet but not release it, because a stop must outrank every client.

## Detailed rules

A setpoint is refused if another connection has executed a newer one. It is newer if it acknowledges a frame from after the
other's arrival. Otherwise time tags give the order. Without them, a
setpoint is older if its N(R) does not acknowledge a frame that was sent over 1 s before the other setpoint arrived.

Against a stop's release or another station, a setpoint counts from its arrival. If its N(R) omits a frame that is over 1 s old, it counts from
its tag if that is current or fits the N(R), and otherwise from the newest acknowledged frame. A master must therefore process the frames that it receives.

A clock synchronization does not move the master's clock by the time for which it was stalled.
