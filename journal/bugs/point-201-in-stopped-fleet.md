# Point 201 said that a stopped fleet follows commands

- **Found by** a model tester of the connectors.
- **Symptom.** The point stayed On during a stop, while every setpoint was refused.
- **Cause.** It showed only the gateway majority.
- **Fix.** It is Off during a stop. Points 102 and 103 still show what the fleet can deliver after the release. Point 202 had good quality from a cut-off gateway that could have missed a stop, and now needs the majority for that.
- **Test.** `stopped_fleet_does_not_follow_commands`, `stop_point_is_not_topical_from_a_gateway_without_the_majority`
- **Cost.** A master that took it for the majority alone must also read point 202.
