# An audit holds a few sites at a time

## Problem

`ledger verify` kept about 1 kB per receipt until all were read, in order to compare the two copies of each record. A month of 4,000 sites has 36 million receipts.

## Options

| Option | Problem |
|---|---|
| All sites, one day at a time | An export has no index, and its rows may have any order. Not built |
| Sort the copies in a temporary file | 7 GB of private amounts on a disk, which may be memory. Not built |
| One digest per link | A difference would need both whole histories again, and ledgers of a running fleet always differ at their ends. Not built |
| **One digest per link and 256 intervals** | Only the windows that differ are read again, and compared record by record as before |

A digest is the sum of the keyed hashes of one end's matched records, minus the other's. The key is random per run, and a zero is removed.
Four threads read, and rayon's threads verify. Rayon alone would start any number of sites while it waits for one.

## Result

Synthetic ledgers of a ring (`cargo run --example synthetic_ledgers`), whose receipts have 2 links and no peer signatures. Both versions print the same findings.

| Sites | Intervals | Peak memory before (MB) | After | CPU before (s) | After |
|---|---|---|---|---|---|
| 4 | 8,928 | 64 | 61 | 13 | 13 |
| 40 | 8,928 | 381 | 67 | 137 | 135 |
| 4,000 | 9 | 45 | 24 | 18 | 20 |
| 4,000 | 90 | 395 | 24 | 154 | 148 |

A month of 4,000 sites was not run. It adds at most 420,000 digests to the second row, about 20 MB, and 6 links make a site's receipts a third larger: about 110 MB instead of 35 GB.
Eight exports of a month took 193 MB, because each is parsed whole.
On 3 cores, the first row kept 2.7 busy instead of 2.5, and the third 2.1 instead of 1.3, while other jobs ran.

## The other commands

`ledger export` now writes rows as it reads them. For a month it takes 19 MB instead of 46, and all eight combinations of content and format gave the same bytes.
`ledger close` holds one receipt per member and period, and `statement` and `sign` one site's month, so those are unchanged.

## Open

The time is unchanged: about 1 ms per receipt with 6 links, or 10 core-hours for that month. Most of it is one multiplication per commitment and one verification per
signature, and both could be batched. The memory still grows with one site's selection, by about 7 MB a month for each of the four.
