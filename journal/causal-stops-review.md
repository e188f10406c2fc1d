# Review of the causal stops

A model that wrote none of the code reviewed [the design](causal-stops.md) against the manual's rules on the stop. It read the code, and ran
22 scripted histories on real processes: 6 sites, 3 gateways and simulated batteries in a network namespace, with the binaries of 0.3.0
for the upgrades. Each history ran one to four times. No human has reviewed it.

## Found

No delivered stop was lost. The defects were around the register: in the release's sequence, the migration and the records.

| History | Result | State |
|---|---|---|
| Half of the sites are down. 256 stops, a release, another stop | No release named that stop | Fixed |
| A cut-off gateway and a site reboot with slow clocks, and take the release | 3 MW flowed again without a setpoint | Fixed: that gateway takes no release, which is a known issue |
| The same with fast clocks, then a stop and a release at all gateways | The majority refused the release, and the command did not say so | Fixed |
| A release is repeated after the fleet has resumed | It ended the hold | Fixed |
| A release is repeated on full disks | `delivered`, but the stop returned with a restart | Fixed |
| Stops with the nonces 1, 2 and 3 | The command log had only the first | Fixed |
| A stop arrives after a release that has not seen it | The events ended with the release while the fleet was stopped | Fixed |
| A site has been down since the last stop but one of 0.3.0 | Its return stopped the fleet | Fixed |
| A cut-off gateway of 0.3.0 reboots with a slow clock, takes a stop, and is upgraded | The stop was lost | Fixed |
| The same with a correct clock, after the majority has released that stop | The stop returns, since that fix | It fails safe, and the changelog says so |
| A stop request from before the upgrade is replayed | It stops the fleet | In the manual |
| A dishonest gateway majority signs a release in the format of 0.3.0 with an unlisted key (unit test) | It ends a stop from before the upgrade | A known issue |

Each fix was confirmed with the history that had shown the defect.

## Held

- Clients with clocks from 47 years slow to 31 years fast, a gateway a day wrong, and a blackout of a stopped fleet with wrong clocks.
- A removed key's release at a cut-off gateway and at one with an old disk, and its stop at a cut-off gateway.
- Two of three gateways replaced after the removal of the order's key, with an emptied and a returning site, also after an upgrade.
- IEC 104, and the stops and setpoints of the client of 0.3.0.
- 1,409 stops and releases, then an emptied site and a gateway with an old `stop.bin`. That file grew by 471 bytes per release. Sampled
  at every 200th, a stop was confirmed in 19 to 55 ms, the slowest at the end.

## Tests

The replaced tests are as strict, except where the design reverses a rule on purpose, and with these gaps:

- All stop tests had one site. They passed if one site or exactly half could certify a release, or a round under another revision. A new test fails for all three.
- The test that forbade the last history above had been deleted without a replacement.
- The campaign's quick seeds ignore two rules whenever a gateway majority has wrong clocks, which would hide a new failure there too.
- The campaign's checker excuses any idle fleet after a release, so it cannot notice a release that ends a running hold.

## Not tested

More than 6 sites, lossy or slow links, TLS, rekeyed gateways, files of 0.1.0 and 0.2.0 on real processes, power loss during a write, and fresh seeds of the campaign.
