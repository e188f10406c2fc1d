# The stop is a register of its own

## Problem

At a setpoint of zero, or with none, 6 MW could circulate between balancing sites while status showed 0 W.
No command idled the batteries, and any client could overwrite a zero within seconds.

## Options

They were compared by reasoning, and only the last was built.

| Option | Gap |
|---|---|
| A flag in the setpoint | It changes the signed bytes of every client. In one register ordered by sequence, a setpoint that a cut-off gateway accepts overrides the stop when the partition heals |
| Gateways refuse setpoints and announce the stop in their epochs | A site that loses the gateways forgets it, and islands balance again |
| A manifest revision | It needs the authority's key, which should be offline, and a disk write on every hop |
| **A second signed register, flooded and stored by every node** | 1 message per new session once an order exists, and none before |

The order with the higher sequence wins, and a stop wins a tie. It shares the setpoints' sequence space, so
that a release voids every setpoint before it: otherwise a stop and a release within 30 s would revive the
setpoint that caused the stop. The gateways check a stop against earlier orders only, so no stream of
setpoints can keep it out.

A site with an empty disk could have waited for a neighbor's order before it delivers. That would delay
every restart whose first message is lost. The order is instead sent when the session begins, at least one
epoch before a result can count the site. The test restarts a fleet in which only one site keeps its disk.

Dropping an order when its key is revoked, as for setpoints, would make a key rotation release a stop. Nodes
keep it. The price is that an emptied node cannot verify it, which the manual says.

The order by sequence was later replaced by [causal stops](causal-stops.md).
