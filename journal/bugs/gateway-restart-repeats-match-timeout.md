# A gateway's restart made a healthy site save late

**Found by** seed 9100218 of `scenario simulate --random-faults --settlement`. 0.2.0 has the same code, and passes that seed by chance.

**Symptom.** A site saved an interval 30.7 s after its end.

**Cause.** Its neighbor had lost its disk in the clearing, so the receipt waited for the deadline 15 s after the header. The leader restarted 0.2 s before that deadline, was elected again, and counted the 15 s from its start.

**Fix.** A gateway dates the open headers that it finds at its start by their intervals' ends, but leaves at least 5 s for the sites to repeat their receipts.

**Test.** `restart_of_the_gateways_does_not_repeat_the_wait_for_an_absent_site` failed without the fix, and the seed passes with it. No run with real processes shows this case.

**Cost.** After a gateway's restart, a receipt that is over 5 s late can get the pool as its counterparty. No amount changes.
