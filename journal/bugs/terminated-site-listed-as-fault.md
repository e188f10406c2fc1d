# A site that got SIGTERM in an idle fleet was listed as a fault

- **Found by** a model tester of the status. Release 0.2.0 has the bug.
- **Symptom.** The outage list said `fault` instead of `maintenance`.
- **Cause.** An idle site exits after the pass that handles the signal. That pass ran the services only if one was due, so the notice of the drain was rarely sent.
- **Fix.** The signal wakes the services.
- **Test.** `sites_that_are_terminated_in_an_idle_fleet_are_listed_as_maintenance`
- **Cost.** None. The notice is sent once, so a site whose every datagram is lost still counts as a fault.
