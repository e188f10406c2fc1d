# Integrated energy cancelled at each reversal

Found by a model tester (devices).

## How it showed

Sites without energy registers billed 4 to 6% too little throughput under a command that reversed every 10 s.

## Cause

The integrator added two readings before it split them by sign.

## Fix

Each reading counts for its own direction.

## Tests

`each_direction_has_its_own_counter_and_a_gap_adds_nothing` in `crates/battery/src/driver/integrator.rs`.

## Cost

None.
