# The fleet is short when a drained site exits

**Found by** a rerun of DRIVER-16's script.

**Symptom.** Power fell to 3.5 of 4.2 MW, in one run.

**Cause.** The fix of POWER-3 reserved at least a lost site's share of the site count, also if it delivered nothing.

**Fix.** The reservation follows what the lost sites offered; see `reservation-for-any-command.md`.

**Test.** `exit_of_a_drained_site_moves_no_power`.
