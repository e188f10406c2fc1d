//! Identifiers of sites and gateways.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

const GATEWAY_FLAG: u32 = 1 << 31;
pub const MAX_SITE_ID: u32 = GATEWAY_FLAG - 1;
pub const MAX_GATEWAY_COUNT: u8 = 16;

/// A site (written `17`) or a gateway (written `g0`). Sites order before gateways.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl NodeId {
    pub const fn from_gateway_index(index: u8) -> Self {
        Self(GATEWAY_FLAG | index as u32)
    }

    pub const fn is_gateway(self) -> bool {
        self.0 & GATEWAY_FLAG != 0
    }

    pub fn get_gateway_index(self) -> Option<u8> {
        self.is_gateway().then_some(self.0 as u8)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_gateway_index() {
            Some(index) => write!(formatter, "g{index}"),
            None => write!(formatter, "{}", self.0),
        }
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("`{0}` is neither a site id from 0 to {MAX_SITE_ID} nor a gateway from g0 to g15")]
pub struct ParseNodeIdError(String);

impl FromStr for NodeId {
    type Err = ParseNodeIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = match text.strip_prefix(['g', 'G']) {
            Some(index) => index
                .parse()
                .ok()
                .filter(|index| *index < MAX_GATEWAY_COUNT)
                .map(Self::from_gateway_index),
            None => text.parse().ok().filter(|id| *id <= MAX_SITE_ID).map(Self),
        };
        id.ok_or_else(|| ParseNodeIdError(text.to_owned()))
    }
}

/// A set of gateways: bit `i` is gateway `g<i>`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewaySet(pub u16);

impl GatewaySet {
    pub fn contains_index(self, index: u8) -> bool {
        self.0
            .checked_shr(index.into())
            .is_some_and(|bits| bits & 1 == 1)
    }

    /// Ascending.
    pub fn iterate_indexes(self) -> impl Iterator<Item = u8> {
        (0..MAX_GATEWAY_COUNT).filter(move |index| self.contains_index(*index))
    }

    /// Whether `self` contains more than half of `voters`.
    pub fn is_majority_of(self, voters: Self) -> bool {
        2 * (self.0 & voters.0).count_ones() > voters.0.count_ones()
    }
}

/// Ignores site ids.
impl FromIterator<NodeId> for GatewaySet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(ids: I) -> Self {
        let indexes = ids.into_iter().filter_map(NodeId::get_gateway_index);
        Self(indexes.fold(0, |bits, index| {
            bits | 1u16.checked_shl(index.into()).unwrap_or(0)
        }))
    }
}
