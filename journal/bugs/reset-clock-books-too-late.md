# A site with a reset clock booked its energy to future intervals

**Found by** the model that fixed [the same for other sites](provisional-time-misdates-site-readings.md).

**Symptom.** A site rebooted without a wall clock, and followed a gateway that was a day ahead before most sites were back. It then billed 0 Wh for a day.

**Cause.** It had no clock that could contradict the provisional time, and the open interval never moves back.

**Fix.** Such a site delivers power, but only keeps its readings with their monotonic times. It books them once the time is established, or once a new header
ends an interval by it: then the time is final for settlement anyway. Its highest registers are still stored every 10 s, with a lower bound of the fleet time.

| Alternative | Why not |
|---|---|
| Move no power until then | A site's wall clock must not affect dispatch |
| Book at once, and move the readings back after a correction | Their copies at the neighbors are encrypted and keyed by interval, and a stale one could be billed again |

**Test.** `site_with_a_reset_clock_books_no_energy_by_a_fast_provisional_time`, `site_divides_the_energy_of_an_unverified_time_by_the_true_intervals` and
`second_reboot_with_an_unverified_time_keeps_the_energy_as_an_estimate`.

A model tester broke the first version twice. It took any time up to the interval after the newest header, which a slow time always is, and a site without a header took any time.
`site_books_nothing_by_a_time_that_continues_from_before_a_blackout` and `new_site_opens_no_interval_by_a_fast_unverified_time` show those.
The tester's script then passed its tolerance, but still showed the energy in the wrong intervals: the gateways issued headers by the slow time in the 3 s before its correction.
They now wait up to 8 s once the sites' clocks are ahead (`headers_wait_briefly_for_the_correction_of_a_time_that_the_sites_show_to_be_slow`). A slow time that the vote upholds still counts.

**Cost.** While at most half of the sites run, such a site saves nothing until the running interval has ended, and a new one moves no power until then. The wait is longer if no entry site confirms the time. If the site restarts during it, that energy gets the price of
the last interval before the first reboot and is marked as an estimate, even if the provisional time was right. The site keeps at most 16,384 readings, so after some hours
they are further apart.
