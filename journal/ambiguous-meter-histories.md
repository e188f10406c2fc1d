# Meter histories that no reading distinguishes

[Adjustments](adjustments.md) have since replaced the waits and the votes that this describes.

Each row has two histories with the same readings and different true energies, so no rule bills both exactly. The site bills one of them and marks the interval as an estimate.
Found by model fixers, in review. The marks of the first, sixth and seventh row were missing.

| Expected failure | Billed history | Other history | Largest error |
|---|---|---|---|
| `replacement_without_a_serial_number_*` | An exact meter, and a level that is stuck or recalibrated in the outage | Another meter with slightly higher counts | The counts of the outage |
| `level_jump_in_an_outage_*` | A 16-bit register has rolled over | A wide register, and a recalibration of that size | The level's change |
| `first_counts_of_a_new_meter_*` | Zeros stood for no value, and the battery was idle | A new meter has counted, and the level is stuck | The first counts |
| `unobserved_rollover_is_exact_*` | A reset | A rollover whose energy is within the level's step of it | Two steps of the level |
| `reset_while_the_site_is_down_*` | A reset at the start of the outage | A later reset, after energy that the level does not resolve or that cancels out | The outage at the rating |
| `wrong_power_sign_and_a_recalibration_*` | A reversed meter, and one step of a coarse level | A wrong power sign, and a recalibration by one point | None after the level's next steps |
| `reversed_meter_is_exchanged_under_a_balanced_load` | A wrong power sign, and a level that is late by half a cycle | A reversed meter | None after 90 s in one direction |

The second row could be decided when the register later passes 65,536 Wh. That is not done, because the simulated battery's rollover ends in just that way.

Release 0.2.0 billed the first row in the same way, without a mark.

A reversed meter without `--meter-sign` is now also exchanged while the direction alternates, once its net count exceeds what a delay of 90 s and the losses can reverse (`trend.rs`).

**Tests of the marks.** `counts_of_an_outage_that_the_level_does_not_cover_*`, `ambiguous_outages_are_marked`, `false_exchange_is_marked_until_the_level_undoes_it`,
`reversed_meter_is_marked_until_it_is_exchanged`, `energy_before_a_reset_in_an_outage_is_marked`, `rollover_that_only_the_level_shows_is_marked`.

**Cost.** An exact meter without a serial number gets a mark for an outage in which its level is late or the battery has moved both ways.

**Checked.** Each test of a mark fails without that mark, and `reversed_meter_without_the_sign_option_*` without the comparison of trends. The mark of the reading that exchanges the registers had no test, and now has `exchange_that_corrects_earlier_counts_is_marked`.
