# Two fast gateways set the time against six right sites

**Found by** the model that fixed the commands, in 1 of 8 runs of `time_correction_blocks_commands.py --three-gateways`.

**Symptom.** Two gateways that were an hour ahead started with one site. Within 2 s of the other sites' start, that time was established for good.

**Cause.** A site's hint was a median that included the gateways' hints. A site that heard the gateways first returned their time, and the sites then
kept each other at it. Also, the first lease with most sites established the time, even if most entry sites had not yet reached the gateway.

**Fix.** A site leaves the gateways' wall clocks out of its median, unless it has no other. If any entry site's own clock contradicts the time, most sites
must have been counted for the duration of a vote before it is established.

**Test.** `sites_outvote_two_fast_gateways_whichever_of_their_links_come_up_first`.

**Cost.** A time is established 3 s later if an entry site's clock is over 1 s off.
