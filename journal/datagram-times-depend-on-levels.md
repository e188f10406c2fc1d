# A gateway's datagram times depend on charge levels

**Found by** the existing side-channel tests.

**Symptom.** With nearly empty batteries and a fault, a gateway sent an announcement at another time than at 50%.

**Cause.** Not traced. The fix of POWER-3 is suspected, because its reserved share depends on the sites' powers.

**Fix.** None yet; the bug is open.

**Test.** Two expected failures in `lab/privacy/tests/side_channels.rs`. Each stops at its first differing seed, so the later seeds are unchecked.
