# A rebuild before the first header lost prices and changed weights

**Found by** a model tester of the core, by reading.

**Symptom.** In a test, the first header had the default price, and a total weight that contradicted the opening receipts.

**Cause.** Returned prices need a started log, which started only as the restoration ended, with the newest weights of that interval.

**Fix.** The log starts 15 s before the restoration ends, with the oldest revision of the interval that fits the opening receipts.

**Test.** `rebuild_before_the_first_header_keeps_the_prices_and_the_weights`.

**Cost.** Such a rebuild takes 15 s longer.
