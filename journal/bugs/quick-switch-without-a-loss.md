# Quick switches without a loss left the commanded range

**Found** by a model in the simulator: seeds 700072, 700266 and, after another change had redrawn the losses, 34 of the quick campaign. Power was 1 to 7% beyond the
command for a moment, over 3 s after a fault.

**Cause.** Sites join the epoch that announces a takeover before the proof for its lease reaches them, so its total seems to have lost sites. Its
result then replaced the lease in a quarter of the latency, and so did the end of its reservation. While balancing starts, offers change by hundreds of kW
between results, and the sites' disagreement about the switch's start exceeded the tolerance.

**Fix.** The reservation's lanes tell exactly whether any offered power is missing. If none is, and no site is idle, the lease has the regular ramp. So has
the end of an empty reservation. The times of the announcements and the leases' starts are unchanged, since those lanes depend on charge levels.

**Test.** Seed 34 of `quick_seeds_keep_every_invariant_and_every_promise`, with the same traffic before and after.

**Open.** The same error remains where a switch is needed, or where sites are idle only because their first proof is late.

**Cost.** None is known.
