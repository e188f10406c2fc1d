# A site with a reset clock booked its energy to future intervals

**Found by** the model that fixed [the same for other sites](provisional-time-misdates-site-readings.md).

**Symptom.** A site rebooted without a wall clock, and followed a gateway that was a day ahead before most sites were back. It then billed 0 Wh for a day.

**Cause.** It had no clock that could contradict the provisional time, and the open interval never moves back.

**Fix.** Such a site delivers power, but only keeps its readings with their monotonic times. It books them once the time is established, or once the log's headers
have reached it: then the time is final for settlement anyway. Its highest registers are still stored every 10 s, with a lower bound of the fleet time.

| Alternative | Why not |
|---|---|
| Move no power until then | A site's wall clock must not affect dispatch |
| Book at once, and move the readings back after a correction | Their copies at the neighbors are encrypted and keyed by interval, and a stale one could be billed again |

**Test.** `site_with_a_reset_clock_books_no_energy_by_a_fast_provisional_time`, `site_divides_the_energy_of_an_unverified_time_by_the_true_intervals` and
`second_reboot_with_an_unverified_time_keeps_the_energy_as_an_estimate`.

**Cost.** The wait is long only while at most half of the sites run and no entry site confirms the time. If the site restarts during it, that energy gets the price of
the last interval before the first reboot and is marked as an estimate, even if the provisional time was right. The site keeps at most 16,384 readings, so after some hours
they are further apart.
