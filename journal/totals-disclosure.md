# What the totals disclose about one unbalanced site

## Problem

A site that returns from maintenance was readable by every member. With 100 sites joining 1,000 balanced ones, the
step of stored energy gave the level to 0.52 points, on joining and on leaving, where a blind guess has 21. Its time to
the band was the fleet's. The goal is 5 points for sites 5 to 30 points from the mean.

The side of the mean cannot be hidden, because the other sites supply the balancing power. It alone leaves about 6.6
points, so a defense may give away almost nothing else.

## Options

| Option | Verdict |
|---|---|
| A persistent secret of up to 10 points on the claimed level | By calculation it leaves about 4 points once the side is known. Not built |
| Every site claims at most 5 points of distance | In a fleet that starts at 20 to 80%, the claimed mean would be a median that balancing flows move, so the ratio mean would drift from the gathered one. Not built |
| A secret balancing speed | P2 allows 5% of slack, which hides 5% of the distance. Not built |
| **Claim at most 5 points, as far as a shared budget of 0.05 points on the mean allows** | Chosen |

The budget is divided by the number of unbalanced sites. It hides 28 points of a 4 MWh site that is alone among 1,000,
and next to nothing in a small fleet or at a common start. Both means sum the same claims, so they still agree. They
can now be 0.05 points from the mean of the offset levels, while a site is over 5 points out.

My first version used only totals that count the site. Its first offer has none, and a test with 200 sites showed that
offer unhidden. The linear estimator had missed it and reported 8.6 points, probably because it cannot use a mixture of
exact and clamped steps. The site now uses any announced totals. With `diffuse` it has none before it takes part.

## Result

200 visits, all sites / smallest fifth / largest fifth:

| Estimator | RMS error (points) |
|---|---|
| The side alone | 6.60 / 7.26 / 5.70 |
| Stored energy on joining | 6.65 / 7.28 / 5.72 |
| Balancing and gross power | 7.09 / 7.55 / 5.84 |
| Sustainable power | 5.68 / 6.23 / 4.80 |
| All together | 6.15 / 6.71 / 4.71 |

The time to the band gives 6.58. What remains beyond the side is the sustainable power lane, and it keeps the largest
sites below the goal. A fifth is only about 32 sites. The step of available power still gives the power limit exactly.

That lane was then computed from the claimed level too, which moves its total by no more than the mean's budget and changes no
power. With 1,000 visits it gives 6.34 / 6.63 / 6.21, all together 6.33 / 6.69 / 6.19, and the side alone 6.33 / 6.63 / 6.17.

## Cost

| Fleet model, time until balanced | Before | After |
|---|---|---|
| One site 20 points below 199 others | 2,695 s | 2,696 s |
| 100 sites at 20 to 80% | 3,823 s | 3,823 s |
| 12 sites at 20 to 80%, 6 seeds | 2,181 to 4,495 s | the same in each seed |

Of campaign seeds 0 to 999, 54 failed before and 53 after: one on the tolerance, the rest on the swing check, and none on
balance. Those fleets are small, so they hide little.

Among 1,000 balanced sites, where the whole distance is hidden, a site 20 points below the mean took 1,390 s and one 28 points
above it 1,810 s, both with and without the defense. A central dispatcher needs 1,385 and 1,804 s.

## Small fleets, and many unbalanced sites

There the budget hides next to nothing, so a restart gives a site's offset level to any member. `e9dfaeee` can lift the budget, so that every site claims at most 5
points. That is the second option above, now built and run once per cell.

| Simulated | With the budget | Without it |
|---|---|---|
| Error of the step of the totals (points), at 43 and 41 restarts in fleets of 8 to 16 sites at 20 to 80% | 0.54 | 13.5 |
| Balance time (s) of 12 sites at 20 to 80%, three seeds | 1,171; 1,838; 2,900 | 1,174; 1,878; 2,888 |
| Its deadline (s) | 1,231; 1,923; 3,068 | The same |
| The same for 60 sites at 40 to 60% | 903 | 903 |
| Time on the mean from ratio consensus, in those four runs (%) | 100, 100, 100, 100 | 91, 87, 78, 98 |

The 13.5 points are those of an estimator that takes the claim for the level. The side alone leaves about 8.7 by calculation, and no estimator has read the knots of so small a fleet.
Balancing costs less than I had expected, at most 2.2%. It was still not kept:

- The published mean becomes a trimmed one, which balancing flows move. Ratios then go stale, and the bound of 0.05 points on the mean cannot hold in a fleet that is spread out.
- The sustainable power is computed from the claimed level. It would be wrong by the hidden energy, and the operator bids by it. Computed from the true level, it leaks that level again.

Noise cannot replace the clamp. A crash is unplanned, so the totals before it and after it differ by exactly one site, unless the other sites' noise changes in that same epoch. Noise that is
redrawn in every epoch averages out, since the metered power predicts the stored energy. By calculation, against 100 epochs on each side it needs 0.6 points on the mean of 100 sites. That was not built.

**The leak remains**, as the manual states. A fix needs a sustainable power that only the gateways can read.
