# Status gave a drained site's level, and a rekey narrowed its offset

## Found by

A model tester of integrity and privacy, on real processes. The rekey was a recorded limit.

## Symptom

Among 16 sites, the step of the sustainable power at a drain gave the site's level to 1.5 points. A new key drew a new
charge offset, and the totals showed the difference.

## Cause

The sites' noise shrinks with the fleet, and status had three digits. The offset and that noise derived from the key.

## Fix

Status rounds the figure to steps of one site's share, and at most 4%: up by at most 1%, and down by at most 3%. A site
stores the seeds of its first key in the data directory, and beside any later key.

Steps of a quarter of the largest capacity would hide a site in any fleet. They would understate 12 nearly empty sites by
about a quarter (computed), whereas the figure must be within 5% of what the fleet can sustain.

## Tests

`step_of_a_leaving_site_hides_its_level` and `seeds_of_the_first_key_outlast_a_rekey_and_an_emptied_data_directory`.

## Cost

The figure is 1% lower on average in fleets of up to 25 sites. A site has one more private file.

[A later change](level-from-both-directions.md) widened the steps of small fleets.

## What remains

Among N sites, two figures that are each within 5% give the level to about N times 5% of the mean. The expected failure
`step_of_a_leaving_site_hides_its_level_among_four_sites` shows that. Members still receive exact totals. A site that
loses its key and its data directory together draws a new offset.
