# A station that refused every selection raised no alert

- **Found by** a model tester of the connectors.
- **Symptom.** 25 setpoints of a master with a slow clock were refused, and neither point 112 nor an alert showed it.
- **Cause.** Only a refused execution counted, and a master sends none after a refused selection.
- **Fix.** A refused selection counts as a refused command.
- **Test.** The end of `test_master_switches_over_and_back_with_time_tagged_commands` in `tests/python/test_iec104.py`.
- **Cost.** None.
