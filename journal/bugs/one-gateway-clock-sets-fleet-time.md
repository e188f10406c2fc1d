# After a blackout, one gateway's wrong clock set the fleet time for good

- **Found by** a model tester that checked its record of requests, with `one_gateway_clock_sets_fleet_time.py`.
- **Symptom.** A gateway whose clock was an hour ahead returned with one site, 40 s before the others. The fleet kept its time, and billed at the prices of an hour later.
- **Cause.** The vote took place once. Nodes that started later took the provisional time, and their mere count established it. A saved provisional time also became the node's own vote.
- **Fix.** The vote lasts while the time is provisional. Nodes vote with their wall clocks, corrected only by the last established time. The initiator follows the median, in either direction, and establishes no time that it contradicts.
- **Rejected.** Waiting longer only moves the limit, and keeps the survivors of a blackout from being commanded. Declining a contradicted time would keep sites with wrong clocks out of service.
- **Test.** `nodes_that_start_late_outvote_the_wrong_clock_of_a_gateway_that_has_started_with_one_site`
- **Cost.** About 8 bytes per datagram while the time is provisional, and 3 s more until a corrected time is established. A provisional time can step more than once.
