# One gateway's fast clock lets an older setpoint override a newer one

- **Found by** a model tester (commands), with `fast_gateway_revives_older_setpoint.py`.
- **Symptom.** An older setpoint superseded a newer hold when a cut-off gateway returned.
- **Cause.** The setpoint was numbered by that gateway's fast wall clock.
- **Fix.** A gateway without an established time refuses a setpoint unless its component has that setpoint's quorum.
- **Test.** `gateway_without_the_fleet_time_takes_a_setpoint_only_with_its_quorum`
- **Cost.** Such a gateway no longer keeps a setpoint for a majority that returns within its lifetime. Open: `--gateways` still trusts its clock.
