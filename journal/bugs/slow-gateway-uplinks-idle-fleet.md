# First attempt: a delay of 1 s on all gateways' uplinks idles the fleet for 13 to 21 s

**Found by** a model tester of dispatch. Release 0.2.0 recovers in 8 to 10 s. A degraded mesh may be late, so no promise is broken.

**Cause**, by reading. With the [fix for one slow downlink](power-4-slow-downlink.md), every site finds its announcements late and withdraws until the
initiator's latency estimate has grown. The sites then resume within the slew limit. No fix was built.

[A later fix](slow-gateway-uplinks-idle-the-fleet.md) has the present state and the test.
