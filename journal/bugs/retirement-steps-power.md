# `fleet retire` stepped the fleet's power

- **Found by** a model tester of recorded requests, once, on real processes.
- **Symptom.** The retirement of a site that charged against a command of 1 MW took the fleet to 3 MW for about a second, without any fault.
- **Cause.** A retirement sets the ratings to 0 W, and new ratings bind the next write. The others followed leases that relied on the site.
- **Fix.** The ratings of a retiring site bind its offers at once, and its writes once its assignment has reached 0 W, after 10 s at the latest.
  A second tester found that a ramp-limited site then put the fleet 10% above its command for 6 s, so a slow inverter's offers fall at the rate that it can follow, within 40 s.
  The handover is thus a regular ramp. Its power never rises or changes sign meanwhile, so an idle reading still means that no energy follows its last receipt.
  A drain was rejected: it takes up to 48 s, and power can resume after such a reading.
- **Tests.** `retiring_site_hands_over_its_balancing_flow_in_a_ramp` failed without the fix, at -200 kW for 600 kW. `power_of_a_retiring_site_never_rises_or_resumes`
  guards the bill. On real processes with 8 sites, the peak fell from 3,000 to 1,017 kW for a command of 1,000 kW.
  `retiring_site_withdraws_its_offer_at_half_of_its_ramp_limit` failed without the second part, and the real fleet's peak fell from 12,101 to 10,999 kW for 11,000 kW.
- **Cost.** The site stops about 3 s later, or up to 20 s with a slow inverter, so its last receipt can be one interval later.
- **Not changed.** Lowered ratings and an owner's limits are limits of the battery, and still bind at once.
