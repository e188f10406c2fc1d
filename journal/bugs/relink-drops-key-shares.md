# A relink dropped the key share of a stopped site

**Cause.** A site needs every share, and a removed neighbor can no longer return its own. Only a running site can give its new neighbors others.

**Fix.** `fleet relink --remove` refuses such a link, and `--links` keeps it and applies the rest, unless `--force` is given. A pending site has no shares.

**Tests.** `relink_keeps_the_key_shares_of_a_stopped_site_unless_it_is_forced` and `only_links_between_sites_with_a_stopped_end_hold_key_shares_that_cannot_move`.

**Open.** A neighbor's retirement still removes a share, as in 0.3.0. So does a relink for which no gateway reports the absent sites.
