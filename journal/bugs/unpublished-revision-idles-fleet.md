# An unpublished revision keeps every restarted site out of service

- **Found by** a model tester (commands), with `unpublished_revision_idles_fleet.py`.
- **Symptom.** After `--no-publish` and a restart, 3 MW was `delivered` and 0 W flowed.
- **Cause.** The gateways announced the revision of their installed file, and the sites waited for an update that no node had.
- **Fix.** A gateway announces at most the revision of its update log.
- **Test.** `starting_sites_wait_only_for_a_published_revision`
- **Cost.** An emptied gateway with a current manifest file announces an older revision until it has fetched the updates. An emptied site that starts then does not wait for them.
