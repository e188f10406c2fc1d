//! When two restarted ends may conclude from equal heads that their link lacks no record.
//!
//! A link's witnesses are the other neighbors of its two ends. Each holds its end's statements, and
//! any may hold a third copy. A link gets a flow only while a write quorum of them is reachable, and
//! every read quorum overlaps it. A read quorum therefore returns each flow to at least one end. If both
//! ends then have flows for the same intervals, signing any lost record again yields the same bytes.

use borsh::{BorshDeserialize, BorshSerialize};

/// What one end knows about its chain for a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Evidence {
    /// The site has been running since the link caught up.
    pub is_caught_up: bool,
    pub chain_age: ChainAge,
    /// The age that the chain would have with the records of the consecutive flows after its head.
    pub flow_age: ChainAge,
    pub gap: Gap,
    /// The intervals of the unsaved flows, one bit each. `None` once caught up, or if a flow is unknown.
    pub flow_mask: Option<u64>,
    pub witness_count: u8,
    /// The witnesses that have returned all they hold since the start.
    pub answered_count: u8,
    /// Those of them whose own disks are intact.
    pub intact_count: u8,
    /// Those of the answered that are reachable now.
    pub reachable_count: u8,
    /// What this end is worth as a witness of the peer's other links.
    pub disk: DiskState,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DiskState {
    /// The site's neighbors have not had time to return its statements.
    #[default]
    Unknown,
    Intact,
    /// It was empty or old, so the site may lack statements that the peer had given it.
    Lost,
}

/// Which of the intervals that had ended at the site's start may have a record that the chain lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ChainAge {
    /// None.
    Current,
    /// Only the last, and no neighbor has announced a record for it.
    Recent,
    /// Any.
    #[default]
    Old,
}

/// What the witnesses have revealed beyond the chain's head.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) enum Gap {
    #[default]
    None,
    /// A statement that the ledger had lost has a flow, whose record may be lost too.
    Flow,
    /// A third copy, which is being restored.
    Record,
}

/// Both ends' evidence.
#[derive(Clone, Copy)]
pub(super) struct LinkEvidence(pub [Evidence; 2]);

impl LinkEvidence {
    pub fn has_write_quorum(self) -> bool {
        self.sum_counts(|end| end.reachable_count) >= self.get_write_quorum()
    }

    /// The record that a recent chain may lack was saved less than an interval before the start, so no
    /// copy of it is promised. Absent witnesses delay such a link only until `is_timed_out`.
    pub fn can_trust_head(self, is_timed_out: bool) -> bool {
        let gap = self.0[0].gap.max(self.0[1].gap);
        let [own_mask, peer_mask] = self.0.map(|end| end.flow_mask);
        let has_equal_flows = gap != Gap::Record && own_mask.is_some() && own_mask == peer_mask;
        let has_age = |age| {
            (self.0.iter())
                .any(|end| end.chain_age == age || (has_equal_flows && end.flow_age == age))
        };
        let witness_count = self.sum_counts(|end| end.witness_count);
        let has_all_answers = self.sum_counts(|end| end.answered_count) >= witness_count;
        let has_read_quorum =
            self.sum_counts(|end| end.intact_count) + self.get_write_quorum() > witness_count;
        let is_reproducible = match gap {
            Gap::None => has_all_answers || has_read_quorum,
            Gap::Flow => has_all_answers || (has_read_quorum && has_equal_flows),
            Gap::Record => false,
        };
        self.0.iter().any(|end| end.is_caught_up)
            || has_age(ChainAge::Current)
            || is_reproducible
            || (has_age(ChainAge::Recent) && is_timed_out)
    }

    /// Half of the witnesses, but few enough that a failed neighbor of both ends prevents no flow.
    fn get_write_quorum(self) -> u16 {
        let count = self.sum_counts(|end| end.witness_count);
        count.div_ceil(2).min(count.saturating_sub(2))
    }

    fn sum_counts(self, get_count: impl Fn(&Evidence) -> u8) -> u16 {
        self.0.iter().map(|end| u16::from(get_count(end))).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bits of `present_mask` are the witnesses of the first end, then those of the second.
    fn build_evidence(witness_counts: [u8; 2], present_mask: u32) -> LinkEvidence {
        let first_mask = (1 << witness_counts[0]) - 1;
        let masks = [present_mask & first_mask, present_mask & !first_mask];
        LinkEvidence([0, 1].map(|index| Evidence {
            witness_count: witness_counts[index],
            answered_count: masks[index].count_ones() as u8,
            intact_count: masks[index].count_ones() as u8,
            reachable_count: masks[index].count_ones() as u8,
            ..Evidence::default()
        }))
    }

    #[test]
    fn every_read_quorum_includes_a_witness_of_every_flow() {
        for counts in (0..5).flat_map(|a| (0..5).map(move |b| [a, b])) {
            let full_mask = (1 << (counts[0] + counts[1])) - 1;
            let build = |mask| build_evidence(counts, mask);
            for read_mask in (0..=full_mask).filter(|mask| build(*mask).can_trust_head(true)) {
                for write_mask in (0..=full_mask).filter(|mask| build(*mask).has_write_quorum()) {
                    assert!(
                        read_mask & write_mask != 0 || read_mask == full_mask,
                        "{counts:?} {read_mask:b} {write_mask:b}"
                    );
                }
            }
        }
    }

    #[test]
    fn absent_neighbor_of_both_ends_blocks_no_link_from_degree_4() {
        for counts in (3..8).flat_map(|a| (3..8).map(move |b| [a, b])) {
            let full_mask = (1 << (counts[0] + counts[1])) - 1;
            let mut evidence = build_evidence(counts, full_mask & !(1 | 1 << counts[0]));
            assert!(evidence.has_write_quorum() && evidence.can_trust_head(false));
            evidence.0[1].gap = Gap::Flow;
            assert!(!evidence.can_trust_head(true));
        }
    }

    #[test]
    fn restored_flows_need_a_read_quorum_and_equal_intervals() {
        for (present_mask, flow_masks, expected) in [
            (0b011_011, [Some(0b110), Some(0b110)], true),
            (0b011_011, [Some(0b110), Some(0b010)], false),
            (0b011_011, [None, None], false),
            (0b001_011, [Some(0b110), Some(0b110)], false),
            (0b111_111, [Some(0b110), Some(0b010)], true),
        ] {
            let mut evidence = build_evidence([3, 3], present_mask);
            for (end, flow_mask) in evidence.0.iter_mut().zip(flow_masks) {
                (end.gap, end.flow_mask) = (Gap::Flow, flow_mask);
            }
            let is_trusted = evidence.can_trust_head(true);
            assert_eq!(is_trusted, expected, "{present_mask:b} {flow_masks:?}");
        }
    }
}
