# Prices were moved if their time was a period without colons, or named its zone

- **Found by** a model tester of the operator's tools.
- **Symptom.** `2027-01-11 08-09` and `0800-0900` started at 17:00 UTC, and `18:00[Asia/Tokyo]` at 18:00 UTC. `history --from` ignored such a zone too.
- **Cause.** Only a start with a colon could begin a period, and parsing a civil time discards its zone.
- **Fix.** Such a period is refused like any other. A named zone applies, and an unknown one is refused.
- **Tests.** `doubtful_rows_are_refused_with_their_cause`, `time_that_names_its_zone_is_read_in_that_zone`, `time_that_names_its_zone_is_not_read_as_utc`
- **Cost.** None.
