# `fleet retire` removed the only running voter, or one whose peer had just failed

**Found by** a model tester of the operator's tools, with `retire_removes_needed_gateway.py`.

**Symptom.** The command exited with 0, and the log was `data_lost` although two gateways held it.

**Cause.** The check let any gateway leave a log that had no quorum at that moment. It also trusted one list of the responsive gateways, which can be 5 s old.

**Fix.** A gateway must show that the remaining voters are a quorum. If it counts one that does not answer the command itself, that must hold for over 5 s.
Voters that only wait for the retiring gateway after their reboot count if that one is down.

**Test.** `g0_can_retire_only_while_the_others_are_a_quorum`, which replaces a test that let a gateway leave a log without a quorum.

**Cost.** Retiring a gateway of a lost majority takes `--force`.

**Two commands at once.** A model tester then retired two of three gateways simultaneously. Each check had counted the other gateway. The command now signs only if the
gateways are still those that it has checked, and otherwise checks again. `simultaneous_retirements_of_two_gateways_keep_the_log` shows it.
