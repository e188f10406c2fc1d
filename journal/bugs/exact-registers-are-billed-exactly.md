# Exact registers are billed exactly

The checks against stalled, miscounting, replaced and reversed meters each trusted one other signal, or one reading of two. A model tester (connectors)
then showed nine wrong bills with exact registers. The meter now keeps one invariant: only evidence that no such device produces changes a count.

| Verdict | Evidence | What revokes it |
|---|---|---|
| Stalled (`backlog.rs`) | Power beyond any offset and two steps of the level, later than any delay, while neither register counts | The register's next value, or a level that stops following |
| Slow | A catch-up that no prompt register can make | Two changes in consecutive readings |
| Wrong rate (`window.rs`) | Power and level agree against both counts together, by two steps of the level, and no delay explains it (`delay.rs`) | A level that disagrees with the power (`agreement.rs`), or sides with the counts within 90 s |
| Reversed (`orientation.rs`) | Power and level oppose the counts, 90 s after the last count in the other direction | The level alone |
| Replaced | Another id, or a discontinuity that the level refutes | Nothing |

A seeded test combines offset, noise, sign, filter, delay and refresh of the power with step, delay, stalls, recalibration, capacity and losses of the level, and with restarts.
It compares the bill with the registers at every reading. A second one also freezes the power, and compares at the end. Both run 2,000 seeds.

[Later work](frozen-power-and-miscalibrated-level.md) has narrowed this. Open at the time: a frozen power register that a miscalibrated or stuck level confirms by chance, which 2 of 8,000 seeds of the second test showed.
`frozen_power_that_a_miscalibrated_level_confirms_is_not_billed` is expected to fail. While both registers are below 65,536 Wh, a level that jumps in an outage can still add a rollover.
The older property test of faulty meters exceeds its bound in 15 of 6,000 seeds both before and after this change, none of them among the 2,000 that it runs. `rare_fault_combinations_keep_the_bill_near_the_true_energy` has seven of them as an expected failure.

## Cost

15 bytes per sample. A first stall is billed after 15 s and two steps of the level, so its correction may get a later interval's price.
A device whose level does not follow its power is billed by its registers, unless they exceed the rating or count downward.
A meter without a serial number that is replaced in an outage by one with slightly higher counts in both registers has the difference billed.
An exact meter with a stuck level gives the same readings, so a fix would break the invariant.
