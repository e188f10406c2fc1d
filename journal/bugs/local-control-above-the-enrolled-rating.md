# Local control above the enrolled rating is covered only up to that rating

**Found by** a model fixer, in review.

**Cause.** A site limits the uncontrolled power in its offer to its enrolled ratings.

**Tried and undone.** Without that limit, the test passes. But an audit [bounds each site's powers](../../docs/integrity.md) by 125% of its enrolled ratings, which is what limits a liar.
A site that claims more than it has enrolled gives the gateways the same evidence whether or not its battery runs at that power, so an honest one would be taken for a liar.

**Open.** `known_issue_local_control_above_the_enrolled_rating` is expected to fail. The owner can enroll the battery's real rating, and lower the power with the owner's limits.
