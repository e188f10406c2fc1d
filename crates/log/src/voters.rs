//! Which sets of gateways can elect a leader and commit an entry.

use nexbridge_types::GatewaySet;
use serde::{Deserialize, Serialize};

/// Whether `gateways` are a majority of `voters`, or the half that remains without the `retired` ones.
///
/// Such a half intersects every majority. A retirement is never undone, so `voters` has only one such
/// half, whichever revision of the manifest a gateway has.
pub fn is_quorum(gateways: GatewaySet, voters: GatewaySet, retired: GatewaySet) -> bool {
    let remaining_bits = voters.0 & !retired.0;
    gateways.is_majority_of(voters)
        || (remaining_bits != 0
            && remaining_bits & !gateways.0 == 0
            && !retired.is_majority_of(voters))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Voters {
    pub current: GatewaySet,
    /// Empty except during a change of the voters.
    pub next: GatewaySet,
}

impl Voters {
    pub fn get_union(self) -> GatewaySet {
        GatewaySet(self.current.0 | self.next.0)
    }

    /// Whether the voters for which `is_included` holds are a quorum of both sets.
    pub fn has_quorum(self, retired: GatewaySet, is_included: impl Fn(u8) -> bool) -> bool {
        let gateways = filter_gateways(self.get_union(), is_included);
        is_quorum(gateways, self.current, retired)
            && (self.next.0 == 0 || is_quorum(gateways, self.next, retired))
    }

    /// Returns the greatest result of `get_value` that a quorum has reached.
    pub fn find_quorum_value<T: Copy + Ord>(
        self,
        retired: GatewaySet,
        get_value: impl Fn(u8) -> Option<T>,
    ) -> Option<T> {
        (self.get_union().iterate_indexes().filter_map(&get_value))
            .filter(|value| self.has_quorum(retired, |index| get_value(index) >= Some(*value)))
            .max()
    }
}

pub(crate) fn filter_gateways(
    gateways: GatewaySet,
    is_included: impl Fn(u8) -> bool,
) -> GatewaySet {
    let indexes = gateways
        .iterate_indexes()
        .filter(|index| is_included(*index));
    GatewaySet(indexes.fold(0, |bits, index| bits | 1 << index))
}
