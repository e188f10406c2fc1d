# After a blackout, half of the sites or fewer saved nothing

**Found by** the model that restored the weakened tests, in settlement seeds 1263, 5200049 and 5201717.

**Symptom.** Every node restarted, at most half of the sites returned, and no interval ended although all clocks were right.
In two seeds `metered_energy` failed as well. That was no wrong bill: the rule also fails if the statement of a due interval is
missing, and its message then sums only the earlier ones.

**Cause.** The [fix for future headers](provisional-time-signs-future-headers.md) took the number of sites as the only evidence for the time.
It also exempted a fleet that had never had most of its sites, which therefore trusted its gateways' clocks.

**Fix.** While the time is provisional, each entry site tells its gateways what its own clocks show, and the gateways pass that on to each other.
An interval ends, and the log starts, by the earlier of the fleet time and the time that most of those clocks have reached. It also takes a
round with most gateways, so one that returns from an island signs nothing by the island's time.

| Alternative | Why not |
|---|---|
| Use the hints | They are medians that include the gateways' clocks, so three gateways outvote a site that has the right time |
| Count the agreeing sites in a lane | It costs bytes in every epoch, and clocks that are seconds apart would never agree |

**Test.** `half_of_the_sites_save_in_time_after_a_blackout`, `intervals_end_by_the_clocks_of_the_sites_under_a_provisional_time` and
`every_gateway_learns_what_most_site_clocks_show_whatever_its_provisional_time`.

**Cost.** 7 bytes per datagram to a gateway while the time is provisional. A slow clock at half of the running entry sites delays the headers until most sites are back.

**What no design can do.** Let the gateways and all sites that they reach reboot with clocks that are 10 minutes fast, while the
others are cut off. Every one of those nodes sees the same in a blackout that is 10 minutes longer and that the others do not survive,
and there they must save. So future headers remain possible if most running entry sites are as fast as the gateways.
If those sites' clocks were all reset, nothing tells right gateway clocks from wrong ones. The log then waits for most sites, unless most
have never run, because that wait could last forever.
