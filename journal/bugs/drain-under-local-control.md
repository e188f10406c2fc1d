# A drain succeeded under local control

**Found by** a model tester (connectors), in the code.

**Symptom.** `site drain` reported an idle battery while another controller held it at 0 W, and could start it at any time.

**Cause.** The drain looked only at the power.

**Fix.** Readings under local control do not count toward the 4 s. The command fails and names the cause.

**Test.** `battery_under_local_control_has_not_stayed_idle`.

**Cost.** Drain before you switch to local control.

**Checked.** The test fails without the fix.
