# A restart of empty batteries overflowed a lane

**Found** by a model in the simulator: 4,000 empty sites that restart together fail `mass_conservation`.

**Cause.** A site that distrusts its reading of 0% and knows no mean kept its capacity in service by moving it to the remainder lane,
which counts single Wh. Above 2.1 GWh the sum wrapped.

**Fix.** That capacity has a lane of its own, in the lane unit. Of the other lanes, the slew demand could overflow from 131,072 sites, so
its scale is now a quarter. The time to the band and the age fit as unsigned sums. Metered power has room for twice the fleet's rating.
The count of withholding sites still wraps at exactly 65,536, which only turns one quick ramp into a regular one.

**Test.** `crates/dispatch/tests/lane_bounds.rs` failed with "lane 15 overflows with 4000 sites at 0%".

**Cost.** 4 bytes per sum and per announcement.
