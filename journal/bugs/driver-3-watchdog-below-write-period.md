# The revert timer expired between writes

**Found by.** A model tester of the area "devices".

**Symptom.** With replies of 0.3 s, a site was at 0 W for up to 28% of the time, and status showed no shortfall.

**Cause.** The timeout was computed once per connection, and for a file of plain addresses before any response.

**Fix.** `driver/watchdog.rs` follows the response time and the last 16 periods between writes. Two long periods raise
the timeout, and it falls when none is left. Commissioning checks the timeout that is then in force.

**Test.** `revert_timeout_follows_the_response_time`.

**Cost and limits.** A slow device holds the power of a crashed site for 3 to 4 s. The first two slow writes can still
let the timer expire.

**Open.** The tester's case with plain addresses still fails in about 1 of 10 runs, and the timer has no part in it. In a
trace, the other sites were at their ratings while a fast one ended its balancing at 500 kW/s. The slow site alone took that
over, by one write every 1.2 s, so the fleet was up to 8% short for a second. A fix needs a lane that tells the fast
sites how quickly the sites with headroom can follow.

That lane was not built. It would change the slew budget of every balancing fleet, and the site itself cannot write faster than its device answers.
