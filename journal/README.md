# Journal

One file per design decision: the problem, every option with its numbers, and what failed. An entry describes the system
of its day; [the manual](../README.md#documentation) describes the present. Sections named "Detailed rules" hold the formulas and rare cases that the manual
leaves out. [bugs/](bugs) has one file per bug, with its cause and its test.

## Dispatch and failover

- [The epoch: an initiator's wave with a two-phase link commit](epoch-design.md)
- [One rule for switching between results](leases.md)
- [Taking over when the lost sites stop](takeover.md)
- [Bounding a hold by facts](hold-bounds.md)
- [The slowest setpoints, by cause](slowest-setpoints.md)
- [Dating a loss by all gateways, and what no dating can give](loss-dating.md)
- [The ramps of lost inverters](lost-ramps.md)
- [Measuring a hold with the grid meter](metered-holds.md)
- [A gather that repairs itself, without a commit](gather-repair.md)
- [Loss bursts: debouncing small losses of membership](loss-bursts.md)
- [Failure detection, and behavior on overloaded hosts](overload-and-failure-detection.md)
- [Hosts that stall](slow-hosts.md)
- [Late writes in a small fleet](write-jitter.md)
- [Epochs that wait for a few starved hosts](stragglers.md)
- [An initiator that is heard but gets no totals](initiator-without-totals.md)
- [Epochs on mobile links](mobile-links.md)
- [Links on real networks: congestion, MTU, dead hosts and addresses](real-links.md)
- [Switching from one result to the next](switching-offers.md)
- [The balancing law](balancing-law.md)
- [A cap on circulating power](circulation-cap.md)
- [Zones and their envelopes](zones.md)
- [Where the response time goes](response-time.md)
- [The setpoint's flood](setpoint-flood.md)
- [Overdrive](overdrive.md)
- [Overdrive for field inverters](lag-fit.md)
- [Fleets of fast and slow inverters](fast-sites-cover.md)
- [Shortfall, sustainable and circulating power](status-lanes.md)
- [The end level of the sustainable power](sustainable-power.md)
- [Refilling the history from the other gateways](history-refill.md)
- [Summing metered power from readings that are not simultaneous](status-metered-power.md)
- [A census by echo, with a digest in the steady state](membership-census.md)
- [Link faults ride on the census](link-faults.md)

## Consensus and privacy

- [One mixing engine, and the mean by ratio consensus](ratio-consensus.md)
- [Ratio consensus under churn](ratio-under-churn.md)
- [Keeping `diffuse` on its ratios](diffuse-through-crashes.md)
- [Gather or diffuse](gather-or-diffuse.md)
- [Noise scale and decay](mask-scale.md)
- [The charge offset](charge-offset.md)
- [The size of a clearing's masks](clearing-masks.md)
- [Estimators, and the leaks that they found](privacy-estimators.md)
- [What the totals disclose about one unbalanced site](totals-disclosure.md)
- [Finding a site that lies in the sums](audit.md)

## Commands and time

- [One command path with three outcomes](command-path.md)
- [The stop is a register of its own](emergency-stop.md)
- [A release names the stops that it ends](causal-stops.md)
- [A stored sequence, an issue time, and no disk write before forwarding](setpoint-replay-protection.md)
- [Two orders of commands that no node can know](command-order-without-evidence.md)
- [A random campaign for commands](command-campaign.md)
- [Fleet time after a restart of every node](fleet-time.md)
- [A clock for commands, and an anchor for UTC](mesh-time.md)
- [A schedule that every site holds, and the layers of the command](baseline-layers.md)
- [Holds that lapse, and ranks that outlast the gateways' disks](lapsed-holds.md)
- [A review of the mesh time and the cap](mesh-time-review.md)
- [A link layer of our own for IEC 104](iec104-station.md)
- [History in SQLite, and a dashboard that polls](gateway-history.md)

## Devices

- [Requests of the battery driver](battery-driver.md)
- [Detecting and re-probing faulty batteries](battery-health.md)
- [Device files](device-files.md)
- [Pauses between requests, and revert timers that are not exact](device-pacing-and-timers.md)
- [Measuring an inverter](commissioning.md)
- [One estimator for gain, offset and limits](inverter-estimator.md)

## Settlement

- [Clearing with one epoch](settlement-clearing.md)
- [Fair share: accrue per round, then correct by cumulative level](settlement-fair-share.md)
- [Discrepancy while a site never returns](settlement-exposure.md)
- [Receipts instead of replicated records](settlement-receipts.md)
- [Restarted ends next to an absent site](settlement-quorums.md)
- [Signing and recovery](settlement-signing-and-recovery.md)
- [Third copies while the holder is down](settlement-third-copies.md)
- [Records that are lost with every copy](settlement-lost-records.md)
- [Adjustments instead of waits and guesses](adjustments.md)
- [Discontinuous energy registers](settlement-meter.md)
- [Energy that no register holds](settlement-meter-gaps.md)
- [The charge level counts unobserved rollovers](unobserved-rollovers.md)
- [Meter histories that no reading distinguishes](ambiguous-meter-histories.md)
- [Neighbors hold the unacknowledged readings](reading-replicas.md)
- [Receipts travel to the nearest gateway, and each gateway signs each decision](receipt-transport.md)
- [A Raft log that distrusts its own disk](gateway-log.md)
- [The gateways' store under a burst of receipts](gateway-store.md)
- [Receipts in segments, claims in the log, and snapshots](receipt-segments.md)
- [Four answers of five gateways](four-of-five.md)
- [Bulk links for settlement's traffic between gateways](bulk-links.md)
- [One signature per batch of acknowledgements, and one rule for signatures](batch-certificates.md)
- [Inlets and backlog notices](inlets.md)
- [An audit holds a few sites at a time](streaming-audit.md)
- [Which replicas a full entry site deletes](replica-pruning.md)
- [Spreading a clearing over the time that P3 allows](spread-clearing.md)
- [The CPU cost of an interval](settlement-cost.md)
- [The close: what a missing or lying member does to the others](settlement-close.md)
- [The log, not a clock, decides when a price or a weight applies](prices-and-weights.md)
- [The ledger's store and threads](ledger-store.md)
- [Migrating a ledger](ledger-migration.md)

## Links and the fleet

- [An envelope that outlasts releases](wire-envelope.md)
- [Upgrading one node at a time](protocol-levels.md)
- [One reliable stream per link and channel](reliable-streams.md)
- [Traffic that carries nothing](traffic.md)
- [CPU time per site](cpu-per-site.md)
- [Start-up of many sites on one machine](start-up.md)
- [Manifest changes travel as a log of signed differences](manifest-updates.md)
- [Large revisions, chunks and checkpoints](large-revisions.md)
- [Relinks, repairs and growth of a running mesh](mesh-repair.md)
- [Growth on real processes](growth-on-real-processes.md)
- [An exact diameter from bit-parallel searches, and random repair links](topology-check.md)
- [Children end through a watchdog, and restarts wait for the drain](process-supervision.md)

## Test rigs and code structure

- [A closed-form battery model](battery-model.md)
- [Network emulator](network-emulator.md)
- [Runs on several hosts](multi-host-runs.md)
- [What a simulated day costs](simulator-parallelism.md)
- [What the random fault campaign draws, and what it found](simulator-campaigns.md)
- [Keeping background work out of the response time](background-load.md)
- [Crates that show the architecture](crate-layout.md)

## Measurements and reviews

- [Where the time goes](where-the-time-goes.md)
- [4,000 sites on one machine, in releases 0.1.0 to 0.3.0](one-machine-runs.md)
- [Counting every setpoint, and bounding a fault's cost](true-figure.md)
- [The baseline](baseline.md)
- [Runs of release 0.1.0](release-0.1.0-runs.md)
- [From 50 to 1,000 machines](scale-runs.md)
- [The mesh against a central dispatcher and textbook push-sum](peer-comparison.md)
- [The causes of the fault campaigns' failures](fault-campaign-classes.md)
- [Reviews of changed checkers and fault tests](checker-reviews.md)
- [Review of the takeover](takeover-review.md)
- [Review of the meter and the adjustments](adjustments-review.md)
- [Review of the schedule and the layers](schedule-review.md)
- [Review of the mesh's repair and growth](mesh-repair-review.md)
- [Review of the causal stops](causal-stops-review.md)
- [Review of settlement's transport and of wire version 4](transport-and-envelope-review.md)
- [Review of the gateways' settlement storage](settlement-storage-review.md)
- [Review of the zones](zones-review.md)
- [Independent check of the promises](independent-check.md)
- [Outside check of release 0.4.0](outside-check-0.4.0.md)
- [The regression scripts on release 0.4.0](regression-run-0.4.0.md)
- [Four commits weakened tests](weakened-tests-restored.md)
