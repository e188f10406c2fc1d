# A site with a reversed meter passed its owner's limit

**Found by** a model tester of the connectors.

**Symptom.** With whole points of charge, it discharged to 46.6% under `--min-charge 47`.

**Cause.** The charge estimate followed the exchanged energy registers.

**Fix.** The estimate compares the registers with the integral of the power between two changes of the charge reading. After a
disagreement it is corrected and follows the power, which covers misscaled registers too.

**Test.** `exchanged_or_misscaled_registers_do_not_pass_the_owner_limits`.

**Cost and limits.** The estimate is wrong for the energy of about 5 s at the rating, once per start.
