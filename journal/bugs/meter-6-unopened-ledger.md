# A site whose ledger did not open billed all energy to one interval

Found by a model tester (storage, fleet).

## How it showed

After a start on a full disk, 15,616 Wh were billed in an interval whose rating allows 2,778. After `sudo site restore`, energy worth 83.33 was billed as 8.33.

## Cause

The meter and its readings belonged to the account, which existed only once the store had opened. The power was released without it.
`site restore` also left a file that only root could read.

## Fix

The account exists from the start, and works like that of an empty disk: it adopts the gateways' newest receipt and the replicas, records every interval and
replicates it. It builds no receipt. When the store opens, both are merged. A reading that spans an outage gives way to finer ones that arrive later.
A restore by root gives the ledger the directory's owner. A request that takes over 10 s is logged, because a hung disk returns no error.

Holding the power was not built: the site is promised to keep dispatching, and memory can always hold a reading.

## Tests

`crates/settlement/tests/site/recovery.rs`: `site_whose_store_does_not_open_records_every_interval`. The change of owner needs root, and only the real-process script covers it.

## Cost

None in normal operation. A site with no working ledger and no neighboring site loses the division into intervals if it also crashes.
