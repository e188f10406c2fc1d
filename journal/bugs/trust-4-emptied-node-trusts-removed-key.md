# An emptied node trusted removed operator keys

## Found by

A recorded limit, which the model that fixed it first reproduced on release 0.2.0.

## Symptom

A cut-off gateway restarted empty with its first manifest, and took a stop or a release from a removed key. It kept that
order after it had caught up, in contradiction to the rest of the fleet.

## Cause

An order was judged once. Nothing told a starting node that its manifest was old.

## Fix

Orders are judged again at each revision. Announcements state their gateway's revision. A starting site offers no power
until it has the first one that it hears, and an emptied gateway countersigns nothing before a round with sites at a
revision that it has.

## Tests

`removed_key_stops_nothing_through_an_emptied_gateway`,
`removed_key_releases_nothing_through_a_gateway_that_has_missed_the_removal` and
`emptied_site_offers_no_power_until_it_has_the_gateways_revision`.

## Cost

One byte per announcement.

## What remains

A cut-off emptied gateway still answers such a command with `accepted`, though not `delivered`. A fleet's only gateway
has no other signed revision to compare with, so it relies on catching up within its first round. A running gateway that
is cut off during the removal cannot tell a later stop from an earlier one, and that stop reaches the fleet.
