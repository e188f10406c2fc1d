# One file added an open period to the close

Found by a model tester of the operator's tools.

## How it showed

A member retired in the open period and sent its file. All five running members became `missing`, and `due` reversed
their final amounts.

## Cause

Any file with a header of an open period added that period, although the gateways hold no statements for it.

## Fix

With the gateways, an open period counts only if every site with a receipt in it has sent a file. The cost: a close of
it with fewer files must leave the gateways out.

Test: `file_of_one_member_does_not_add_an_open_period`.
