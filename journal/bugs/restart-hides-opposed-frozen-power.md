# Open: after a site's restart, an opposed frozen power counts as delivered for 90 s

**Found by** a model tester of the devices, with `restart_hides_opposed_frozen_power.py`. Earlier builds never detect this freeze.

**Cause.** The new process has no reading from before the local control. Late registers and a late level after a reversal give the same readings for 90 s.

**Why it is open.** The verdict would have to be stored across restarts. That was not built.

**Test.** `known_issue_restart_hides_an_opposed_frozen_power`, an expected failure.
