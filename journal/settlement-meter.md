# Discontinuous energy registers

## Problem

A register may read zero or garbage, be reset, roll over, step back or be replaced, also while its site is
down. The first filter had 870 lines and several rules for single seeds. The new one has one idea: a
value that does not continue the accepted one starts a run, and the gap before the run gets the
explanation that is nearest to the integrated power.

## What failed

Failing seeds of the settlement campaign, whose simulated meters start at zero. Such young registers are
the hard case, because a reset, a step back and a 16-bit rollover all fit the same two values.

| Version | Failing seeds | Cause |
|---|---|---|
| A rollover if the wrapped increase is possible | 2 of 200 | After an outage almost any increase is possible: a reset billed 53 kWh that never flowed. A restart within the 5 s of confirmation lost the count since a reset |
| The other register decides between reset and rollover | 7 of 700 | Wrong guess. A young register passes its old value, so it seems to have continued. Four seeds billed 48 to 69 kWh too much |
| In doubt, a reset; a zero is never accepted | 4 of 800 | Power peaks between two readings, so a count from zero exceeded the estimate and passed for a step back |
| One second of slack, and the nearest explanation everywhere | 6 of 600 | Five were resets after a restart in an island, where a site has no time and so takes no readings. One was a power peak between two rows of the trace. The checker now allows for both: 0 of 700 |

The chosen rule can lose the energy before an unobserved 16-bit rollover, but invents none. SunSpec's
registers have 32 or 64 bits, and their rollovers are exact.

## How often to store

Only a reset during an outage makes stored readings matter, because the registers are cumulative. The
first release synchronized a checkpoint every 5 s and sent it to a neighbor. A site now stores its open
reading every 10 s while it moves, and at once at a discontinuity. With an empty disk and a reset together,
the unacknowledged intervals are lost, which the neighbors' copies used to prevent.

## After 20,000 seeds

Of the failures that I analyzed, one took a reset for a step back of 7 kWh, which is now believed only for an eighth
of the value if a reset fits too. Two were resets in the seconds before a reconnected site had the time. Two remain: a
site of over 50 MW with 16-bit registers wraps every few seconds, and the estimate replaces the registers with an error of up to 6%.

## All sites stored at the same time

The period of 10 s first ran from a site's last store, and all sites start to move at the same setpoint. On one machine, 4,000
sites then synchronized their ledgers within the same second. Responses took up to 3.0 s, power was 8 to 15 MW short, and the
gateways suspected a lie. I first blamed the settlement's exchanges, but the slow setpoints recurred every 10 s. The periods now
begin at a phase that depends on the site's id. That reveals nothing, and needs no coordination.

The first version of that leaked: a periodic write occurs only if the battery has moved, and during the clearing it delayed a receipt by
58 ms. The test of non-interference caught it. There is now no periodic write in an interval's first 10 s, so the sites' writes still coincide once per interval.
