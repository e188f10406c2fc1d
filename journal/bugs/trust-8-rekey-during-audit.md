# Rekeys of one site suspended its honest neighbor

## Found by

A model tester of integrity and privacy, on real processes.

## Symptom

While a reversed grid meter kept audits running, two rekeys of site 3 suspended site 4 for 10 minutes.

## Cause

A node's record of its sums used link indexes, so it discarded the record whenever its links changed. It then had no
record of the audited epoch, and its other neighbors confirmed that it had not crashed.

## Fix

Each recorded epoch keeps the neighbors that its indexes refer to.

Reading the code showed the same outcome for raised ratings: a site and a gateway with different revisions left a gap on
working links. The gateway now accepts a proof for narrower bounds, and an audit confirms no gap if the members change
while it runs. That last rule has no test of its own.

## Tests

`change_of_a_link_keeps_the_sums_for_an_audit` and `site_that_lacks_its_raised_ratings_leaves_no_gap`.

## Cost

A change of the members can delay the suspension of a silent liar by one audit.
