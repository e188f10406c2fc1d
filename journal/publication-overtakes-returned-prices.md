# A publication that was repeated during a rebuild discarded confirmed prices

**Found by** a model tester that checked its record of requests, with `price_retry_overtakes_returned_prices.py`.

**Symptom.** The only entry site with a confirmed price returned to a rebuilt log while a client repeated another publication. The price was gone, without an error.

**Cause.** The log ignores prices with a lower sequence than its own, so new ones must wait for all returned ones. Only the gateway that took the request checked
that, and only by the sites' reports. A report reached the log up to a second before its site's prices.

**Fix.** A report names the sequence of the site's prices, and enters the log only after them. The leader itself proposes no publication while a site is awaited or the log is unconfirmed.

**Test.** `publication_that_is_repeated_during_a_rebuild_follows_the_returned_prices`.

**Cost.** A rebuild takes up to 3 s longer, and an entry site's report carries its prices.

## What remains

Gateways that are all restored from backups look like gateways after a reboot, if the running sites hold nothing newer than the backups. They must then save within 30 s,
whichever entry sites are absent, so the headers can miss a price that only those sites hold. That needs a confirmation at a time when no other entry site was connected.
A later publication then discards the price for the future too, which a merge of the two schedules could avoid; that was not built.
`publication_after_a_restore_keeps_the_prices_of_an_absent_entry_site` is expected to fail.

Prices that are confirmed while no site is connected exist only on the gateways' disks, as the manual says. Refusing them would bill the old price whenever the sites are unreachable, which is far more likely than the loss of those disks.
