# A returning gateway revived its own released stop

- **Found by** a model tester of the command fixes, with `returning_gateway_revives_own_stop.py`.
- **Symptom.** A gateway with a fast clock accepted a stop, and was down during its release. When it returned, the fleet stopped again.
- **Cause.** The [previous fix](order-lost-after-sequence-lead.md) took every release with a future date as unordered, even the one with this very stop's date.
- **Fix.** The gateway dates its stop again only if the releases are over 2 s after both the fleet time and the stop's own date.
- **Test.** `returning_gateway_accepts_only_the_release_of_its_own_stop_from_a_fast_clock`. `stop_at_an_isolated_gateway_outlasts_an_older_release_that_is_dated_ahead` has its fast stop again.
- **Conflict.** A release with a still later future date may be that of another stop, so the stop wins as before.
