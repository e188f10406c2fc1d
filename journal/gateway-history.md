# History in SQLite, and a dashboard that polls

## Problem

A gateway kept five minutes of power in memory and 16 to 32 MiB of events. A restart erased the incident that
caused it, and nothing recorded who had sent a command.

| Option | Verdict |
|---|---|
| Leave it to Prometheus | It samples, has no command log, and the dashboard could not read it |
| A CSV file per day | Ranges, the newest events, torn lines and the hourly sums all need code of our own |
| The gateways' replicated log | One history without gaps, but it stops with the majority, which is when it matters |
| **SQLite at each gateway** | Already a dependency. Gaps of one gateway are filled from another by hand |

With ten days of synthetic rows, a second takes 30 bytes, and a setpoint with its event 214. That is 1.8 GB
for 400 days at one setpoint every 10 s. A debug build on a loaded machine exported the 864,000 rows in
2.4 s, and averaged a week for the chart in 0.3 s.

Scores are summed as samples arrive, so an export of a year reads 8,760 rows. A second without figures counts
as undelivered, so that an outage cannot improve a score. Old rows are deleted four per table and second,
which bounds what a clock that jumps years ahead can erase. A damaged file is set aside, because commands
matter more than their history.

## The dashboard

Six tabs froze the outage list: each held an event stream, and a browser opens six connections to a host. A
shared worker or HTTP/2 would have kept the stream, but browsers offer HTTP/2 only over TLS. Polling needs
neither, and gives each part of the page one rule: it is stale when its newest response is overdue.

The browser test found a fault that the unit test had not. After an unmet command expired, one round fell
short of the new command of 0 W, so the event still said that power matched the command again.
