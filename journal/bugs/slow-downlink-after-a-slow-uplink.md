# A slow downlink after a slow uplink caused 261% of the command

**Found** by a model tester (dispatch), as a regression of this release.

**Cause.** A link's round-trip estimate rose at once and fell by an eighth per sample. 11 s after a delay had ended, the link's timeout was
still 3 s. Every epoch waited that long for the site, so the initiator renewed a result that relied on a second site, which had stopped.

**Fix.** Two samples in a row below a quarter of the estimate replace it (`link/liveness.rs`). The range holds from 2 s after the earlier delay has ended.

**Test.** `slow_downlink_after_a_slow_uplink_leaves_the_power_in_the_range`. **Cost.** A link whose congestion returns times out once more.

**Open.** While a site is still slow, epochs take two or three of its round trips, and so does the takeover of any other site.
With six sites, a crash leaves power outside the range for 2.8 s at a delay of 0.4 s, 4.1 s at 0.6 s, and 7.8 s at 2 s
(`known_issue_crash_while_another_site_is_slow`). These were reasoned, and none was built:

| Option | Why not |
|---|---|
| Lease results without balancing while epochs are slow | One slow link, or one dishonest site, would stop the balancing of thousands |
| An epoch drops a link that is slower than the latency | The latency grows only through finished epochs, so a mesh whose gateway links become slow would never recover |
| Neighbors flood a site's silence, and all sites drop their flows | It would work, but is a new unsigned message that moves megawatts at each burst of loss |
