# Open: a restarted gateway dates a future-dated release at its start

**Found by** a model tester of the clients, with `restart_redates_release_in_lead.py`.

**Symptom.** After the release of a stop from a fast clock, and before any setpoint, the gateways restart. A line of `setpoint -` that has waited for them is refused as superseded, and the fleet stays at 0 W.

**Cause.** The gateway limits the release's date to its own time, and does not store the result.

**Why it is open.** No fix was built; the view would need the release's true time from the stop register. With slow clocks the refusal is new: the gateway then used to date the release too early,
which let an older setpoint run. That was worse.

**Test.** `restart_does_not_date_a_release_that_is_dated_ahead`, an expected failure.
