# `--final` omitted a past month's last period

Found by a model tester of billing.

## How it showed

With the files of an early close, a member got a final 1,000.00 instead of 2,153.85.

## Cause

The check of the month's end had an exception for `--final`.

## Fix

The exception is removed.

Tests: `files_that_end_before_a_past_month_does_are_incomplete`.

## Cost

A fleet that stops for good within a month closes it with `--period`.
