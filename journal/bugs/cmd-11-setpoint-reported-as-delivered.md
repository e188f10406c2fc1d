# CMD-11: `delivered` for a setpoint that was not delivered

- **Found by** a model tester of the clients area.
- **Symptom.** `setpoint --gateways g2` printed `delivered`, and power came 25 s later. For 2 s after losing all links, a gateway answered `delivered`.
- **Cause.** The acknowledgement ignored the quorums of unexpired earlier setpoints, and relied on a round from before the request.
- **Fix.** The gateway asks the node's own quorum rule. It then waits until a quorum of gateways has acknowledged the setpoint over their
  links, or a round that started after the submission has counted one. After 1.5 s it answers without `holds_command`.
- **Rejected.** Waiting only for a later round would add about 1 s to every answer. Any neighbor's acknowledgement would pass in an island with one site.
- **Tests.** `delivery_needs_evidence_from_after_the_submission_and_every_unexpired_quorum` and
  `gateway_counts_only_the_gateways_that_have_acknowledged_a_setpoint`.
- **Cost.** The answer, but not the power, takes one more round trip between gateways. On a slow mesh without those links, a delivered setpoint can be `OUTCOME UNKNOWN`.
