# A record with the pool exceeds 5 kWh among a few very large sites

**Found by** a model, in the simulator. It is open. No bill changes, and the promise of 5 kWh holds on the reference mesh.

**Symptom.** With six sites, three of them 500 times as large as the others, a record with the pool had 15 kWh.

**Cause.** A clearing has 13 exchanges in every fleet, and what they leave unmixed grows with the ratings.

**Attempt.** With 16 or 20 exchanges, all 40 seeds stay below 5 kWh. Every fleet then saves 1 or 2.2 s later, and two or three tests of a site's recovery fail, which I did not trace.
It also only moves the limit to larger ratings. A count that follows from the ratings would have to be equal at all sites across a change of the manifest. I kept 13.

**Test.** `pool_records_stay_small_among_a_few_very_large_sites` is expected to fail.
