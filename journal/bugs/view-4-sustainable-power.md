# The sustainable power could not be sustained

Found by model testers of dispatch and of the cluster.

## Symptom

95% of the 15-minute figure lasted 314 s with owners' reserves, and about 820 s when the fast sites were above the mean.

## Cause

The figure summed each site's own optimum, but balancing makes the sites follow the mean. A site with a reserve then
empties early, and the others lack the ratings. A slow site below the mean loses the time until the mean reaches it. A
fitted derating of 3.5% covered only the fleets that it was fitted to.

## Fix

`crates/dispatch/src/sustain.rs` models the path of the mean, and limits the figure to the ratings that remain at its end.
The derating is deleted. The best end level would need a search over many epochs. The mean reserve collapses the figure
when one owner has none, so the end level is the mean plus one standard deviation of the reserves.

## Test

`crates/dispatch/tests/fleet/sustain.rs` has both fleets, and 24 random ones.

## Cost

Four more lanes, about 150 B/s per site by calculation. With mixed reserves the figure is a lower bound. The totals step
by an owner's reserve when the site joins or the owner changes it.
