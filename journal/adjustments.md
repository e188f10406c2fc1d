# Adjustments instead of waits and guesses

## Problem

A saved interval was final, so each doubt about a register had to be decided before its receipt. The site delayed receipts for a silent
battery, and the meter let the power and the charge level outvote a register. Each new rule of that vote had a counterexample: about 1
random fault history in 400 was billed wrongly, and 14 known issues were wrong bills that nothing could correct.

## Decision

A statement bills what is known at its time and keeps the evidence. A later statement [adjusts it](../docs/metering.md#adjustments) at the
original interval's prices. The meter then needs no vote: a plausible register is billed, a missing one is estimated, and a
disagreement is reported to a person.

| Where the site finds the intervals of an outage | Result |
|---|---|
| A slot per interval in each statement | An outage is limited by the slots, or its length shows in the ciphertext |
| Its own earlier statements | Fails after a lost disk and key, when only a checkpoint returns |
| **Per register: the first interval, the sum of weights and their value** | 28 bytes for any length. The auditor recomputes them from the ledger |

The returned energy is divided by the estimates and the unobserved time. Giving unobserved time 32 times the weight was tried and dropped:
it moved the small errors of the estimates into the gaps.

**Exchanged registers** are detected only with `--meter-sign charge-positive`. Without that hint, late registers under a reversal and a
frozen power register each gave false proofs. So a reversed meter without the option, like a wrong rate that is plausible, now needs `site adjust`.

The gateways learn nothing of an automatic adjustment, so status has no count of them.

## Results

| | Before | After |
|---|---|---|
| Wrong bills in the meter's random fault histories | About 1 in 400 | 5 to 7 in 20,000, where the owner adjusts wrong rates |
| Lines of the meter, without tests | 2,550 | 1,725 |

`adjusted_month.rs` compares each interval's adjusted energy and money with the truth under random faults and prices. As its defects were
fixed, its failures fell from 105 of 1,200 site histories to 1 of 6,000 (seeds 0 to 1,499). That one was a limit of the test: a reset
during a stall destroys the stalled energy. It found a return across a rollover, a false rollover at a multiple of 100,000 Wh, a
former value lost with the disk, and a reset of one register that overruled the other's count. A garbage value just below a register's rollover
remains plausible, and is billed.

1,000 settlement campaigns (seeds 41000000 to 41000599 and 41001000 to 41001399) with stalls, zeros, silences and approvals broke no rule on energy or adjustments.

## A stall across an interval's end

One of 40,000 real sites stated 6,131 for 6,329 Wh. Three causes were found in the code:

- A reading was dated at its arrival. A response that waits for a paused process now counts as missing.
- The settlement thread dated an event when it handled it, and now subtracts the time in its queue.
- The interpolation across the gap assumed a power between its two ends, although the watchdog had idled the battery.

Six real sites were paused for 0.4 to 3.5 s across 17 interval ends, under reversals every 3 s, half of them between a sample and its response.
The error is the distance from any true value of the last 1.1 s, in seconds at the rating. Each row is one run.

| | Ends above 0.1 s, of 102 | Largest errors |
|---|---|---|
| Without pauses | 0 | 0.00 |
| Before | 6 | 0.43, 0.75 |
| After | 5 | 0.21, 0.21 |

What remains is the interpolation: no reading shows when the power changed within a pause.

## What a review on real processes found

| Finding | Now |
|---|---|
| A second approval replaced one that was not yet filed | Refused |
| The rating bounded only the sum of a range | Each interval is bounded, by the site and by the auditor |
| Energy that was added by hand counted again when the register returned | An awaited interval takes no request |
| A retired site accepted an approval that it never filed | Refused |
| A reversal withdrew the estimates of two stalled registers | They stay while neither register counts |
| A silent battery that keeps moving has all its energy priced at the gap's start | Open. It needs a second set of weights, by time |
| A first 16-bit rollover in an outage, which 0.3.0 took from the charge level, is lost | Open: the increase is plausible |
