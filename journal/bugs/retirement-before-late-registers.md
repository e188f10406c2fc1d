# A retirement made a bill final before late registers had counted

**Found by** a model tester that checked its record of requests, with `retire_loses_late_register_energy.py`. 0.2.0 has the bug too.

**Symptom.** With registers that were 12 s late, a retired site was billed 11,033 Wh for 10,126, and the close was final.

**Cause.** A receipt became final 3 s after the power was idle, whatever the registers did.

**Fix.** Those 3 s start again whenever the registers count faster than standby consumption, for up to 90 s. `register_that_never_stops_counting_does_not_block_the_retirement` guards that bound.

**Test.** `retiring_site_is_final_only_after_its_late_registers_have_counted` failed without the fix. The script passes: it billed 8,940 Wh for 8,932 at a delay of 12 s, and 8,510 for 8,597 at 20 s, both marked as estimates.

**Cost and limits.** Such a site can need more intervals to retire.

**Slow registers.** The same mistake lost the energy since the last refresh of a register that refreshes rarely. The receipt now also waits for the refresh period that the meter has measured,
at most 5 minutes. `retiring_site_is_final_only_after_its_slow_registers_have_refreshed` fails without that. On real processes with a period of 60 s,
it billed 160 to 210 Wh too little before, and exactly afterwards (2 runs each). `fleet retire` then reached its timeout, and had to be repeated.

**Open.** The period is the longest one seen, so one past freeze of slow registers causes that timeout too (`past_register_freeze_delays_retirement.py`, by a model tester).
The fix stays, because a repeated command is better than a wrong bill. `site_with_slow_registers_retires_within_an_interval_and_a_minute` is the expected failure.
