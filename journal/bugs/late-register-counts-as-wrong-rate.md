# A balancing ramp got an exact, late energy register overruled

**Found by** a model tester that checked its record of requests, with `late_register_counts_as_wrong_rate.py`. Release 0.2.0 does not have it.

**Symptom.** A register that was 20 s late counted as having a wrong rate. After two crashes, the site billed 7,242 Wh for 5,071, as an estimate.

**Cause.** The check for a delay counted 64 readings as 64 s. During a ramp, a site reads its battery 12 to 18 times a second.

**Fix.** It compares one reading per second.

**Test.** `delay_explains_late_counts_at_every_rate_of_readings` fails without the fix. The script passes.

**Cost.** None measured.
