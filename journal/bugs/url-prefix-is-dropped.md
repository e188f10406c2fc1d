# A gateway URL lost its last path segment

**Found by** a model tester (connectors), as a lead.

**Symptom.** `--url https://proxy/fleets/north` sent requests to `/fleets/v1/...`.

**Cause.** `Url::join` replaces a last segment without a trailing slash.

**Fix.** The base URL always ends with a slash.

**Test.** `path_prefix_of_the_base_url_is_kept`.

**Cost.** None.
