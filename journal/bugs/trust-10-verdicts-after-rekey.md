# Rekeying a gateway voided its verdicts

## Found by

A model tester of integrity and privacy, on real processes with one patched site. Their loss in a blackout was a recorded limit.

## Symptom

After the signer's rekey and rolling restarts, a named site returned with its old key and stalled the fleet for 15 to 23 s.

## Cause

Verdicts lived in memory, and a starting node verified its neighbors' copies against the current gateway keys only.

## Fix

When the gateway keys change, each gateway signs the verdicts that have lost their last valid signature, and each node asks
its neighbors for the verdicts that it may have refused. Gateways also store the verdicts, and sign them at their start.
Accepting former keys was rejected: a stolen key could then name any site for ever.

## Tests

The tests of `crates/audit/src/service/tests.rs`.

## Cost

A new file, `verdicts.json`, and up to one copy of a verdict per gateway.

## What remains

A verdict ends if every gateway that knew it loses both its disk and its key, or never returns.
