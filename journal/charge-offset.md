# The charge offset

## Problem

Masks cancel in an exact sum. A neighbor therefore computes a site's input whenever it sees all of that
site's live links, and any member does so by differencing the totals when the site leaves or joins. The
input itself must differ from the true level, and by the same amount every time, or it averages out.

## Size

Sites balance their offset levels, and true levels must be within 2 points of the mean. An offset of at
most 0.75 points leaves the control law 1.25 points. It is derived from the site's key, so a restart, a
wipe or a rollback does not draw a new one.

## Distribution

| Offset | RMS error of a key holder (points) | The same if the battery reports whole points |
|---|---|---|
| Uniform in ±0.9 | 0.52 (computed) | 0.479 |
| Random sign, magnitude uniform from 0.1 to 0.9 | 0.544 | 0.504 |
| **Random sign, magnitude uniform from 0.25 to 0.75** | 0.516 (0.520 computed) | 0.504 |

A reading in whole points reveals the offset modulo 1. With the uniform offset, remainders near zero
had only one candidate, which broke the bound of 0.5. Now every remainder has two equally likely
candidates one point apart, so the best possible error is exactly 0.5. The last two rows are from
`privacy audit` on 1,008 sites.

The second row was in use first. With it, an offset level of 0.9 could be a true level of 0 or of 1.8.
P1 requires zero power in the first case and full power in the second, so any taper fell short: a
saturated fleet missed its command for up to 17 s. A bound of 0.75 leaves 0.3 points between the two,
and a 1C battery's taper takes 0.28. Stopping by the true level would have revealed the offset.

The cost is 0.03 points of the key holder's error, whose sampling deviation over 1,000 sites is 0.004
(computed). A magnitude of exactly 0.5 would meet the bound with no margin, and one more bit of
knowledge would reveal the level exactly.

## What it does not cover

A new key draws a new offset, and the totals show the difference between the two. Half of that
difference estimates the offset with an error of 0.37 points (computed). Keeping the old offset would
not help where the old key was stolen, and would need a second secret that survives a wipe.

A true level of 0 or 100% is known without any traffic, so a site's input at that level reveals its
offset. A site's own charge limits apply to its offset level, so stopping at one reveals nothing.
