# The delivered power omits a lost site that ramps down

**Found by** the simulator's campaign with field inverters.

**Symptom.** A lost site's ramp-limited inverter delivers for up to 10 s, and `delivered_w` omits that.

**Why no gateway can know it.** In one history the site's computer fails, and the inverter ramps down after its watchdog. In the other a breaker
opens, and the inverter is at 0 W at once. The gateway receives the same messages in both, and the fleet's power differs by the site's.

**What status says.** `uncontrolled_w` has the site's rating until its watchdog and its commissioned ramp have ended.

**Test.** `status_states_the_power_of_a_lost_site_that_ramps_down` stays an expected failure.
