//! The state of the mesh's links. It covers the nodes that the gateway reaches, and contains no charge level.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MeshSummary {
    /// The time since the gateway has received the figures. It asks the sites every 30 s.
    pub age_s: f64,
    /// The revision whose members and links the figures cover.
    pub manifest_revision: u64,
    /// The links of the manifest between reachable nodes.
    pub link_count: u32,
    /// Those that both ends report as down for at least 10 s.
    pub dead_link_count: u32,
    /// Those that work, but have failed 4 times within 5 minutes or drop long datagrams.
    pub degraded_link_count: u32,
    /// Sites with only one link that is not dead and leads to a reachable node.
    pub single_link_site_count: u32,
    /// Sites whose failure would cut other sites off from all gateways.
    pub cut_point_count: u32,
    /// Unreachable sites that are running, since they poll this gateway. It follows the polls at once.
    pub stranded_site_count: u32,
    /// The hops from the nearest gateway to the farthest site.
    pub depth: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkState {
    Working,
    Degraded,
    Dead,
    /// An end is not reachable, so nothing is known about the link.
    Unreachable,
}

impl LinkState {
    pub fn is_usable(self) -> bool {
        matches!(self, Self::Working | Self::Degraded)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FaultyLink {
    /// A site's ID, or a gateway's name such as `g0`.
    pub node_a: String,
    /// The other end.
    pub node_b: String,
    /// `dead` or `degraded`.
    pub state: LinkState,
    /// For how long a dead link has been down, as far as one of its ends has been running.
    pub down_s: Option<u32>,
    /// The length in bytes of the longest datagram that an end sends, if the path drops longer ones, as a small MTU does.
    pub max_datagram_length: Option<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteLink {
    /// A site's ID, or a gateway's name such as `g0`.
    pub peer: String,
    /// The state of the link to it.
    pub state: LinkState,
}

/// A reachable site that is a cut point, has a dead link, or has a single usable one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WeakSite {
    /// The ID of the site in the manifest.
    pub site_id: u32,
    /// The sites that its failure would cut off from all gateways.
    pub dependent_site_count: u32,
    /// All of its links in the manifest.
    pub links: Vec<SiteLink>,
}

impl WeakSite {
    pub fn count_usable_links(&self) -> usize {
        (self.links.iter().filter(|link| link.state.is_usable())).count()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MeshStatus {
    /// Null until the gateway has listed the sites.
    pub summary: Option<MeshSummary>,
    /// The dead links, longest down first, then the degraded ones.
    pub faulty_links: Vec<FaultyLink>,
    /// The number of weak sites, listed or not.
    pub weak_site_count: u32,
    /// By the number of dependent sites, most first, and then by that of usable links, fewest first.
    pub weak_sites: Vec<WeakSite>,
    /// Sorted, pending sites included.
    pub unreachable_site_ids: Vec<u32>,
    /// Those of them that are running, sorted.
    pub stranded_site_ids: Vec<u32>,
}
