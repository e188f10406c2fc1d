# The log, not a clock, decides when a price or a weight applies

## Problem

The first release fixed one tariff for a fleet's life, and changed a site's share whenever that site
received a revision. With signed headers, every site must use the same price and weight for an interval.

## Weights

A revision could name the interval from which it holds. But it may be signed offline and published
after that interval, when headers are final. So the header that ends a period names the revision that
the leader has, and the manifest keeps each member's earlier weights. A gateway with an older manifest
pauses until it has that revision. `fleet end-period` is a revision number for the same reason.

## Prices

Prices in the manifest would need the authority key every day, and a flood to every site. They are a
command in the log instead, signed by an operator, and sites see them only in headers. The leader builds
a header only when its previous price list is applied, so a confirmed price cannot miss its interval.

A list replaces only the range between its first and last row. Replacing everything after its start was
simpler, but correcting one hour would then erase tomorrow's prices. A time without an offset is refused,
since reading local prices as UTC would shift every bill silently.

## The default throughput price

At one price, a site that never moves owes nothing over a cycle, and is paid if the fleet charges more
than it discharges. With 0.10 and 0.03, it pays whenever the fleet's net charge is below 30% of its
throughput. A throughput price above the energy price would make it pay in every case, but would pay
sites for charging, and reward cycling far beyond its cost.

## Retirement

Removing a site's links at once cut off its last receipt. Waiting for "drained" would trust a state that
the owner can undo. So one revision sets the ratings to 0 W, the site marks a receipt as final, and a
second revision removes it. The state is in the manifest, so the command can be interrupted.
