# Parts of the dashboard froze without a mark

Found by a model tester of the dashboard.

## Symptom

The 24-hour chart was marked 33 s after its gateway had stopped, and a change of the range removed the mark. With a locked
history, the chart and the events froze unmarked, and `history` omitted the waiting rows.

## Cause

A part was stale only when its own request was overdue, and reads succeed while writes fail.

## Fix

Status gives `history_lag_s`. The parts that show the history are stale unless a status of the last 4 s shows it stored.
A change of the range clears the chart. `history` exits with an error if rows of its range are waiting.

## Test

`test_every_range_is_stale_while_the_history_is_locked_or_the_gateway_is_down`, in Chromium.

## Cost

None measured.
