# A superseded setpoint returned until the next announcement

**Found** by a model, when [a change of the takeovers](power-3-both-sides-deliver.md) shifted the epochs of
`removal_of_a_key_revives_no_setpoint_that_it_has_superseded`, which then failed with the old command delivered.

**Cause.** A node that dropped a revoked key's setpoint learned only from the next announcement that earlier setpoints stay superseded.

**Fix.** It presumes so at once, until a gateway that has the same manifest revision states otherwise.

**Test.** The one above.

**Cost.** A valid earlier setpoint resumes up to one period later.
