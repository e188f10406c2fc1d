# The shortfall was measured against the best-fitting command

Found by a model tester of the cluster.

## Symptom

A fleet of 4 MW got 4 and 8 MW in turn, 2 s each. Its score was 0.800, and the meters gave 0.667.

## Cause

Of the commands of the 1.25 s before a round, the gateway took the one nearest to the measurement. That choice can only
lower the shortfall.

## Fix

The time selects the command: sites report a new one from 0.53 s after it. Slow inverters and links move that time, so
time alone would show false shortfalls at steps. Another command of the period is therefore taken if the measurement meets
only that one, the due one is within the available power, and the fleet is not stuck at a power that already fell short.
A mean of the commands, weighted by time, was rejected: it shows a shortfall at every step.

## Test

`crates/gateway/src/view/tests/shortfall.rs`. One older case expected no shortfall 0.6 s after a command beyond the
available power. It now measures before the command.

## Cost

A fleet that freezes while it claims the power is excused once, for at most 0.72 s, which is within the stated age.
