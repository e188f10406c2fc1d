# Unreported energy got the last price that the site knew

Found by a model tester of the cluster, from a limit in the treasurer's page.

## How it showed

A site stopped in an interval priced at 5.00 and was removed. It got -1.37 instead of 15.26.

## Cause

The site priced that energy itself, without the interval's header.

## Fix

The file states the registers' increase and its intervals, and the close prices it with signed headers from the
gateways. Without them it names the member.

Stating every interval would always give an answer, but would show the treasurer the charge over time. So a file has one
total for the pending receipt and one for the rest, and the close asks for `--per-interval` only if the terms change
within a total.

Tests: `unfiled_energy_gets_the_price_of_its_interval_or_none`.

## Cost

The route `/v1/settlement/signed-headers`, and sometimes a second file. Unreported energy in a file of 0.2.0 needs a new
file or `--accept`.
