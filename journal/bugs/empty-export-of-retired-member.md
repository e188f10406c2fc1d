# Verify called a retired member's empty export a problem

Found by a model tester of billing.

## How it showed

`ledger verify --month` exited with 1 for the export of a member that had left before that month.

## Cause

An empty export names no site, so it could have been any member's emptied one.

## Fix

The file's name, such as `site-17.csv`, names the site, and the manifest dates its membership. Adding the final receipt to every later
export would have proved more, but a sum over monthly exports would count that record again.

Tests: `close_pays_what_the_meters_show`.

## Cost

A file with another name is still a problem, whose message says how to name it. So is a removal that 0.2.0 signed, which has no time.
