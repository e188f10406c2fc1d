# Discrepancy while a site never returns

## Problem

The present sites see only the sum of the discrepancy and the absent sites' positions. A fleet-wide outage adds seconds of the
whole fleet's power to the former, and they carried it for good. In the `outage` seeds 62000 to 62049 of the
[independent check](independent-check.md), 8 exceeded the bound on the absent sites' debt, the worst with 62.8 kWh against 4.5.

## Options

| Option | Outcome |
|---|---|
| Share out the whole sum | The debt would vanish into the fair shares unreported, and each side of a partition would absorb its own position. Not built |
| Share what exceeds the absent sites' ratings since their last clearing | That is several times their true energy. Not built |
| Give the neighbors additive shares of each checkpoint's position | Exact, but after a power loss they hold different versions, and a constant mask would show them every change. Not built |
| **Each site integrates its position from the rounds, and the rest is its term of the discrepancy** | Chosen |

The rates of a round's sites sum to zero. Sites that resume from checkpoints of different ages therefore leave an error that
grows with the square root of their number, where the discrepancy grows with the number. The terms count from each site's
last correction, so that a biased meter at an absent site does not enter with its whole history.

## When to trust the estimate

The first version always applied it. We had assumed that a site's term is small without a fault. It is up to 2 s of its
balancing power, because the rounds report the start of balancing late, and those errors cancel only with the absent sites'.
In a fleet of 6 to 11 sites, that moved provisional shares beyond the tolerance of `fair_share`.

| The estimate applies | Campaign seeds that fail `fair_share` | 50 `outage` seeds: failures, largest part of the allowed amount, median carried net |
|---|---|---|
| Never | None of 0 to 1499 | 8, 9.73, 8.0 kWh |
| Always | 201 and 875, of 0 to 1499 | 0, 0.58, 2.0 kWh |
| Above 2 s of the absent sites' rating, estimated from their count and capacity | 245, of 0 to 1199 | 0, 0.58, 2.0 kWh |
| **Above 4 s of their rating, summed in a lane** | None of those three | 0, 0.64, 2.1 kWh |

The last row, and the campaign of the third, also have the accrual that follows the target's times. At `4dd4973`, with further
changes to the accrual, 3 of 100,000 campaign seeds fail `fair_share`, against 23 of 110,000 at `d59022d`.

Of 90 further seeds (42012, 42025, 42030 to 42077, 72000 to 72039), 72009 and 72031 failed the check. In both, the site had been
down since an earlier kill when its permanent one began, and the check's bound started at the later time. The others carry 3.3
and 11.7 kWh, where the batteries give that site a position of 4.2 and 11.9 kWh. From the earlier time, the bounds are 9.6 and 25.8 kWh.

## Cost

Two more lanes add 16 bytes to an epoch message. The flooded totals lose 16, because they now omit what only the initiator reads.
A checkpoint grows by 16 bytes.
