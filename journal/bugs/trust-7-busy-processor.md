# A busy processor got an honest site suspended

## Found by

Model testers of load and of integrity, on real processes.

## Symptom

A site shared its core with 32 busy processes and delivered its power. Two audits then suspended it for 10 minutes.

## Cause

Its answers ran at nice 19, and so with a 68th of the event loop's share of the core. Its links kept working while it
missed the 5 s of a query, which is what the audit takes for a refusal. The owner's control socket used the same executor.

## Fix

Background jobs keep the priority of the process. A second thread for direct queries alone would not do: it would wait
for the starved thread whenever that one is initializing the generators of the range proof.

## Tests

`job_has_the_priority_of_the_event_loop`.

## Cost

A proof, and a gateway's verification, compete with the event loop for a contended core. Jobs still wait for 200 ms after
a new setpoint. The effect on the response time of 4,000 sites on one machine was not measured.
