# `--previous` refunded a collected debt

Found by a model tester of billing.

## How it showed

A removed member had paid 518.20 under 0.2.0. After the upgrade, the same file gave it a refund of 519.40.

## Cause

A provisional line omits what the close cannot verify, and `due` treated that omission as a change. The same held for
all members' pool shares, and for a period that the close lacked.

## Fix

A member with an incomplete statement keeps its previous amount, and all members do while a period is missing. Pool
shares stay as settled until the pool is shared again. The message names `--accept`, which reproduces the old amounts.

Tests: `provisional_close_reverses_no_share_that_a_final_one_has_settled`, `close_that_lacks_a_period_reverses_no_earlier_amount`.

## Cost

Such a member's newer periods are paid only once its statement is complete, or with `--final`.
