# Status omitted a stopped site whose battery was under local control at 0 W

**Found by** a model tester that checked its record of requests, with `drained_local_control_not_uncontrolled.py`. 0.2.0 has the bug too.

**Symptom.** The local controller then discharged 800 kW, and status had an uncontrolled power of 0.

**Cause.** Only the drain's check knew that such a battery is not idle. The site's state used another one.

**Fix.** Both use `Device::is_idle`, which excludes local control.

**Test.** `battery_under_local_control_has_not_stayed_idle` failed without the fix. The script passes, also with `--silent` and `--no-drain`.

**Cost.** Status counts the rating of such a battery as uncontrolled, even if it stays at 0 W.
