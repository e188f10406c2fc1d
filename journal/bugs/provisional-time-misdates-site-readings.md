# A site that had followed a fast provisional time billed 0 Wh afterwards

- **Found by** a model tester that checked its record of requests, with `provisional_time_misdates_site_readings.py`.
- **Symptom.** A site was cut off for 50 s with a gateway that had rebooted an hour ahead. It then saved 0 Wh per interval while it delivered.
- **Cause.** Its settlement took the provisional time and opened a future interval, and the open interval never moves back.
- **Fix.** Under a provisional time, a site books by the established time that its boot clock carries. After a reboot, it books by its wall clock if that is over 1 s earlier, because a time that is too early does harm only while it lasts. Dispatch still uses the provisional time.
- **Rejected.** Reopening intervals would have to rewrite the stored readings and the neighbors' replicas. Holding the power until the time is established would make dispatch wait for settlement.
- **Test.** `site_books_no_energy_by_a_provisional_time_that_its_own_clocks_contradict`
- **Cost.** A rebooted site whose wall clock is slow enters service when the time is established, or 5 s after the provisional one. In the second case its energy is booked early until then.
- **Remains.** A rebooted site whose own clock is as fast still follows a fast provisional time. A reset clock has [its own entry](reset-clock-books-too-late.md).
