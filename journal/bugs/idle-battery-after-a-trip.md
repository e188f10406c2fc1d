# A battery that stayed idle after a trip took power beyond the command

**Found** by a model in the simulator: seed 29 of the quick campaign, after another change had redrawn the losses. The fleet charged 77 kW for a command of 28 kW.

**Cause.** The battery reported that it was operating again, but ignored its setpoints. The site's offers restart from 0 W, so no reading showed that until they had
grown, 4 s after the trip's end.

**Fix.** After a reported fault, the site writes the probe of a stuck battery until a reading shows power, for two turns at most. It has the sign of the last
assignment. A steady 0 W meanwhile proves a limit at once. With the usual trial of a higher gain the verdict was 1 s too late.

**Tests.** `battery_that_stays_idle_after_a_trip_is_found_before_it_is_assigned_power`, and seed 29 with the same traffic.

**Open.** A battery whose meter is too coarse or noisy for a probe of 0.1% of its rating gets none, because no site covers for it.

**Cost.** Up to 0.1% of one site's rating until its next reading. An inverter with a precise meter and an unknown deadband can seem limited after a trip, until
the pulse that any small assignment would have needed too.
