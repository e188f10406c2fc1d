# Status misstated a small command for an epoch while balancing ramped

- **Found by** a model's campaign, in the simulator only: seed 821040.
- **Symptom.** A second after a step from 11 to 314 kW, status gave 6.5 kW.
- **Cause.** A site that has metered a new command replaced its past writes with the continuous ramp for that command. The others reported their writes,
  which are steps. The two differ by part of a step, so the balancing flows of the two groups did not cancel.
- **Fix.** The site adds to its writes only the difference between the two commands' ramps.
- **Test.** `new_target_moves_the_report_only_by_the_sites_share_of_the_change` failed without the fix. The seed passes with the same datagrams.
  The error is too small and brief to isolate on real processes.
- **Cost.** None.
