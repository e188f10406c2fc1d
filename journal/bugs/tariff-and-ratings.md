# Ratings can change in a running fleet, and the tariff cannot

Batteries age and prices change, and neither could be edited in the manifest.

## Ratings

The fair share is integrated per round from the site's own capacity and the round's total, so a new
capacity needs no agreed start time. For the one or two rounds whose total still has the old capacity,
the shares do not sum to the metered power. That difference enters the fleet's discrepancy, like any
sampling error. `fleet set-ratings` therefore only signs the new nameplate.

The end-to-end test covers a second defect: a census listed the sites only after a change of the totals
or of the digest, and a manifest change to an unreachable site alters neither. Every revision now
causes a listing.

## The tariff

None of the options was built; the reasons follow from the clearing.

| Option | Why not |
|---|---|
| Apply the new tariff on arrival | Sites get the update at different times. Two ends with different tariffs sign 0 Wh, and a site with records at two prices in one interval is paid its masks times the difference |
| Name the first interval of the new tariff | It fixes the above for sites that are online. A balance that a fault carries across that interval, masks included, is still paid at the new price. Uncancelled masks can be several MWh, so the fault would change how much a site is paid |
| Carry one balance per tariff | It is sound, but it multiplies the clearing's lanes and needs several records per link and interval |

`docs/fleet.md` has the procedure that works: settle, stop, and create a new fleet with the same keys.
