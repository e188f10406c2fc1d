# A few Wh are misstated when registers leave zero

**Open.** Three seeds of `--random-faults --zones` break `metered_energy`. In each, both registers have read zero, other events would give the same readings,
and the meter marks the energy as an estimate.

| Seed | Readings | Error |
|---|---|---|
| 45004462 | After a reset, a pulse between two power readings counts 7 Wh. The meter assumes a register that has restarted above zero | 7 Wh lost |
| 46000139 | A meter with 19 Wh is reset. Its count passes 19 Wh while a power register with a refresh period of 3 s still shows an idle battery. The meter assumes the former value's return | 19 Wh lost |
| 45003499 | A register with 2 Wh reads zero for 2 s, and returns. The noise of the power readings explains a count from zero | 2 Wh billed twice |

The tests `known_issue_few_wh_after_zeros_*` have those readings, shortened.
