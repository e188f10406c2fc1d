# An older release with a future date ended a delivered stop

- **Found by** a model tester of the cluster, with `older_release_ends_delivered_stop.py`.
- **Symptom.** A cut-off gateway released a stop from its fast clock. The majority then delivered another stop, which that release ended when the links returned.
- **Cause.** Only the gateway that had accepted a stop [defended it against such a release](isolated-stop-loses-to-future-release.md), and only until a majority had it. It also gave up if the fast stop was among the successors.
- **Fix.** Every gateway keeps its newest stop until it is released, and judges only the successors in force. A gateway with neither the fleet time nor a majority
  states that at once for a release, so the result does not depend on when its links return.
- **Tests.** `delivered_stop_outlasts_exactly_the_older_releases_that_are_dated_ahead`, `release_without_the_fleet_time_and_a_majority_ends_no_stop_with_another_date`. I saw both fail without the fix.
- **Real processes.** The script passed in 5 of 5 runs, and with `--lead` in 5 of 5.
- **Cost.** Nodes apply the release until the corrected stop arrives from a gateway. If a gateway without the fleet time accepts the release of a stop from a fast clock,
  an earlier stop that only the fast one had superseded can return, and the operator repeats the release.
- **Regression.** A model tester of this fix found that a gateway which had been down since an earlier stop revived it against such a release, although all clocks were correct (`returning_gateway_revives_released_stop.py`, which now passes in 2 of 2 runs).
  The accepting gateway now replaces its statement with the true time, by its boot clock, once it has the fleet time (`returning_gateway_revives_no_stop_that_precedes_a_release_without_the_fleet_time`, which I saw fail).
  If it restarts before that, or the other gateway returns first, the earlier stop still returns, and the operator repeats the release
  (`gateway_that_returns_before_a_release_has_its_true_time_revives_no_stop`). The fix stays, because a lost stop is worse.
- **Remains.** That tester also found two stops that are still lost if the links return after the release's date (`older_release_whose_date_has_passed_ends_no_stop_...`):
  one from the 2 s before that date, and one after the retirement of the release's gateway. No fix was built.
  The first stop looks like a fast one whose date has passed, which that release rightly ends; gateways would have to store when they first held each stop.
  For the second, nodes would need the keys of former gateways. Believing a claim without one would let any site defeat a release.
