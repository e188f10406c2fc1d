# The ramps of lost inverters

## Problem

An inverter with a ramp limit of 10% a second needs up to 10 s to stop after its revert timer has expired. The survivors replaced its power at once, so a lost flow
showed for seconds. That was the [largest class](fault-campaign-classes.md) of the field inverters' failures, and the timeout of 2 s had moved it a second further into P1's range.

## Options

| Option | Verdict |
|---|---|
| Add the time to stop to the hold's latest end | A large mixed fleet would lack the whole lost share for 10 s, although its ramp-limited sites stop from 4% of their rating in 0.4 s. An opposing flow would show as before. Reasoned |
| Sum each site's remaining energy, and take the difference for the lost ones | Exact in the first moment for any set. But the sum is of squared powers, so with one ramp-limited site it gives that site's distance from the mean to any initiator. Not built |
| **Sum the capacity and the ramp limit of those sites, and split the hold by capacity** | Exact for one site, and the mean for many. No term depends on a charge level |

It adds 8 bytes to a sum and to a lease. The holds now share one command, which takes 12 bytes off the lease.

## Results

`lost_ramp_limited_site_stays_within_the_command` passes on its 16 seeds.

Of the 200 field-inverter seeds from 81000000, 31 failed before the [dating by all gateways](loss-dating.md). I reran those with each step:

| Build | Failing, of those 31 | Of all 200 |
|---|---|---|
| With the dating and the grid meter | 27 | Not run |
| Also with the ramps | 24 | Not run |
| With other changes of the links, which redrew the losses | Not counted | 27 |

Those seeds are therefore not fresh. I read the power of 17 failures:

| What remains | Seeds |
|---|---|
| Sites with opposite or unequal powers are lost together, so the split by capacity is wrong | 81000155 |
| The whole fleet loses the command, and its ramp-limited sites stop later than the others | 81000168 |
| A saturated fleet waits for one ramp-limited site, whose offer follows its reach, so a fault's pause in the results pauses the ramp | 81000055, 81000186, 81000192 |
| Slow inverters overshoot a step by 1 to 4%, without any loss | 81000030, 81000040 |

These causes are inferred from the fleet's power and the faults, not from each site's. The other ten are not traced.
