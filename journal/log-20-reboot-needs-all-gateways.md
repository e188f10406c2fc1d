# After one gateway's reboot, settlement needs all of them

## Symptom

A model tester found it, in the area cluster. Nothing is saved while another gateway is down.

## Cause

A rebooted gateway cannot tell its disk from a restored one.

## Fix

It is open. [The argument](gateway-log.md#what-no-design-can-do) that the wait is necessary still holds with the entry
sites' evidence, because the site that knows better may be cut off with the missing gateway.

## Test

The script `known_b1_reboot_needs_all_gateways.py` still shows it.

## Cost

None.
