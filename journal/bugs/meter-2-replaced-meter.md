# A new meter's existing counts were billed

Found by a model tester (devices).

## How it showed

After a restart with `--meter`, 101,406 Wh were billed for 11,406. Registers that restarted at a few hundred Wh billed that offset.

## Cause

Across an outage, any increase or reset that the rating allowed was believed. A reset could exceed the power readings by a second at 1.5 times the rating.

## Fix

A reading names its meter by hashes of the serial number and the energy points, and a sample stores that. Counts of different meters are never subtracted. Without
a serial number, a charge level that refutes the count by over a point shows the replacement. A reset outside the range of the power readings bills the estimate.

The address is no part of the id: it changes without a new meter, and a replacement usually keeps it.
`version_2.rs` decodes the samples, readings and statements of release 0.2.0.

## Tests

`crates/settlement/src/site/meter/property_tests.rs`: `counts_of_another_meter_are_not_billed`, `registers_that_restart_above_zero_bill_no_offset`.
`crates/ledger/tests/ledger/store.rs`: `ledger_of_release_0_2_0_is_whole_before_and_after_the_first_write`.

## Cost

18 bytes per receipt. Release 0.2.0 cannot read the new statements.
