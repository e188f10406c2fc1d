# Late writes took a small fleet beyond its tolerance

**Found by** three intermittent tests of real processes.

**Symptom.** Power was 1 to 8% above a constant command for tens of milliseconds, and off by up to 18% beside a paced device.

**Cause.** The balancing ramp and the first overdrive pulse after a restart presumed punctual writes. A paced device's lead counted its wait twice.

**Fix.** A site that has seen late writes ramps more slowly, a restarted site resumes without overdrive, and the lead counts the wait once.
[Late writes in a small fleet](../write-jitter.md) has the options and the numbers.

**Test.** `stalls_during_the_balancing_ramp_cost_less_than_the_tolerance`, `stall_causes_no_overshoot_when_a_restarted_fleet_resumes_its_command` and
`lead_counts_the_wait_for_a_paced_write_once`.
