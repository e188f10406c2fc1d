# The sustainable power ignored a lower reported capacity

**Found by** a model tester (connectors).

**Symptom.** With batteries that reported 1.6 of 2 enrolled MWh, 95% of the 60-minute figure needed 5.1 MWh of the 4.56 MWh that they held.

**Cause.** Points were converted to energy with the enrolled capacity.

**Fix.** The reading carries the reported capacity, and a lower one scales the site's part of the figure. Dispatch and the fair share keep the enrolled one.

**Test.** `sustainable_power_follows_only_a_lower_reported_capacity`.

**Cost.** A device that reports too low a capacity lowers the figure. Its owner gets a warning.

**Checked.** The test fails without the fix.
