# The end level of the sustainable power

## Problem

One owner of 20 set a reserve of 80%, and the 60-minute power fell from 18.1 to 9.6 MW instead of to 17.2 MW. The figure assumes that
the mean moves to an *end level*, which was the mean of the reserves plus one standard deviation: 21% here. And if a few sites held all
energy, their privacy noise overstated the figure by up to 40%.

## The end level

At the end level `e`, the figure is the lesser of the energy `E(e)`, which falls continuously, and the ratings `R(e)` of the sites that
get that far, which rises in steps. The best `e` is therefore the lowest with `R >= E`.

| Option | Verdict |
|---|---|
| Moments of only the reserves below the mean level | On paper, one owner at 45% among 19 at 10% still costs 23% |
| Two levels from three moments | Exact for two different reserves, and wrong by half for three (on paper) |
| A histogram in rotating lanes | 15 s for steps of 10 points, and a site that joins lacks the table |
| A bisection by the initiator | Its probes are bad figures, so it needs a second set of lanes and a field of the announcement |
| **Each result moves `e` as far as the figure certainly does not fall** | One more lane. No state but the previous result |

Upward, `E` is concave, so the distance to the end level may shrink by `R / E`. The first version used the largest possible slope of `E`
instead, and needed nine results where this needs four. Downward, a lane sums each rating over its squared distance from `e`, which bounds
the ratings that a step loses. Two lanes give the mean `e` of the sites that have one, so that sites which join or merge agree after one result.

## The noise

A site divides its noisy part by the noise's three standard deviations at its share of the previous total, beyond those at its share of
the capacity. That is a function of the noisy part and of public totals, so it reveals nothing more. A lane of squared parts would have
shown the levels' spread. A site's first part for a period, up to 3 s after its start, has no such discount.

## What the old end level had hidden

In the fleet model, the true power over the new figure was 0.875 to 1.03 in 18 fleets of 12 sites, and 0.92 in one without any reserve.
Sites that lag, at their ratings or their reserves, hold the mean back. All others are then below it and share the command largely by
their ratings: sites of 4C moved 1.44 times as fast as those of 2C, and were empty when the rest still had 15 points.

| Correction, fitted on those fleets | True power over the figure |
|---|---|
| Divide a part by the root of its C-rate over the fleet's, while sites lag | 0.97 to 1.19 |
| **The same, unless the sites that are limited by energy are equally fast** | 0.95 to 1.06 |
| The same without the root | 0.95 to 1.13 |

Of 60 fresh fleets with random reserves of up to 80% and C-rates of 1, 2 and 4, 45 then sustained 95% of the figure and not 110%. Eight
sustained 110%, five only 90%, and two less. An earlier onset changed none of those counts, and an exponent of 0.75 saved one fleet and
understated nine more. The old end level was not measured on them. Equal sites get no correction.

## Sharing by capacity beside blocked sites

While any site is blocked, the second knot of the others now holds at least three times their capacity share of the command, weighted by their
distance from the mean. Each cell counts the fleets, of 60, that cannot sustain 95% of the figure, and then those that sustain 110%.

| First seed | Before | After |
|---|---|---|
| 1000, used for tuning | 7, 9 | 0, 14 |
| 2000, used for tuning | 12, 8 | 2, 8 |
| 3000 | 10, 6 | 0, 8 |
| 4000, fresh | 3, 8 | 1, 10 |

| Option | Verdict |
|---|---|
| Blocked sites lose their weight in the mean | No gain, alone or in addition |
| The second share grows with the command | 6 of the 7 remain |
| Twice the capacity share | Too little where most sites at their reserves are in the band, and so are not counted as blocked |
| Remove or halve the correction above | Understates 1 to 5 fleets in 60, but overstates 1 to 3 |

The figure still assumes that the mean falls at a constant speed, although it falls faster as sites reach their reserves.
