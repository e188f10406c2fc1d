# A follower stayed `recovering` after its pool had restarted

**Symptom.** After a full disk was freed, a follower never caught up. With the other follower lost too, nothing was saved. Release 0.3.0 has the bug.

**Cause.** While the pool was down, its thread discarded the leader's reliable messages, but the link's session survived. So the leader
still counted them as in flight. Only an unreliable probe reset that, and the follower stopped probing once another gateway had answered.

**Fix.** A restarted pool starts a new session with every gateway, like a restarted process.

**Test.** `replaced_link_reports_a_new_session_at_both_ends` covers the link. The whole sequence needs a full disk and a packet filter,
and was checked once on real processes.
