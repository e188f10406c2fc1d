# Emptied sites could not reach the gateway that had their receipts

Found by a model tester (cluster).

## How it showed

With one gateway paused, one emptied and the third without running entry sites, emptied sites delivered 0 of 2 MW.

## Cause

A site needs its receipt to move power. The emptied gateway announced itself as unreachable, although it had a link to the intact one.

## Fix

A gateway whose log is not current forwards the requests for receipts that it cannot answer. An empty one announces a distance beyond that of any other.
The site verifies the certificate as before. If the newest receipt is undecided, such a gateway returns the one before it.

## Tests

`empty_gateway_forwards_requests_to_one_without_entry_sites` in `crates/settlement/tests/gateway/main.rs`.

## Cost

One message per other gateway and unanswered request, while the log is not current.

## One emptied site

If only one site was emptied, the others counted their distances up with delays of up to 8 s, and its requests circled among them. It got its receipts after 33 s.
Every fourth attempt of a request now follows the tree of the dispatch epochs, which has no loop and ends at a gateway. After a reply on it, the next requests start there. Counting faster would have multiplied
the traffic of every island. `single_emptied_site_reaches_a_gateway_without_a_log` shows it; its sites now get the round report that real ones get. The cost is one byte per request.
