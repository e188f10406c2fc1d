# Ratio consensus under churn

## Problem

With 4,000 sites that balance while others crash, a site used its own ratio for the mean 26 to 46% of the time. `diffuse` was late in 1 fault
run of 5, did not balance on a ring, and had a lease scheduler of its own. There, each site used its *own* estimate of the totals, but flows
cancel only if all use the same one. The veto, the retraction, the flooded stop and the fallback all repaired that.

## One lease path

The initiator replaces the gathered curve of a lease by the one from its own ratios, and nothing else in the epochs, the leases or the
takeovers knows the mode. `df7d0591` is the last commit with the [second scheduler](gather-or-diffuse.md).
