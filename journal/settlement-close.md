# The close: what a missing or lying member does to the others

## Problem

The first release netted links. A missing member's neighbors stood in for it, and a link between two
missing members or with a dispute was left out. Each link's net is mostly mask, so leaving one out paid
that mask: without two neighbors' statements, one of them was credited 2,299.81 instead of 3.28.

Now each member opens one amount, the sum of its commitments, which is exactly its position. The open
question was the pool. It holds the opposite of all positions, which is the error of the share index. But
the gateways see no amounts, so while a statement is missing nobody can tell that error from the missing
position.

## Options

The figures are those of the four-site example in `crates/ledger/tests/ledger/books.rs`. Its index is 10%
too low in one interval, which is far worse than in a real run. The exact amounts are 24.00, -15.50, -1.50
and -7.00, and site 1's statement is missing. Only the last option was built; the others are computed.

| Option | Sites 0, 2 and 3 get | Largest error | What the error depends on |
|---|---|---|---|
| Share out the whole pool, by weight | 22.21, -5.07, -14.15 | 7.15 | The missing member's position |
| Take the missing member as idle, then share out | 24.00, -1.50, -7.00 | 0 here, where it was idle | Its metered energy, which is as large |
| Hold the pool back | 25.20, 0.90, -2.20 | 4.80 | The index error alone |

Holding it back is the only option in which no member's line depends on another's behavior. Its error is
the same for every kWh of weight, and the next run pays it. With 4,000 owners someone is always missing, so
`--final` exists to stop waiting. It takes the second option, but only for intervals in which the gateways
hold no receipt of that member.

## Amounts beyond the rating

Clamping a claim to rating x time was the first idea. It still pays a liar its whole bound, and the others
would bear that through the pool. So the whole amount is withheld and the member counts as missing. A claim of
1 GWh and the theft of 100 GWh masks then leave every other line at its own position; both are tests.

The bound applies to position plus share, which is what the member claims to have metered. A bound on the
position would withhold an honest site whose rating is 0. It uses the largest rating that the member has had,
because retiring sets the rating to 0, and the period's largest price, because energy that is found after an
outage may get another interval's price.

## Statements that verify by themselves

`ledger close` on a directory of files had to keep working without gateways, also in mid-month. That is why an
acknowledgement holds the running sum of its period's commitments, and a header the period's totals. One
acknowledgement, one header and one opening then prove a member's month, in place of 8,928 receipts.

## Rounding

Rounding each line by itself does not sum to zero. Positions are rounded by themselves, so that a provisional
line is stable. When the pool is shared out, the totals are rounded by largest remainder, and the pool share is
the difference.

## A wrong guess

I first expected a statement only from members with a weight. A site that joins during a period has none, but moves
energy, and a close from files alone shared that energy out as if it were index error. The test of a new owner's
journey caught it. Such a member is now missing too, unless the gateways confirm that it has no receipt.

Following the treasurer's page as a new user showed another: in mid-month the gateways hold no statement yet, and the
close called all 40 members missing. It now leaves an open period out and says so.

## Speed

4,000 members take 0.62 to 0.89 s from files and 0.56 to 0.80 s from the gateways' receipts, on two threads of a loaded
machine (three runs, one gateway, the test profile). A statement file has 2 kB.
