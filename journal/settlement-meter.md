# Discontinuous energy registers

[Adjustments](adjustments.md) have since replaced the waits and the votes that this describes.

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

The write is now unconditional, so it reveals nothing and needs no such pause. An idle site pays one write per 10 s.
Rounds and readings wait in the settlement thread's queue until that write, the interval's end or a register's decrease,
which leaves about 0.2 of 2.3 wake-ups a second. Both figures are computed; I did not time either change by itself.

That version leaked too. The first battery reading after the due time started the write, and the times of readings depend on the
charge level: by up to 0.4 s in the failing seed. A write then delayed a receipt by 18 ms at one level and not at another. A timer
now starts the periodic write and the one at an interval's end.

## Estimates, joint resets and undated readings

Of up to 40,000 seeds (a time limit cut the runs short), 16 failed `metered_energy` and 2 `fair_share`. With field inverters, 17 of 200 failed.

| Cause | Change |
|---|---|
| A sample held a register plus its estimate, and forgot the outage. After a restart the returning register looked like a jump | The sample stores the estimate and the outage's duration: 24 bytes per receipt |
| Each register chose the explanation nearest to the power readings, which is arbitrary at low values | Both registers decide together. Power refutes a continuation only beyond its error. The capacity bounds the net count, so one zero register cannot bill the other's lifetime value |
| A site without the time dropped its readings | It keeps the highest one, and dates it later |
| The index counted zero from 2 s after a measurement, although results on slow links are 3 s old | A sample reaches 2 s beyond the usual age, and steps with the command |
| That longer reach amplified one result that omitted a very large site | The first result with fewer sites is skipped |
| With inverters, the rule omitted the standby energy between the opening receipt and time 0 | The rule accepts it, up to the inverter's offset. The first guess, a noisy power register, was wrong for the six seeds examined |

Afterwards 0 of 10,000 seeds failed `metered_energy`, but under a draft of the rule that also excused rollovers that only a lost
disk had seen, and resets hidden by a pause. The review accepted neither, so those still fail: they were 5 of the 16. With inverters,
5 of 300 seeds were 3 to 7 Wh off before a register that has never counted stopped billing estimates.

Not built: the charge level as a third witness, because ledgers would then hold it; and a receipt at each discontinuity, which fails in a
partition. `reading-replicas.md` covers the readings of a lost disk.

## A reset that needed a power peak

In seed 901607 the register of a 29 MW site fell to 22,323 Wh, while the power readings gave 7,714 Wh. A rollover explained that exactly, but
was not conclusive at such a power, and the allowance for a peak between two readings admitted a reset. That billed 15 kWh too much. A rollover
within the power readings' range now wins over a reset beyond it.

## A pause is an outage too

A restarted site kept its interval open for the first reading, but a paused one closed it at once. The energy that moved until the battery's
watchdog expired then got the price of the interval of its return: 1 kWh in the independent check. A gap of over 3 s between battery events now counts as a restart does.
