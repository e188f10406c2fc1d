# A site with a correct clock booked its energy by a slow provisional time

**Found by** a model tester of the bills, in the code.

**Symptom.** A site that had rebooted in an island with a gateway whose clock was 40 s slow booked its energy 40 s early, without a mark.

**Cause.** The site took the earlier of the provisional time and its wall clock.

**Fix.** If its wall clock is over 1 s later, either may be wrong. The site treats the time as unverified, as after a reset of its clock: it moves power, keeps its readings,
and books them once the time is established or a new header ends an interval by it.

**Test.** `site_with_a_correct_clock_books_no_energy_by_a_slow_provisional_time` failed without the fix. No run with real processes shows this case.

**Cost.** While at most half of the sites are back from a blackout, a rebooted site with a fast clock files only from the next header on.

**Remains.** A rebooted site whose own clock is slow books by it until the time is established.
