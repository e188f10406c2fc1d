# A crash during a salvage could lose the newest entries

**Found by** a model tester of storage, in the code.

**Cause.** Replacing a corrupt `pool.sqlite` takes two steps if its write-ahead log remains. A crash between them left the corrupt file without
its newest commits, and the next attempt deleted the complete copy. A sole gateway has no other.

**Fix.** The complete copy first gets the name `pool.salvaged.sqlite`. Whoever opens the store completes the replacement if that file exists.

**Test.** `start_completes_a_salvage_that_a_crash_has_interrupted`.

**Cost.** None.
