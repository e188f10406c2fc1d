# The revert timer expired between writes

**Found by.** A model tester of the area "devices".

**Symptom.** With replies of 0.3 s, a site was at 0 W for up to 28% of the time, and status showed no shortfall.

**Cause.** The timeout was computed once per connection, and for a file of plain addresses before any response.

**Fix.** `driver/watchdog.rs` follows the response time and the last 16 periods between writes. Two long periods raise
the timeout, and it falls when none is left. Commissioning checks the timeout that is then in force.

**Test.** `revert_timeout_follows_the_response_time`.

**Cost and limits.** A slow device holds the power of a crashed site for 3 to 4 s. The first two slow writes can still
let the timer expire.

**Open.** The tester's case with plain addresses failed in 1 of 9 runs after the fix: the fleet was over 5% short for 2% of
the time, with a timeout of 3 s. That run has no trace. In the other eight, writes were at most 1.3 s apart. The likely
cause is that the fast sites' offers move the slow site's assignment by 250 kW between two writes, as they do in 0.2.0.
