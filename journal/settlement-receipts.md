# Receipts instead of replicated records

Supersedes the other `settlement-*.md` entries, which describe the crate of release 0.1.0.

## Problem

Release 0.1.0 paid wrong amounts in ordinary use: 33.99 instead of 2.77 beside a retired site, and
3,392 kWh saved for a position of 2 kWh beside five sites that never returned. Saved records changed when
neighbors lost their disks together. There were three causes, and each had collected patches.

| Cause | Replacement |
|---|---|
| Shares were accrued from sampled power, and corrected only when every site was present | Weight times a public index. The close cancels the index's error |
| A signed mask was a debt until a later clearing returned it | The residual gives the pool whatever the links leave, in the same receipt |
| Neighbors held each other's backups and voted on what was saved | The first receipt in the gateways' log wins |

## Decisions at the site

**Keys.** The old crate kept up to eight former sealing keys in a file and at the neighbors.

| Option | Outcome |
|---|---|
| One data key, wrapped under the current secret | Not built. A disclosed old secret would open every later statement |
| A key per statement, which also holds its predecessor's key | Chosen. 32 bytes per receipt and no key file. A ledger copy opens nothing that it does not contain |

A site that loses key and disk together cannot read its last statement under either option.

**The period's opening** travels inside the receipt that ends the period. A message of its own would
have needed retries, storage and an acknowledgement, which the receipt already has.

**Weights** come only from the acknowledgement. A site's manifest may be old or newer than the period.

**Long absences.** A receipt covers at most 32 intervals and lists the energy of each, so its length
depends only on public counts. Run-length coding would have shown when a site idled.

**Readings after a lost disk.** My first plan stored counters with an offset per meter reset. A rolled-back
disk has a stale offset, so the difference to a newer statement can be negative. Readings are now a chain
of samples with times, which is rebuilt from the last acknowledged sample at every start and adoption.

## Waiting for signatures

200 sites on a geographic mesh, with 20% loss, 300 ms round trips and 200 ms of jitter; no faults:

| Rule | Links with a record | Largest pool record | Save time, median / maximum |
|---|---|---|---|
| 2 s after the last exchange | 91.3% | 2,540 kWh | 29.3 / 33.8 s |
| 4 s after the peer's last message, at most 6 s | 99.9% | 454 kWh | 26.2 / 36.5 s |

Chosen: the second. Totals are exact under both. On that mesh the header, the receipt and the
acknowledgement each cross about 20 hops with retransmissions, and 12% of the receipts miss the 30 s.

## Result

The figures are in `docs/settlement.md`.
