# Review of the meter and the adjustments

A model that had not written them reviewed [the adjustments](adjustments.md) at ca04a814. It read the code, and ran each scenario once on a debug build:
6 to 10 real sites of 1 MW and 2 MWh, one gateway, intervals of 10 s, and a random price from -3 to 9 in each. The batteries were the Modbus mocks of
`tests/known_issues`, whose true energy was sampled every 50 ms. Each interval of `ledger export` was compared with it, and the close with the sum of those intervals.

## Findings

The fixes are in 6ccc21b3. The first five were tried again with them.

| Trigger | Result | Now |
|---|---|---|
| An owner passes two approvals to `site adjust` within one interval | Both were confirmed. The first was never filed, and nothing said so | The second is refused |
| `--add-discharged-kwh` for a silent battery, whose registers then return | 14,995 Wh for a true 10,595. Only the owner was warned | An awaited interval takes no request |
| `--scale-discharged 8` over a range that is mostly idle | 23,992 Wh in one interval, which is 8.6 MW. The close was `final`, and `ledger verify` found nothing, because only the sum was bounded | Each interval is bounded, by 1.5C for two intervals plus 10 kWh. That is 26,667 Wh here, so this request would still pass. One for 28,211 Wh was refused |
| A request of a retired site, or the approval of a site that is no neighbor | The first was promised to be filed. The second was refused for the wrong reason | Both are refused with their cause |
| Both registers stall for 57 s while the power alternates | Right estimates were withdrawn at each reversal, and three intervals ended at 0 Wh without a mark. The total was exact | The estimates stay |
| The same with a crash in the stall | One interval was billed -378 Wh without a mark. The total was exact | It is marked, and still negative |
| A battery is silent for 70 s under local control | All 16,392 Wh got the first interval's price, with a mark. No option moves them. The return fell in a short period, so the close withheld the site | [Known issue](../docs/known-issues.md) |
| A restart with `--exchange-energy-registers` | That interval has both orientations, so no exchange corrects it | The manual says to give it `--use-power` |
| An upgrade of a site whose register counts double | Release 0.3.0 had overruled the register, and this one billed it | An upgrade step |

The close does not name an approval that was never filed. By the code, registers that 0.3.0 exchanged stay exchanged after their wiring is repaired.

## What held

- **Totals were exact to 1 Wh** after a reset, zeros, a stall, a silent battery and a silent separate meter, across the end of a period. They were also exact with
  an empty disk or a crash in the outage, and after `--exchange` of prompt, slow and interrupted registers. `--use-power` left 0.1 to 1% of a gain of 8 or 20%.
- A meter that was replaced while its battery was silent lost 554 Wh, with a mark.
- **Each approval was filed once** after a crash, an empty disk, an old disk, a restored backup, a repeated submission, a rekey and a rebuild of the log.
  One for a closed period left that close unchanged, and was paid in the next at the original price.
- Each `final` close of a whole month equaled the ledgers' adjusted intervals to a cent. One from statement files did too.
- **An upgrade from 0.3.0 in mid-month** continued exactly at 7 of 9 sites: a clean one, one with `--meter-sign`, an exchanged one, one in each of two outages, one with an
  empty disk, and one that moved during the upgrade. The others were the double register, and a device without registers, which was within 1.3%.
- The fixtures of 0.1.0, 0.2.0 and 0.3.0 gave the same `months`, `intervals`, `records` and `v1-records` as with the binary of 0.3.0.
- About 30 bad or unusual inputs to `site adjust` and `ledger approve` gave no crash. Only `--to` beside `--interval` was ignored, and is now refused.

## Changed tests

`metered_energy` checks more: it now judges intervals inside a silence. `position_identity` and `position_formula` remain exact equations.
`adjustments` bounds its rounding term only by the interval's index, which is loose late in a run.

| Test | Looser by |
|---|---|
| `unobserved_rollovers_are_exact_for_any_energy_and_efficiency` | It presets a known width. A first rollover in an outage, which 0.3.0 billed, had lost its test. It is now a known issue |
| `wrong_rate_within_one_step_of_the_level_is_marked` | 70 s instead of 60 s |
| `reset_loses_nothing` | Both registers reset behind zeros, instead of one |
| `late_registers_are_billed_exactly_*` | A meter with `--meter-sign` first runs for 200 s at its rating |
| The wrong rates and the reversed meter | They are exact only after the owner's request, as the design intends |

## Not tested

Intervals of 5 minutes, a real month's end, several gateways, rollovers on real processes, field inverters, and ledgers of a month's size.
No ledger was altered to test the auditor, and the lengths of receipts were not compared to test the privacy of an automatic adjustment.
