
## Restarted ends without a holder

In 10,000 simulated seeds, six missed the 30 s limit because both ends of a link had restarted while
the holders of their third copies were down. Any other neighbor's backup of the statements could vouch
for a disk, but that is no proof, since this neighbor may have missed the last interval. Time is one: a
chain that is saved through the last interval that had ended at the start cannot lack a record. That
fixed three of the six. In the others the outage spans an interval's end or its signing, and waiting
is the only safe choice.
