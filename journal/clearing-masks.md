# The size of a clearing's masks

## Problem

A record should have an RMS of at most 0.5 MWh. The design asks for masks of three times the energy that the
rating moves in an interval, and expects records of one mask.

## Options

Reference mesh; records are scaled to 300 s intervals.

| Deviation of the first link mask, in that energy | Record RMS / maximum | Key holder's ratio after an hour (bound 0.95) |
|---|---|---|
| 3, at 60 sites | 0.90 / 3.2 MWh | not measured |
| 1.6, at 4,000 sites | 0.53 / 2.4 MWh | not measured |
| 1.45, at 4,000 sites | 0.48 / 2.9 MWh | 0.996; smallest fifth 0.998, largest 0.996 |

My wrong guess was that the design's three is a deviation. Both ends add masks that decay by 3/4, so a record has
the square root of 2 / (1 - 9/16), or 2.1 deviations. The design's figure fits the bound of a uniform mask.

That was the choice for 32 exchanges; see below. The same estimator reaches 0.446 on a control whose first shares have no masks. Masks are no
longer debts, so their size affects only how ledgers read and how large a pool record is after a fault.

## Fewer exchanges

With 32 exchanges 100 ms apart, a site sent 60 datagrams a second instead of 16. A host with 1,000 real sites on 8
cores went from 40% to 98% busy, and responses took 1 to 2 s. My first guess was the priority of the settlement thread;
the load was the cause. The non-backtracking walk halves the error in each exchange, so masks that decay by 3/4 only
delayed it. 4,000 simulated sites:

| Exchanges, period, decay, deviation | Saved, maximum | Record RMS | Largest pool record | Key holder's ratio: all / smallest |
|---|---|---|---|---|
| 32, 100 ms, 0.75, 1.45 | 8.0 s | 0.48 MWh | 0.75 kWh | 0.996 / 0.998 |
| 16, 300 ms, 0.4, 1.7 | 9.0 s | 0.41 MWh | 0.2 kWh | not measured |
| 14, 300 ms, 0.4, 1.95 | 8.1 s | 0.47 MWh | 0.5 kWh | 0.997 / 0.979 |

Chosen: the last. Running sums also no longer wake the settlement thread; I did not measure that by itself. On 4,000
real sites, responses during a clearing then took 0.20 to 0.49 s, against 0.30 to 0.39 s in release 0.1.0.

The cost shows on the geographic mesh with 20% loss and 300 ms round trips: 58% of the links matched instead of 99.9%.
Other changes lie between those two runs, and I have not isolated the cause. Receipts there arrive close to the deadline.
