# A gateway advised forcing out healthy sites after its recovery

**Found by** a model tester of storage, once.

**Cause.** While it replayed an old rebuild, the gateway listed the sites that this rebuild had awaited, and kept that list for up to a second.

**Fix.** The status names awaited sites only if the list was made after the gateway had caught up.

**Test.** `gateway_that_replays_an_old_rebuild_names_no_awaited_site`.

**Cost.** None.
