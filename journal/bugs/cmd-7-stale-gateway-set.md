# CMD-7: a running client kept the gateway set of its start

- **Found by** a model tester of the clients area.
- **Symptom.** After gateways were added, both sides of a partition delivered: 4 MW for 2. After one was replaced, a majority delivered nothing.
- **Cause.** The client signed the set that it had read at its start, and gateways never compared it with their manifest.
- **Fix.** A gateway refuses any set but its manifest's with `stale_gateways`, unless the request has `overrides_gateways` and names
  a subset. Statuses and refusals carry the set and its revision, and the client signs that of the newest revision among the
  gateways that answer. This also refuses a mask of 0xffff, which blocked later setpoints for 30 s.
- **Rejected.** A signed "all current gateways" would change the bytes of every HTTP client. The flag guards against an accident,
  so it is unsigned: adding it requires intercepting an operator's request with an outdated set within 2 s.
- **Tests.** `gateways_must_be_those_of_the_manifest_or_an_explicit_subset` and `client_signs_the_current_gateways_unless_the_operator_has_named_others`.
- **Cost.** An HTTP client that names a subset must add the flag. One with a fixed mask is refused after the gateways change.
