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

## Detailed rules

A site bills the increase of its two cumulative registers between the last readings before two interval ends. **An increase that the rating
allows is billed**, whatever the power register and the charge level show. The bound is 1.5 times the rating or 1C, whichever is higher, since
the register last changed, plus 1% of the capacity (1 to 10 kWh). While a register has no such value, the site bills its integrated power readings
as an estimate.

| A register | What is billed | Mark |
|---|---|---|
| Reads zero | The estimate, until the register returns | Until then |
| Holds its value | The same, once it lacks 3 s at the rating while the power flows, or 15 s afterward. Power below 2.5% of the rating counts only if the charge level confirms it, and a repeated one until the level refutes it | Until then |
| Jumps beyond the bound | The estimate, until it returns or has counted 9 s at the rating at about the rate of the power readings | Yes |
| Rolls over at 65,536 Wh, a higher power of 2^16, or a power of 10 from 100,000 Wh | The exact increase | No |
| Is reset | Its count from zero, or the estimate if that clearly differs | Yes |
| Steps back by up to 1% of the capacity | Nothing until it passes its old value, because it counts that range again | No |
| Belongs to another meter: the serial number or the device file's energy points differ | Only what it counts from then on | Yes |
| Counts at a wrong rate, or the other register's direction | Its counts, until the owner [requests an adjustment](../docs/metering.md#requested-adjustments) | Yes |

A wrong rate is one that leaves the power readings by 15 s at the rating, beyond 2% of the energy and an offset of 2% of the rating.
`site status` warns of each mark. `ledger statement` counts the marked intervals as `ESTIMATED`. It also compares the whole selection with its power readings,
and prints `CHECK THE METER` if a direction differs by over 2%, plus 1% of the capacity.

With `--meter-sign charge-positive`, the registers may be reversed too. The site then bills its power readings until the first movement of 15 s at the rating, or 75 s after a restart,
has shown which register counts discharge. The registers then replace that estimate.

If the last reading before an interval's end is over 1.3 s old, as on a stalled host or a slow device, the site divides the energy up to the next one by time.
It discards a reading that has itself stalled. The energy of a gap of over 6 s, such as a crash, gets the interval in which the gap began, because the battery
stops with its revert timer. If that energy exceeds 3 s at the rating, the gap's intervals are marked.

Across missing readings, a fallen register may fit a reset and any number of 16-bit rollovers. The change of the charge level then selects the nearest of those increases, which is marked.
The level is never billed, and adds a rollover to a risen register only if the device file declares both energy points as `uint16` in Wh, or the site has seen that meter roll over at 65,536 Wh. Without a serial number, counts of a gap that the level does
not cover are billed and marked. A site whose battery has never answered files its share without energy.

The register's count replaces the estimate. The difference is divided among the outage's intervals by their estimated energy, where the start of a gap in the readings counts as
3 s at the rating. So the energy that a silent battery has moved gets the price of the moment at which it fell silent. Intervals stay marked if the register holds only their sum.

Every statement has room for this, so nobody else can tell that it has happened. It carries the outage's weights and their value, so a site that has lost its disk still knows the prices.

`--interval 100-131` selects by number. Each option applies to the energy after all earlier adjustments. Remove the cause first: `--exchange-energy-registers`
makes the site read reversed registers correctly. The interval of that restart has both orientations, so give it `--use-power`.
An interval takes no request while it awaits a register's next count. Another meter or device file ends that wait.

The request discloses its intervals, its option, its reason, and the sums of its energy and its money, but no interval's energy. The gateways see only that one receipt is longer.
The site needs the treasurer's signature so that nobody moves energy to dear intervals with hindsight. It files an approval once, within two intervals while it is connected,
and only if it has filed no other since the request, so make one request at a time. No interval may rise beyond what the rating allows in two intervals. The approval waits in `approval.json` in the data directory, so pass it again after the loss of that.

- The treasurer cannot check a request's prices. The auditor can.
- An adjustment in a later period is shared out by that period's weights. A retired site files none.
- A meter that is reset or replaced while its site is down loses what it counted since the last stored or replicated reading: up to 10 s of energy.
- A reset of a running site's meter misstates the energy since the last reading, about a second's worth.
- A reset leaves no trace if both registers regain their old values before a reading survives, which takes a nearly
  new meter. Those values are then not billed.
- An unobserved 16-bit rollover and a reset can be confused if their energies differ by less than two steps of the charge level.
- A register that stalls for up to 15 s at the rating, until the power stops, looks like a late power reading. That energy is billed when the register catches up, with a mark if it exceeds 3 s at the rating.
- An error of the rate gets no mark below 2% of the energy plus 2% of the rating, which is 12% at a fifth of the rating.
- The energy of a battery that keeps moving during a gap in its readings has the price of the gap's start.
