# A delivered release ended with a removal that was published after it

- **Found by** a model tester of the cluster, with `delivered_release_ends_with_late_publication.py`.
- **Symptom.** With a gateway and half of the sites down, `fleet publish` of an earlier signed removal brought a released stop back.
- **Cause.** Nodes apply the removal before [the record of its publication](key-removal-counts-from-publication.md), and kept only the stops that it had voided.
- **Fix.** They keep the releases too.
- **Test.** `release_of_a_gateway_majority_outlasts_exactly_a_removal_that_is_published_after_it`, which I saw fail without the fix.
- **Real processes.** The script passed all of its 10 trials.
- **Cost.** The fleet is stopped between the two revisions, which can end a hold.
