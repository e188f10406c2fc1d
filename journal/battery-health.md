# Detecting and re-probing faulty batteries

## Problem

A derated battery, or one that ignores its setpoint, reports no fault. The fleet must cover for it within 10 s, and take it back when it recovers without leaving the tolerance.

## Options

| Option | Error that the probe causes |
|---|---|
| Offer more from time to time and see whether the battery follows | The whole probe, at every attempt while the fault lasts. Not built: 400 of 4,000 sites probing by 0.1% of their rating already use the whole tolerance floor. |
| Offer the learned limit, and write 0.05% of the rating beyond it | None during the fault, and the probe's size for two readings after it. |

The second is in use. Both faults are modelled as a clip to a range, learned from two consecutive readings. The probe is larger than one count of a 16-bit power register.

## Measured

`tests/fleet/faults.rs`, 10 faulty sites of 50 at ±10 MW. The fleet is back within tolerance after 2.3 s (trip), 3.8 s (no answer), 5.0 s (derate to 5%) and 6.4 s (setpoint ignored, including the 2 s revert timer). It stays within tolerance when the batteries recover.

## Wrong guess

A jump of the charge reading was accepted after 30 s. A battery at 97% whose sensor read 0% was then treated as empty, and the error reached 109 tolerances. A jump to 0% is now never accepted: the site follows its meter, and drains once that estimate is no longer reliable.
