# A publication that was repeated during a rebuild discarded confirmed prices

**Found by** a model tester that checked its record of requests, with `price_retry_overtakes_returned_prices.py`.

**Symptom.** The only entry site with a confirmed price returned to a rebuilt log while a client repeated another publication. The price was gone, without an error.

**Cause.** The log ignores prices with a lower sequence than its own, so new ones must wait for all returned ones. Only the gateway that took the request checked
that, and only by the sites' reports. A report reached the log up to a second before its site's prices.

**Fix.** A report names the sequence of the site's prices, and enters the log only after them. The leader itself proposes no publication while a site is awaited or the log is unconfirmed.

**Test.** `publication_that_is_repeated_during_a_rebuild_follows_the_returned_prices`.

**Cost.** A rebuild takes up to 3 s longer, and an entry site's report carries its prices.

## After a restore from backups

Gateways that are all restored from backups look like gateways after a reboot, if the running sites hold nothing newer than the backups. They accept
publications, and the log then ignored the older prices that an absent entry site returned.

The log now keeps the publications since its last replica. If a site returns a list that the log has never applied, the leader proposes `LostPrices`, which installs that schedule
and merges the later publications again. A log that was rebuilt without any replica does not merge, because it cannot tell a lost list from a superseded one.

The model that fixed it saw `publication_after_a_restore_keeps_the_prices_of_an_absent_entry_site` and `returned_prices_yield_to_later_publications` fail without the fix.
With 12 real sites, the price was missing before the fix, and listed beside the later publication after it. The cost is a second copy of each publication in `pool.sqlite`.

## What remains

Headers that are issued before that site returns miss its price. In one history, the gateways reboot and the site is dead. In the other, they are restored, and the site holds a later price.
The gateways see the same disks and messages, and must save within 30 s in the first and wait in the second.
`restored_gateways_apply_the_price_of_an_absent_entry_site` is expected to fail.

Prices that are confirmed while no site is connected exist only on the gateways' disks, as the manual says. No other machine has received them, so only a refusal avoids the loss.
That would fail every publication before the sites' first start or during their outage, which is far more likely than the loss of those disks.
`price_that_is_confirmed_without_a_connected_site_survives_a_rebuild` is expected to fail.
