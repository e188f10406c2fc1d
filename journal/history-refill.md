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

## Detailed rules

| Table | One row per |
|---|---|
| `power` | Second, with the range of the figures' age. The measured columns are empty while the gateway lacks fresh figures or the majority. `is_command_known` is 0 while it may also miss commands. Two further columns give the number of sites whose mean, and whether the offer curves, came from [ratio consensus](../docs/protocol.md#ratio-consensus). `pending_site_count` counts the unreachable sites that have never connected. `schedule_w`, `recovery_w`, `offset_w` and `override_w`, a plain setpoint, are empty while that layer is not in force. `stored_wh` is that of the status |
| `commands` | Signed command, with its key, its source and its best outcome at any gateway. Renewals are omitted |
| `events` | Outage, return, shortfall, stop, new setpoint, change of the baseline, change of an operator's [limit](../docs/limits.md), lost gateway, dead or restored link, or manifest revision. A shortfall has an event at its start, at each doubling, and at its end, with its duration and peak |
| `scores` | Hour that overlaps the range. The score is 1 minus the summed magnitude of the shortfall over that of the command. A second without figures counts as undelivered. While a gateway is down or cut off, its last command counts until it learns of another |
| `zones` | Change of a [zone's](../docs/zones.md#what-is-reported) limits, or sample of its power |

Each hour of each table has a digest, which the gateway checks for exports and charts, and for all hours once in 80 minutes. At any damage
it keeps the file as `history.damaged-TIME`, and continues with a copy of the intact hours. It then fetches the missing hours from the other
gateways, newest first, at about an hour of `power` a second. So does a gateway with a new or deleted file. The fetched events and commands
are those that the other gateway has seen. With a single gateway, `sqlite3 history.damaged-TIME .recover` prints what is left of those hours.

The copy needs the file's space again. Without that space, status warns until the gateway restarts. A file that still takes
new rows then stays in use, and can be repaired after the restart; any other is replaced by an empty one.
