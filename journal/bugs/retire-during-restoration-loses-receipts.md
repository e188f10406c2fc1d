# `fleet retire` removed a site before it had returned its older receipts

**Found by** a model tester of the cluster under load.

**Symptom.** After a rebuild, a member's `final` row of an earlier period became `missing` for good.

**Cause.** The log acknowledged a final receipt whatever it still lacked of that site, and the site then lost its links.

**Fix.** The leader proposes a final receipt only after the site has returned all others. Entry sites now also
[hold each period's last receipt](forced-removal-after-rebuild-loses-receipts.md).

**Test.** `final_receipt_waits_until_its_site_has_returned_the_older_ones`.

**Cost.** Soon after a rebuild, `fleet retire` may time out and must be repeated.
