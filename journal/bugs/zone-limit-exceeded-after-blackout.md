# A zone exceeded its limit after a blackout

**Found by** the [review of the zones](../zones-review.md) for lost disks. Reading that cause showed two more triggers.

**Symptom.** The envelopes of absent sites had passed to the others. After a restart of nearly all nodes the absent sites got theirs back, while slow inverters
still held the raised ones. Real processes exported 3.56 MW from a zone of 3 MW for 17 s.

**Cause.** No node stores a plan, and the gateway guessed whether it knew the newest one:

| Guess | When it was wrong |
|---|---|
| A gateway without stored timeouts belongs to a new fleet | It had lost its disk |
| With most sites in the round, any plan that they have is the newest | Most had restarted, and took the old plan of a site that had been cut off |
| With all sites in the round, no inverter holds an old envelope | A restarted site's inverter was still ramping down |

**Fix.** A suspended epoch queries no zone, so its lanes now count facts. The gateway issues a plan once most sites or most gateways have known the plan in force since
their restart, one site has known it within 5 s, or every battery in a zone is idle. Otherwise it waits out the stop times.

| Option | Result |
|---|---|
| Drop only the first guess | On paper: it leaves the other two triggers |
| Store the plan at the gateways | On paper: an old disk has an old plan, and a write would precede each raise |
| Majorities and idle batteries only (`049b7d86`) | 23 of 580 random fault runs missed the deadline, against 40 of 2,000 before. Of 16 that ran again on the earlier build, 15 passed there |
| **Also one site with a recent plan** | 5 of those 15 pass. On [fresh seeds](../zones.md#results), 75 of 2,000 miss the deadline, so the gain is small |

The 5 s follow from the planner's waits. A site that lacks an exclusion has heard its last announcement at most about 2.5 s after that plan, and the raise follows the plan
by 5.5 s plus a stop time, which is 2 s by default. The sites that a plan excludes stay excluded until the stop times have passed.

**Cost.** After a blackout, slow inverters reach 0 W before the fleet resumes. A new fleet with zones and an absent site waits 49 s once. In return, gateways that have
not restarted no longer wait when they have at most half of the sites.

**What remains.** The gateway assumes that the flood of the newest plan is faster than the round that counts its holder, unless it has no plan at all.

**Tests.** The three `limit_holds_through_a_blackout` in `lab/simulator/tests/zones.rs` failed before the fix. The former script on real processes gave a peak of 2.85 of 3 MW, in one run.
