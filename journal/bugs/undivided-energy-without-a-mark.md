# Several intervals' energy was billed in the first, without an estimate mark

**Found by** a model tester that checked its record of requests, with all sites' disks failing before a kill. It read the case of a copied disk in the code.

**Symptom.** Six sites whose ledgers had stalled for 35 s were killed. One billed [2213, 7809, 0, 0] Wh for about 2,200 per interval, and marked nothing.
A site with a plain copy of an old disk did the same, and did not wait for the neighbors that held its readings.

**Cause.** The mark and the wait both needed a sign of an old disk: a restored backup, or a newer receipt or checkpoint. A disk that lacks only readings gives none.

**Fix.** A gap in the readings that outlasts its interval is marked if it holds more than 3 s at the rating. A site with such a reading also waits up to 15 s
for its first neighbor with replicas, and does not overwrite them meanwhile. Replicas that divide the energy remove the mark.
Without them the division cannot be known: a crash at a high power and a stalled disk at a low one leave the same files and registers.

**Test.** `energy_that_no_failing_disk_has_recorded_is_marked`, `energy_that_a_copied_disk_lacks_is_marked` and `site_with_a_copied_disk_waits_for_a_neighbor_with_its_replicas`
failed without the fix. `restart_across_an_interval_end_marks_no_estimate` is the guard. With real processes and write-locked ledgers, the statement has the mark only with the fix.

**A regression of the first fix.** The site withheld its own replicas beyond those 15 s, and so after any such pause while a neighbor was absent (`paused_site_stops_replicating.py`, by a model tester of the bills).
`paused_site_replicates_its_readings_while_a_neighbor_is_absent` failed without that bound.

**Cost.** A crash or a pause at a high power that outlasts its interval gets the mark, and the owner's warning, even if its energy is in the right interval.
