# A stored sequence, an issue time, and no disk write before forwarding

[The mesh time](mesh-time.md) has replaced most of this design.

A signed setpoint stays valid as bytes forever. Running nodes refuse a sequence that is not above their
newest, but they keep it in memory only. After a restart of the fleet, anyone who had recorded an old
request could command its power again for its whole lifetime.

The options were compared by reasoning. Only the chosen one was built.

| Option | Cost | Gap |
|---|---|---|
| Store the sequence, then forward | An `fsync` inside every response time, and no setpoints while the disk is full | An empty or old disk |
| Forward, then store the sequence | None on the request path | The same, and a crash between the two steps |
| Check `issued_at` only | The client needs the fleet's clock | A replay within the accepted age, or after the clock steps back |
| A challenge from the gateway | One more round trip, and one signature per gateway instead of one for the mesh | None known |
| **Forward, then store, and refuse what was issued before the gateway started** | A client with a wrong clock signs twice | See below |

The start time covers a lost or outdated sequence file, and the file covers a clock that has stepped
back. A refusal returns the gateway's clock and highest sequence, so the client corrects itself.
`setpoint_is_refused_when_altered_or_replayed_after_a_restart` restarts a real fleet with and without
the file, and the simulator's operator replays its last two setpoints to every restarted gateway.

## Limits that came with it

- A stored sequence of 2^64 - 1 would block the fleet for good. A sequence may therefore be at most
  twice the fleet time in nanoseconds, and revoking the key that signed it clears it.
- Lifetimes of up to an hour were accepted at first. A gateway that was cut off could then deliver a
  setpoint long after the operator had named other gateways, so two components could hold the command.
  Gateways now accept 30 s, and `setpoint --gateways` waits that long. Longer holds are renewals.

## What remains

A replay succeeds only where no running node holds a newer setpoint and the gateway has lost the stored
sequence. It must also look recent: either the gateway's clock has stepped back, or the setpoint was
dated up to 5 s ahead and the restart took less than that. It then lasts at most 30 s, or until the
operator's next setpoint.

Campaign seeds 13286 and 16013 found a wider gap. A restarted gateway judged a replay by a reading of its
wall clock that was 25 ms old and 3 s behind, although the clock had been corrected since. It now reads the
clock for each request.
