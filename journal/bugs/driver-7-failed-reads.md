# Failed reads lifted or delayed a limit

**Found by.** A model tester of the area "devices".

**Symptom.** One exception let a site write 273 kW at a limit of 200 kW. After 12 s of refused reads, a new limit was
exceeded for 15 s.

**Cause.** An unreadable point counted as not implemented, and split reads were never joined.

**Fix.** Limits and faults keep their last value while they cannot be read, also across connections. A failed read is
repeated once. Splits are undone when the device has both accepted and refused a range.

**Test.** `failed_reads_lift_neither_a_limit_nor_a_fault` and `limits_are_read_as_often_after_refused_reads`.

**Cost and limits.** If a device loses a point for good, its last limit or fault applies until the site restarts.
