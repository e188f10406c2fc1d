# Refilling the history from the other gateways

## Problem

A repair parsed SQLite's pages to reach rows below a damaged page, for data that two other gateways also record. It could not see damage
within a page, so one zeroed sector hid or changed rows without a warning. A gateway with a new disk had no history for good.

## Finding damage

| Option | Verdict |
|---|---|
| A checksum in each row | Finds no row that is missing, and rewrites every old row |
| Comparing with another gateway | Their measurements of one second differ |
| SQLite's checksum VFS | A C extension that the bundled build lacks, and every other program would need it |
| **One digest per table and hour** | The sum of the rows' CRC-32, so temporary triggers keep it current, also for late events and deletions |

The price is that damage costs its whole hour. That matters only with a single gateway, where the old repair lost one page.

## Fetching

| Option | Verdict |
|---|---|
| Merging in the client, as for outages | The dashboard keeps its gap, and the number of copies only falls |
| HTTP between gateways | They know neither each other's URLs nor tokens |
| **A channel on the gateways' links** | Authenticated already |

A gap is every hour without a row after a repair, so a new file and a repaired one take the same path. Pages come newest first, and the
progress is the gap's own end, so any gateway can continue and a restart loses nothing. One page of 64 KiB is in flight, twice a second.
Scores are computed again from the fetched power. A gateway's own outages are no gaps: its events of that time would mix with the others'.

The first repair skipped damaged pages by doubling the rowid. With the first and the last page of `power` damaged, it jumped from one to
the other and lost every row. It now asks for each hour that has a digest.
