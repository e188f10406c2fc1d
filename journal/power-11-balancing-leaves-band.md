# Balancing moved sites out of the band

**Found** by a model tester (dispatch): from 1.95 to 2.3 points at a command of zero, beside three large sites at `--max-charge`.

**Cause.** All sites that could move were on one side of the mean. Some kept balancing power at the second knot, so the fleet cleared
toward the outer knot, where the others charge wherever they are in the band.

**Fix.** A new lane counts the unbalanced sites that cannot approach the mean. While there is one, a site that may be in the band keeps at
the second knot only what the last totals show can be absorbed, and moves outward only in the command's direction.

| Tried first | Result |
|---|---|
| Every such site keeps only its share of the command | A slow site among far ones was outside the band after 1,600 s, where 1,069 s suffice |
| The absorbable power, without the new lane | 1,393 s: the far sites caused a deficit, and the slow one yielded |

**Test.** `sites_stay_in_the_band_while_those_beyond_the_mean_are_at_their_owners_limits` now stays at 1.951 points for 600 s at zero.

**Open.** Under a lasting command the split by offset levels still drifts: 1.968 points after 600 s at 20 kW, and 2.04 at 100 kW, in a
fleet of 16 MWh. The `known_issue` test beside it shows that.

**Cost.** 4 bytes per sum and per announcement. The totals show how many unbalanced sites are at a limit.
