# A lower command during a retirement was met after 13 s

**Found by** a model tester of [the retirement's ramp](retirement-steps-power.md), with `lower_command_during_retirement_falls_short.py`. That fix caused it.

**Symptom.** A ramp-limited fleet fell 8% short of a command that was lowered 2 s after `fleet retire`.

**Cause.** The command took the retiring site's power down quickly. That power never rises again, but the site still offered its scheduled ramp, and the others relied on it.

**Fix.** It offers at most its current assignment.

**Test.** `retiring_site_offers_no_power_that_a_lower_command_has_taken_from_it` fails without the fix. The script now meets the command in 6.4 s, and the two earlier scripts on retirements still pass.

**Cost.** None measured.
