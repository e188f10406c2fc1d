# A month of 0.1.0 was closed with today's weights

Found by a model tester of the fleet's tools.

## How it showed

After a resize in January, December's payment was divided into 1,714.29 and five times 857.14, instead of six times
1,000.00.

## Cause

The close used the current revision and the current members.

## Fix

It uses the last capacities under 0.1.0, and the members at the upgrade plus all that have records in the month. That
release dated no revision. So if it has resized a site, or may have added one after the month, the close names the site
and divides a payment for good only with `--final`.

Tests: `old_month_keeps_its_members_and_weights`, `undated_change_of_capacity_is_named`.

## Cost

None.

A model tester later read that the month of the upgrade used the last capacity without that warning. It now has it too
(`operator_payment_of_the_upgrade_month_counts_the_time_before_the_upgrade`).

`--final` then still paid a full share to a site that joined after the month. Two histories give the same manifest, files and ledgers: the site was
enrolled in the next month, or it was enrolled earlier and first started then. So the close names the site. In both it owed no share of the work, because 0.1.0 charged
one only to running sites, so `--final` now pays it none. `--accept ID` states that it was a member. Test: `old_month_pays_no_share_to_a_site_that_joined_later`.
