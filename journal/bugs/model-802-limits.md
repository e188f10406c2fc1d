# `sunspec-704` ignored the limits and faults of model 802

**Found by** a model tester of the connectors, by reading the code.

**Symptom.** The site wrote beyond the limit that the battery reported.

**Cause.** The device file listed only those of models 701, 702, 713 and 715.

**Fix.** It also lists both limits of 802, and its states "disconnected" and "fault".

**Test.** `test_battery[limit_of_model_802]`.

**Cost and limits.** None.
