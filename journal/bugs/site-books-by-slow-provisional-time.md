# A site with a correct clock booked its energy by a slow provisional time

**Found by** a model tester of the bills, in the code.

**Symptom.** A site that had rebooted in an island with a gateway whose clock was 40 s slow booked its energy 40 s early, without a mark.

**Cause.** The site took the earlier of the provisional time and its wall clock.

**Fix.** If its last established time, continued by its wall clock, is over 1 s later, either may be wrong. The site treats the time as unverified, as after a reset of its clock: it moves power, keeps its readings,
and books them once the time is established or a new header ends an interval by it.

**Test.** `site_with_a_correct_clock_books_no_energy_by_a_slow_provisional_time` failed without the fix. No run with real processes shows this case.

**Cost.** While at most half of the sites are back from a blackout, a site whose clock has gained over 1 s across its reboot files only from the next header on.

**A regression of the first fix.** It applied to new sites too, which then moved no power for up to an interval if their clock was 3 s fast (`fast_clock_idles_new_site.py`, by a model tester of the bills).
`new_site_with_a_fast_clock_books_by_a_provisional_time` and that script cover it.

**Remains.** A site that has never had an established time books by a slow provisional one. A rebooted site whose own clock is slow books by it until the time is established.
