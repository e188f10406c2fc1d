# A gateway outage backdated weights and period ends

Found by a model tester of billing.

## How it showed

Two of three gateways were cut off across midnight, and a site was resized at 00:00:10. It had the new weight from
00:00:00, and got 1,463.41 of the operator's payment instead of 10,000.00. `fleet end-period` during such an outage
ended the period 26 s before the command.

## Cause

The leader built each header from the manifest that it had at that moment, and revisions had no time.

## Fix

The authority signs a time and a kind into each revision. It takes the fleet time from a gateway, and its own wall clock
only with `--no-publish` or if no gateway answers. A header uses the newest revision that was signed before its interval
ended. The kind lets two `end-period` commands in one outage end two periods. Keys, links and power limits still apply
on arrival.

Dating a revision by its arrival at a gateway was the alternative. It needs no new format, but differs between gateways and is
lost with a disk.

Tests: `outage_of_the_log_changes_no_weight_and_no_period_end`, and `dated_revision_continues_the_chain_of_undated_ones`
on files that release 0.2.0 wrote.

## Cost

The fleet manifest and its updates have format version 3, with about 9 bytes per revision. Each change first asks for
the status, which takes up to 2 s if a gateway hangs and no other holds the command.

A revision that reaches the gateways' majority only after a period's last header was signed applies one period later.
That header cannot change, and the majority cannot wait for revisions of which it knows nothing.
