# The removal of a key had the time of its signature

- **Found by** a model tester of the command fixes, in the code. Its fixer found the lost stop.
- **Symptom.** With `--no-publish` and a fast clock, a removed key could stop the fleet through a cut-off gateway until that date. With a correct clock, a valid stop
  at a cut-off gateway was voided if it was given between the signature and the publication. A gateway also witnessed a removed key's stop in the seconds before it noticed its partition.
- **Cause.** Nodes compared an order's date with the signature's, although a removal takes effect when it is published. A round from before the stop counted as evidence that the gateway knew all published revisions.
- **Fix.** `fleet publish` records the publication in one more revision if the removal is dated over 2 s off, and nodes use that time. A node keeps the stops that it has voided
  in memory, because it applies the removal first. Without a gateway majority, a gateway witnesses an order only after a round that started later.
- **Tests.** `removal_that_is_signed_at_another_time_counts_from_its_publication`, `isolated_stop_outlasts_a_removal_exactly_if_that_is_published_after_it`,
  `removed_key_stops_nothing_through_a_gateway_that_has_not_noticed_its_partition`, `adding_a_key_again_revives_none_of_its_voided_stops`.
  `stop_outlasts_a_removal_that_was_signed_before_it_and_published_after_it` now has a round between the stop and the publication.
- **Cost.** One more revision. A removal that is posted to the HTTP API has no such record, and voids an undelivered stop that was given less than a round before ([why](../command-order-without-evidence.md)).
