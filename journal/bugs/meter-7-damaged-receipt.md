# One damaged receipt cost a site its whole ledger

Found by a model tester (storage).

## How it showed

During `fleet rebuild-log`, a site with one flipped bit renamed its ledger, then the only copy, and was `missing` in the close of earlier periods.
Outside a rebuild, nothing read old receipts, so `ledger export` kept failing.

## Cause

Any corruption led to an empty ledger, on the assumption that the gateways had everything.

## Fix

`database/repair.rs` copies every intact row into a new ledger, continuing after damaged pages, and installs it in a way that survives a crash. Lost rows become gaps,
which are fetched. A single flipped bit is found by trying each against the checksum. A thread reads the whole ledger at the start and once a day.

The tables of release 0.1.0 are copied whole or not at all, because a month with missing rows would look complete. They stay in `corrupt-N.sqlite`.

## Tests

`crates/ledger/tests/ledger/repair.rs`: a flipped bit, an overwritten row, a zeroed page and a truncation.

## Cost

One read of the ledger per start and day. A repair needs space for a second copy. A damaged first page still costs the file.
