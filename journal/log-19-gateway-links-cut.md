# Settlement stops if only the links between gateways fail

## Symptom

A model tester found it, in the area cluster. No site saved, although all nodes were connected through the sites.

## Cause

The log's messages use only direct links.

## Fix

It is open, and no fix was tried. A relay through sites needs a route to each gateway, and sessions between gateways
with their own authentication and retransmission, because sites are not trusted and the log relies on the order of
sessions. Nothing is lost meanwhile.

## Test

The script `gateway_links_cut_stall_settlement.py` still shows it.

## Cost

None.
