# A site with an old disk filed saved intervals again after a rebuild, and the close was `final`

**Found by** a model tester that recorded clients' requests.

**Symptom.** Three intervals' energy moved into the first, and the close paid -16.89 for 19.04.

**Cause.** A site stated a [continuation](rebuilt-chain-reprices-saved-intervals.md) only if the gateways returned a newer receipt, or after `site restore` of a backup without a pending receipt.

**Fix.** Every restored backup counts, and so does a neighbor's checkpoint with a higher sequence than the ledger's. The site leaves that checkpoint
at its neighbors until it has built a receipt, so a restart finds it again. It builds none before a gateway has answered, because
the close would not recognize one from before the rebuild. The close then calls the member `disputed`.

**Test.** `old_disk_states_from_which_interval_it_has_continued_after_a_rebuild`.

**Cost.** The lost receipts stay lost, because every copy is. A site that reaches none of its neighbors before it has refiled, or whose neighbors have
old disks too, cannot know. One that crashes between sending a checkpoint and storing its receipt states a continuation although it has lost nothing.
