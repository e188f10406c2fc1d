# A rolling restart of the gateways lowered the fleet's power

**Found by** `tests/python/test_rolling_upgrade.py`, which failed 6 of 11 runs after the new takeover, and had passed two before it.

**Symptom.** While `fleet restart` restarted the three gateways 1 s apart, the power fell by 4 to 32% over up to 0.5 s, and then returned at once.

**Cause.** An initiator measures the lost sites' power as the total that its own schedule assigns, minus the counted sites' shares. A restarted
gateway's schedule ramped up from 0 W with the first lease that it heard. If it became the initiator within the next 1.25 s, its total was up to 56% too small.
The hold of the site that had just restarted then took the difference: 739 kW instead of 3 W. After a reversal that had the sign of the command,
so the survivors left it to a site that did not deliver it, until the hold ended.

**Fix.** A regular lease always continues an earlier one, so a gateway that has missed that takes the lease as complete.
`restarted_gateway_adds_the_whole_command_under_its_first_regular_lease` tests it. With 6 real sites, a site's restart and then the gateways' 1 s apart,
the power dipped in 7 of 32 and 3 of 24 such sequences before, and in 0 of 48 after.

**Wrong guesses.** I first thought that the leases ran out, and made `fleet restart` wait for a result from after a gateway's restart, which hid the dip.
That wait stays, since it shows that the gateway has rejoined. About 500 simulations did not show the dip. It needs a hold that outlasts two elections,
as with the 3 s timer of a device that is not commissioned, and a first lease that is no switch.
