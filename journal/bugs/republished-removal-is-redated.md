# Publishing to an outdated gateway dated a removal again

Found by a model tester (billing).

## How it showed

`fleet publish --url` to a gateway that had missed a forced removal changed the member's final amount from 0.00 to 337.35. On an unchanged fleet, the command exited with 2.

## Cause

The command took the newest revision of the answering gateways for that of the fleet. It reported the lack of any update as a refusal by the gateways.

## Fix

The fleet directory records each accepted revision in `published-revision`, and only later ones are dated. An unchanged fleet has nothing to publish.

Tests: `publication_to_an_outdated_gateway_does_not_date_a_removal_again`, `unchanged_fleet_has_nothing_to_publish`.

## Cost

A directory that is restored from before the publication, or whose command lost every reply, still relies on the gateways that answer.
