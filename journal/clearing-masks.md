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

Chosen: 1.45. The same estimator reaches 0.446 on a control whose first shares have no masks. Masks are no
longer debts, so their size affects only how ledgers read and how large a pool record is after a fault.
