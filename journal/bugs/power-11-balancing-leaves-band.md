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

**The drift under a lasting command.** After that fix a site still reached 2.04 points in 600 s at 100 kW. The command moved the mean away
from it, and its second knot offered 0 W, so the sites that seemed further out took the whole command. Beside blocked sites, a site beyond its
safe distance now keeps its capacity share of the command at both inner knots. `lasting_command_keeps_the_sites_in_the_band_beside_owners_limits`
shows it from 20 kW to 1 MW, in both directions.

**Cost.** 4 bytes per sum and per announcement. The totals show how many unbalanced sites are at a limit.
