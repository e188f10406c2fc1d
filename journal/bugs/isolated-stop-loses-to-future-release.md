# A stop at a cut-off gateway lost to an older release with a future date

- **Found by** the model that fixed [the order after a sequence lead](order-lost-after-sequence-lead.md), as that fix's remainder.
- **Symptom.** The release of a stop from a fast clock has that stop's date. It ended a later stop at a cut-off gateway if the links returned after that date.
- **Cause.** The gateway recognized such a release only while its date was still in the future.
- **Fix.** The gateway that accepts a release with a future date signs the true time. The returning gateway compares that with the time at which it accepted its stop.
  This also lets a later release end the stop, which it did not before. The earliest claim counts, so a dishonest gateway can only keep a stop in force.
- **Tests.** `isolated_stop_outlasts_exactly_the_older_releases_whether_or_not_their_future_date_has_passed` replaces the expected failure, which did not run the accepting gateway's step.
  `release_under_a_provisional_time_ends_the_copy_of_its_stop_at_an_isolated_gateway` guards against a first design, which marked every release under a provisional time.
- **Cost.** One signature for such a release. A release has no claim if 0.2.0 accepted it, or if its gateway restarts or stays without an established time until the date has passed. The earlier rule then applies.
