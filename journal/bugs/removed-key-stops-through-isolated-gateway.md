# A removed key stopped the whole fleet through a cut-off gateway

- **Found by** the model that made stops outlast their keys, as a side effect of that fix; the other cases by a model tester (commands), in the code.
- **Symptom.** A gateway that had missed a key's removal accepted that key's stop, which reached every node with the links. So did a stop or release at emptied gateways, and a release at two cut-off gateways of three.
- **Cause.** Countersignatures show that a gateway held an order, but not whether that was before the removal.
- **Fix.** Each revision has a signed time, and gateways check an order's date against the fleet time. An order that is dated after the removal of its key is void, unless a gateway has witnessed it in force in the fleet. Without that exception, a removal that is signed with `--no-publish` and published later would end a delivered stop.
- **Tests.** `removed_key_stops_nothing_through_a_running_gateway_that_has_missed_the_removal`, `removed_key_stops_nothing_through_emptied_gateways_with_few_sites`, `removed_key_releases_nothing_through_a_gateway_majority_that_has_missed_the_removal`, and the guard `stop_outlasts_a_removal_that_was_signed_before_it_and_published_after_it`. The first had its stop at time 1, before any removal; it now dates the stop after the removal and ends the cut-off gateway's round.
- **Cost.** One more signature per order. A stop that only a cut-off gateway has is lost if its date is after the removal's because of a wrong clock.
- **Conflict.** SEC-1 wants no order from a removed key, and DISP-11 wants a stop to need one gateway and to last. Where no node can tell which came first, the stop wins:

| Case | Why the order is unknown |
|---|---|
| The stop is given up to 2 s after the removal | Gateways accept that age |
| The cut-off side has most sites or most gateways | The same messages result if the removal is published after the stop |
| The gateway has rebooted and has no fleet time | It cannot check the date |
| Version 0.2.0 signed the removal | The revision has no time |

No fix exists for a cut-off majority. In one history the removal is published on the other side and the stop follows; in the other, no removal is published yet.
The majority's side receives the same messages in both. It must answer `delivered` in the second, and a delivered stop lasts.
A later fix [dates a removal by its publication](key-removal-counts-from-publication.md).

A model tester of this fix found three faults in it:

| Fault | Fix | Test |
|---|---|---|
| An order that was voided later had already deleted a valid stop | Only a witnessed order, or one whose key is gone, deletes its predecessors | `voided_order_of_a_removed_key_erases_no_valid_stop` |
| A returning gateway witnessed a stop before it had fetched the removal | It does not while a neighbor announces a later revision | `gateway_that_is_catching_up_witnesses_nothing` |
| With half of the sites down, a delivered release ended with an earlier, unpublished removal | A release that all gateways have is witnessed. With a gateway down too, it needs [the publication's record](delivered-release-ends-with-late-publication.md) | `release_of_all_gateways_outlasts_an_unpublished_removal_without_most_sites` |

The cut-off gateway's refusals [end no hold](removed-key-ends-valid-hold.md).
