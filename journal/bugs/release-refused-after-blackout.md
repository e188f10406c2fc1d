# The survivors of a blackout cannot be released

- **Found by** a model tester (commands), with `release_refused_after_blackout.py`.
- **Symptom.** The survivors of a blackout could be neither released nor commanded.
- **Cause.** A release needed an established time or the command, and the command needed the release.
- **Fix.** A gateway with sites but no established time accepts a release with the date of its stop, which can end no later stop.
- **Test.** `gateway_with_sites_but_no_fleet_time_takes_a_release_with_the_date_of_its_stop`
- **Cost.** One more round trip, and the release's `issued_at_ms` is not the time at which it was given.
