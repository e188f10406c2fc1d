# Which replicas a full entry site deletes

## Problem

Each period adds a 24th of the members' last receipts to every entry site. At 30,000 the gateway silently stopped sending, which 100,000 sites reach in their
eighth month. From then on the newest periods, the ones that are still to be closed, had no replica.

## Options

| Option | Problem |
|---|---|
| Delete a period once it is closed | The close is offline, so no gateway knows of it. Not built |
| Keep a fixed number of periods | A small fleet would lose what it can keep for years. Not built |
| The site deletes by itself | It knows neither who has retired, nor what a rebuilt log still needs. Not built |
| **The gateway names a replica to delete for each new one at the limit** | |

The order is by period, with retired sites last, because a member can return its own receipts. A replica that the log still needs back is never deleted.
A deletion is a replica with an empty body, so it takes the existing message and store request. One search of an inventory yields 256 candidates.

A fleet below the limit behaves as before. With the limit reached, the test's entry site had none of the new period's receipts before, and has all 10 now.

## Open

An entry site holds its replicas in memory, about 1.6 kB each, or 48 MB at the limit. Above 720,000 sites one period exceeds the limit, so the inlets would have to hold replicas too.
