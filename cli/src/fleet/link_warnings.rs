//! What a change has left of the mesh's requirements.

use super::format_list;
use anyhow::Result;
use nexbridge_fleet::change::{
    list_overconnected_sites, list_shared_addresses, list_unanchored_sites,
    list_underconnected_sites,
};
use nexbridge_fleet::topology::{LiveState, MAX_DEGREE};
use nexbridge_types::Manifest;

pub fn warn_about_links(old: &Manifest, new: &Manifest, live: &LiveState) -> Result<()> {
    for (id, degree) in list_underconnected_sites(old, new)? {
        eprintln!(
            "warning: the neighbor count of site {id} falls to {degree}, which weakens its privacy"
        );
    }
    let overconnected_sites = list_overconnected_sites(old, new)?;
    if !overconnected_sites.is_empty() {
        eprintln!(
            "warning: sites that now have over {MAX_DEGREE} neighbors: {}. Once those are connected, \
             `nexbridge fleet relink --repair` spreads the links",
            format_list(overconnected_sites)
        );
    }
    let unanchored_sites = list_unanchored_sites(old, new, live);
    if !unanchored_sites.is_empty() {
        eprintln!(
            "warning: new sites without a link to a live site: {}. When `nexbridge mesh status` lists them as stranded, \
             `nexbridge fleet relink --repair` connects them",
            format_list(unanchored_sites)
        );
    }
    let shared_addresses = list_shared_addresses(old, new);
    if !shared_addresses.is_empty() {
        eprintln!(
            "warning: nodes with the same address: {}. An address reaches only one node, so correct the other with \
             `nexbridge fleet set-address`",
            format_list(
                shared_addresses
                    .iter()
                    .map(|(id, owner)| format!("{id} and {owner}"))
            )
        );
    }
    Ok(())
}
