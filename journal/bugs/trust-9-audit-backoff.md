# A false grid meter delayed the audit of a liar

## Found by

A model tester of integrity and privacy, on real processes with one patched site.

## Symptom

After six audits of a grid meter that was 3% off, a liar held the fleet at 0 W for 135 s, and after seven for 561 s.

## Cause

All suspicions shared one backoff, and a confirmed gap counted as an audit without a result.

## Fix

The backoff belongs to the signs that the last audit examined. It ends when any sign appears or a mismatch grows by a
quarter, also if a more urgent suspicion hides that sign. A confirmed gap ends it, and a fleet without results has none.
A backoff per suspicion would have missed a false offer, which shows as the same mismatch of the grid meter.

## Tests

`inconclusive_audits_of_a_false_grid_meter_delay_no_verdict`, for four lies.

## Cost

More audits while a meter's error is proportional to a changing command, and one every few seconds during a stall.

## What remains

A lie that adds less than a quarter to a false meter's error waits for up to 5 minutes. The limits under "What remains"
in `docs/integrity.md` stay.

- **Two colluders.** Datagrams have a shared key, so "two neighbors contradict me" looks the same for a liar and for their honest
  victim. Naming nobody would let every single liar go unnamed. Only a signature on each datagram would tell them apart.
- **A site that withholds or imitates faults** signs nothing false. Excluding it for good would also exclude honest sites with that fault.
