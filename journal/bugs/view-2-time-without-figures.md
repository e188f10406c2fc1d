# Time without a gateway improved the score

Found by a model tester of the clients.

## Symptom

All gateways were paused for 3 minutes of a hold. The score was 0.990 instead of 0.54, the 24-hour chart had no gap, and
the events of the outage had the time of its end.

## Cause

Only recorded seconds were scored, and a hold expires at a gateway that misses its renewals. The chart averaged the
measured seconds. Events took the time at which they were noticed.

## Fix

The first measurement after a gap adds the last command for the whole gap, up to a known stop or another command. The
chart counts seconds without figures as 0 W, and detaches such a step from the line. Stale figures and an expiry are dated
by their deadlines.

## Test

`command_counts_as_undelivered_while_the_gateway_is_down_or_cut_off`,
`events_of_a_pause_have_the_times_at_which_they_happened` and the chart test in `tests/python/test_dashboard.py`.

## Cost

A gateway cannot know that a hold ended while it was down, so its score is then too low. `unmeasured_s` shows that.
