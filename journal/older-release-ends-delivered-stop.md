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
