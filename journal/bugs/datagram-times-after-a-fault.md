# After a fault, a gateway's datagram times depended on charge levels

**Found** by a model, when two tests of `lab/privacy/tests/side_channels.rs` failed after [the reservation](power-3-both-sides-deliver.md) had landed.

**Cause.** The first suspect was wrong: with the reservation's times made public, both tests still failed. The first differing datagram began an
audit. A charging site's crash raises the fleet's power for under a second, which the gateway's samples of the grid meter missed and the sites'
meters showed. The epoch that ends a reservation put a fourth result into the 1.7 s in which they show it, and four mismatches started an audit.
Whether the transient exceeds the tolerance depends on the charge levels.

The suspect was a second leak, read in the code only. A reservation's release waited for a lease that was not interrupted, and a site that
withholds power interrupts one.

**Fix.** A mismatch must also outlast the 3 s by which meters may lag. A release depends only on whether the lease is a takeover.

**Tests.** `sizes_and_times_do_not_depend_on_charge_levels` and `sizes_and_times_do_not_show_that_a_restarted_battery_is_empty`.

**What remains.** Any mismatch that lasts longer still starts an audit, which a wiretap sees.

**Cost.** The audit of a lie starts about 1.5 s later.
