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

## Detailed rules

| Column | Meaning |
|---|---|
| `position` | The total of the member's own bill, with the adjustments that it has filed in this time |
| `pool_share` | Its weight's part of the pool, which corrects the gateways' estimate of the fleet's delivery |
| `operator_share` | Its weight's part of `--operator-payment`. Every member owes its share of the work by weight, so the payment must be divided alike |
| `amount` | The sum of those three |
| `previous`, `due` | The amount in the file `--previous`, and the difference to it |
| `max_owed` | The most that the member can still owe for time that it has not stated. It grows while the site is down, because energy that a site finds at its return counts for the time at which it stopped |
| `scope` | The month and its periods, with `(open)` if the last has not ended. A position that does not cover all of it adds `(stated before N)`, where N is an interval, and after `--final` `(share from N)`. A kept amount keeps its scope, with `(kept)` or `(partial)` if it is from an earlier release. `--previous` refuses the output for another or a longer time, and one that lacks rows. That of earlier releases has no such column |

A close is final only if it accounts for every member and every interval. Otherwise it names what is
missing, and exits with 1 unless that is only the end of an open period. It refuses a manifest that is older than the end of a period, or whose weights
are not those that the gateways have signed.

Pass the output that you last paid to the next run, whose `due` is then only the difference. A member that
is missing, withheld or disputed, or whose statement is incomplete, keeps any previous amount.
While a period is missing, all members do. A settled `pool_share` stays until the pool is shared out again.

If a member never answers, `--final` shares the pool out without it. That member is billed its share for
the intervals in which it filed no receipt, and all members bear, by weight, what it has not stated. A withheld
or disputed member still gets nothing more, and the command still names each of them. A position that `--previous` has settled from a statement
stays with its member, also against an older file or without the `--accept` that paid it. `--final` needs that statement again if it covered periods with different weights, or if it was incomplete and either
was not closed with `--final` or precedes a receipt that is now known. After a rebuild of the log, the gateways may lack an absent member's
receipts, so `--final` then needs its file or `--accept ID`. It never omits a period. If the
fleet has stopped for good within a month, close each of its periods with `--period`.

Files alone need no gateway and no key, and also close a period that is still open. With the gateways,
that takes a file of every site that has a receipt in it. A file that is no
valid statement is named and ignored, and one that is older than the member's newest known receipt leaves
the close provisional. Without the gateways, `--final` needs a current file of every member that owes a share.

A retired member owes its share until its period ends. If `fleet retire --force` removed it, its file also
holds the energy that it could not report. That is paid at the prices of its intervals, which `--with-gateways`
supplies, up to the end of the interval in which the removal was published. If a total spans different prices, or a period's end
or the removal, the close asks for `ledger sign --per-interval`.

Sign before starting a removed site again. A restart adds any later energy to the interval in which the site stopped,
and the close then names the member: `--accept ID` counts all of that reading, and `--final` only what an earlier file
states. A file of release 0.2.0 values unreported energy at the site's last known price, so it needs `--accept ID` or a new file.
That release dated no removal, so energy after the first unreported interval counts only with `--accept ID`, and `--final` omits it.

Closing 4,000 members takes 0.6 to 0.9 s on two threads, not counting the download from the gateways.
