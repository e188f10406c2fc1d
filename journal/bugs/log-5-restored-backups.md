# Restored gateways signed saved intervals again, at old prices

## Symptom

A model tester found it, in the area storage. Gateways that were all restored from backups, and reached no site for 15
s, issued second headers. After a rebuild the backup's price went on.

## Cause

Only `Start` needed a site, only the leader noticed a loss, and a restored header set the prices only if the log had
none.

## Fix

A gateway that distrusts its disk stores that its log is unconfirmed. Until its entry sites or a confirmed gateway vouch
for the log, it issues no header, accepts no receipt and answers no read. Every gateway that lacks a certified header
after a later read index reports `data_lost`. The newest restored header sets the prices.

## Test

`restored_gateways_sign_nothing_before_they_reach_a_site` and `restored_header_replaces_the_prices_of_a_backup`.

## Cost

After a reboot of all gateways, `ledger close` needs one running entry site.
