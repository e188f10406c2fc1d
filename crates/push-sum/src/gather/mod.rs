//! An exact masked sum over a spanning tree that repairs itself.
//!
//! A [`Gather`] is one node's part in one epoch. The caller moves its messages, repeats them on a timer
//! while it has an [`Expectation`], and reports links that fail.
//!
//! 1. A node that joins sends an *offer* with a random seed on every link. The two seeds of a link give
//!    a mask, which one end adds and the other subtracts (Gupta, Katz and Chopra, arXiv 1809.01794).
//! 2. A node's parent is a neighbor of lower height. Once it has every offer and every child's sum, it
//!    reports their sum with its input and its masks to the parent, and again whenever that changes.
//! 3. Either end may *reset* a link at any time. Both then drop its mask, and a child selects another
//!    parent.
//! 4. The initiator has the total when the check lane of its own sum is zero.
//!
//! **Why the total is exact.** The initiator's sum expands into a tree of reports. A zero check lane
//! means that every link's mask occurs equally often with each sign. Suppose that some nodes have `m` > 1
//! reports in the tree, and none has more. The newest of those reports went to a parent over a link that
//! all `m` reports of its sender count, since resets are final. So that parent has `m` reports too, one
//! of which is newer: a contradiction. Every input is therefore in the total at most once.
//!
//! **Who is counted.** For the same reason, if a node is in the total, so is the peer of every link whose
//! mask is in its newest report, since all earlier ones have that mask too. That knowledge spreads from the
//! initiator; no node can derive it alone.

mod link;
mod message;
mod progress;
mod sum;
mod terms;

pub use message::{GatherMessage, LinkState, Reset, Role};
pub use progress::{Awaited, Progress};
pub use sum::Sum;
pub use terms::LinkTerm;

use link::Link;
use rand::Rng;

/// A node joins this far above its parent, so that the parent's first rise seldom displaces it.
const HEIGHT_STEP: u16 = 8;

/// What a node waits for on a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Expectation {
    /// The sum of a child, which may itself be waiting.
    ChildSum,
    /// A message that the peer can send at once.
    Reply,
}

/// The state of a node's links. Bit `i` of a set stands for link `i`.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkSets {
    pub link_count: usize,
    pub up: u64,
    /// The links that have timed out so recently that a burst of loss may be the cause.
    pub interrupted: u64,
    /// The links whose peers are presumed to be reachable. A node reveals its input to its only
    /// counted neighbor only if it has no other such link.
    pub live: u64,
    /// Whether links have recently lost datagrams in bursts. A node then has its offers acknowledged
    /// before it reports, so that both ends of a link time out together and before their sums have left.
    pub has_loss_bursts: bool,
}

/// A node stops looking for a parent after `MAX_RISE_COUNT` rises of its height, which may leave the epoch
/// unfinished. In an island, heights would otherwise count to infinity.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Gather<const N: usize, const MAX_RISE_COUNT: u8 = 16> {
    input: Sum<N>,
    links: Vec<Link<N>>,
    live_links: u64,
    is_initiator: bool,
    /// `None` until the first offer arrives.
    height: Option<u16>,
    rise_count: u8,
    parent: Option<usize>,
    /// The newest complete sum of the subtree since the parent was selected.
    sum: Option<Sum<N>>,
    /// The links whose masks are in every sum so far.
    summed_links: u64,
}

impl<const N: usize, const MAX_RISE_COUNT: u8> Gather<N, MAX_RISE_COUNT> {
    /// A node other than the initiator must be given the offer that makes it join before it is polled. The
    /// `input` of every node must have the same number of lanes, at most `N`.
    pub fn new(input: &[i32], links: LinkSets, is_initiator: bool, rng: &mut impl Rng) -> Self {
        assert!(links.link_count <= 64, "a node has at most 64 links");
        let build_link = |index| {
            Link::new(
                rng.random(),
                links.up >> index & 1 != 0,
                links.has_loss_bursts,
            )
        };
        let mut gather = Self {
            input: Sum::from_input(input),
            links: (0..links.link_count).map(build_link).collect(),
            live_links: links.live,
            is_initiator,
            height: is_initiator.then_some(0),
            rise_count: 0,
            parent: None,
            sum: None,
            summed_links: 0,
        };
        gather.advance();
        gather
    }

    /// Adds links up to `link_count`, like links that were down at the start.
    pub fn extend_links(&mut self, link_count: usize) {
        assert!((self.links.len()..=64).contains(&link_count));
        self.links.resize(link_count, Link::new(0, false, false));
    }

    pub fn handle_message(&mut self, link_index: usize, message: &GatherMessage<Sum<N>>) {
        let link = &mut self.links[link_index];
        let get_progress = |link: &Link<N>| {
            (
                link.is_counted(),
                link.is_acknowledged(),
                link.get_peer().map(|peer| peer.version),
            )
        };
        let previous = get_progress(link);
        link.handle_message(message);
        if previous != get_progress(link) {
            self.advance();
        }
    }

    /// Takes a link that is down. A reset causes two more reports, and the initiator has no total while any
    /// is in flight, so a link that has done its part stays counted. If its peer has died before reporting,
    /// a later epoch supersedes this one.
    pub fn handle_link_failure(&mut self, link_index: usize, links: LinkSets) {
        self.live_links = links.live;
        let is_interrupted = links.interrupted >> link_index & 1 != 0;
        self.links[link_index].handle_failure(is_interrupted);
        self.advance();
    }

    /// Resets a link that is still up but lacks the peer's offer, if two others have theirs and so mask the input.
    pub fn handle_overdue_offer(&mut self, link_index: usize) {
        let offered_links = self.select_links(|link| link.get_peer().is_some());
        if offered_links >> link_index & 1 == 0 && offered_links.count_ones() >= 2 {
            self.links[link_index].reset(Reset::Link);
            self.advance();
        }
    }

    /// Makes [`Self::poll_message`] return the link's state again, for a retransmission or a reply.
    pub fn repeat_message(&mut self, link_index: usize) {
        self.links[link_index].is_unsent = true;
    }

    /// Like [`Self::repeat_message`], but expects an acknowledgement, so that what the caller attaches arrives.
    pub fn repeat_message_reliably(&mut self, link_index: usize) {
        self.links[link_index].mark_changed();
        self.repeat_message(link_index);
    }

    pub fn poll_message(&mut self, link_index: usize) -> Option<GatherMessage<Sum<N>>> {
        if !self.links[link_index].is_unsent {
            return None;
        }
        let role = if self.parent == Some(link_index) {
            self.sum.map_or(Role::PendingChild, Role::Child)
        } else {
            Role::Neighbor
        };
        let height = self.get_height();
        let withdrawn_count = self.count_withdrawn_nodes();
        self.links[link_index].poll_message(height, withdrawn_count, role)
    }

    /// The links for which [`Self::poll_message`] has a message.
    pub fn get_unsent_links(&self) -> u64 {
        self.select_links(|link| link.is_unsent)
    }

    /// If the total counts this node, it counts the peers of these links. That includes a link that was reset
    /// after the node's last report, as happens when a peer that has the total closes the epoch.
    pub fn get_summed_links(&self) -> u64 {
        self.summed_links
    }

    /// Whether the node has a sum and a parent to report it to, so that a total probably counts it. One that awaits
    /// an acknowledgement and has had none from any peer is probably unable to send.
    pub fn has_reported(&self) -> bool {
        let Some(parent) = self.parent.map(|index| &self.links[index]) else {
            return false;
        };
        let is_heard =
            parent.get_expectation().is_none() || self.links.iter().any(Link::is_acknowledged);
        self.sum.is_some() && parent.is_counted() && is_heard
    }

    /// The links that this node has not reset.
    pub fn get_counted_links(&self) -> u64 {
        self.select_links(Link::is_counted)
    }

    pub fn get_expectation(&self, link_index: usize) -> Option<Expectation> {
        self.links[link_index].get_expectation()
    }

    pub fn has_offered(&self, link_index: usize) -> bool {
        self.links[link_index].version > 0
    }

    pub fn has_peer_joined(&self, link_index: usize) -> bool {
        self.links[link_index].get_peer().is_some()
    }

    /// The index of the link toward the initiator.
    pub fn get_parent(&self) -> Option<usize> {
        self.parent
    }

    /// The exact sum of the inputs of the counted nodes. Only the initiator ever has it, and it is final.
    pub fn get_total(&self) -> Option<[i32; N]> {
        let sum = self.sum.filter(|sum| self.is_initiator && sum.check == 0)?;
        Some(sum.lanes)
    }

    /// Counts the nodes that have withdrawn from this node's subtree. Unlike others that its sum omits, they are
    /// known to be running and connected.
    pub fn count_withdrawn_nodes(&self) -> u8 {
        let counts = self.links.iter().map(|link| match link.get_peer() {
            Some(peer) if matches!(peer.role, Role::Child(_)) => peer.withdrawn_count,
            _ => link.withdrawn_count,
        });
        counts.fold(0, u8::saturating_add)
    }

    /// The newest masked sum of this node's subtree.
    pub fn get_sum(&self) -> Option<Sum<N>> {
        self.sum
    }

    pub fn iterate_child_sums(&self) -> impl Iterator<Item = Sum<N>> {
        self.links
            .iter()
            .filter_map(|link| match link.get_peer()?.role {
                Role::Child(sum) => Some(sum),
                Role::Neighbor | Role::PendingChild => None,
            })
    }

    /// Without a height, a node is nobody's parent.
    fn get_height(&self) -> u16 {
        self.height.unwrap_or(u16::MAX)
    }

    fn select_links(&self, is_selected: impl Fn(&Link<N>) -> bool) -> u64 {
        (self.links.iter().rev()).fold(0, |links, link| links << 1 | u64::from(is_selected(link)))
    }

    fn advance(&mut self) {
        if self.get_total().is_some() {
            return;
        }
        let counted_links = self.get_counted_links();
        // A withdrawal cannot hide a sum that the one peer already has, and the total may count that sum.
        let is_revealed = self.parent.is_some() && self.summed_links == counted_links;
        if counted_links.count_ones() == 1 && self.live_links & !counted_links != 0 && !is_revealed
        {
            // The one peer knows the only mask. A chain of withdrawals that reaches the initiator would
            // leave a total that omits a whole ring, so its last node lets the epoch fail instead.
            let withdrawn_count =
                (self.links.iter().map(|link| link.withdrawn_count)).fold(0, u8::saturating_add);
            let link = &mut self.links[counted_links.trailing_zeros() as usize];
            let is_end_of_chain =
                withdrawn_count > 0 && link.get_peer().is_none_or(|peer| peer.height == 0);
            if !self.is_initiator && !is_end_of_chain {
                link.reset(Reset::Withdrawal(withdrawn_count.saturating_add(1)));
            }
            return;
        }
        if !self.is_initiator {
            self.select_parent();
            let height = self.get_height();
            self.links
                .iter_mut()
                .for_each(|link| link.update_child(height));
        }
        if let Some(sum) = self.compute_sum().filter(|sum| self.sum != Some(*sum)) {
            self.sum = Some(sum);
            self.summed_links = counted_links;
            if let Some(parent) = self.parent {
                self.links[parent].mark_changed();
            }
        }
    }

    /// Keeps the parent while it is lower than this node, and otherwise selects the lowest neighbor.
    fn select_parent(&mut self) {
        let get_peer_height = |index: usize| Some(self.links[index].get_peer()?.height);
        let is_lower = |height: u16| Some(height) < self.height;
        if (self.parent.and_then(get_peer_height)).is_some_and(is_lower) {
            return;
        }
        // A missing offer may yet give a route without a rise.
        let is_offer_missing =
            (self.links.iter()).any(|link| link.is_counted() && link.get_peer().is_none());
        let may_rise =
            self.height.is_none() || (!is_offer_missing && self.rise_count < MAX_RISE_COUNT);
        let lowest = (0..self.links.len())
            .filter_map(|index| Some((get_peer_height(index)?, self.parent != Some(index), index)))
            .min()
            .filter(|&(height, ..)| {
                is_lower(height) || (may_rise && height < u16::MAX - HEIGHT_STEP)
            });
        if let Some((parent_height, _, index)) = lowest.filter(|(height, ..)| !is_lower(*height)) {
            if self.height.is_some() && self.rise_count == 0 {
                // A sibling is usually enough, and then only it and the displaced children need to know.
                self.height = Some(parent_height + 1);
                self.rise_count = 1;
                self.links[index].mark_changed();
            } else {
                // Peers with an old height would try this node as a parent, at one round trip each.
                self.rise_count += u8::from(self.height.is_some());
                let step = HEIGHT_STEP * u16::from(self.rise_count.max(1));
                self.height = Some(parent_height.saturating_add(step));
                self.links.iter_mut().for_each(Link::mark_changed);
            }
        }
        let parent = lowest.map(|(.., index)| index);
        if parent != self.parent {
            for index in [self.parent, parent].into_iter().flatten() {
                self.links[index].mark_changed();
            }
            self.parent = parent;
            self.sum = None;
        }
    }

    /// Returns `None` while the node has no route, or waits for an offer or a child.
    fn compute_sum(&self) -> Option<Sum<N>> {
        let counted_links = self.links.iter().filter(|link| link.is_counted());
        let is_complete = counted_links
            .clone()
            .all(|link| link.is_ready(self.get_height()));
        (is_complete && (self.is_initiator || self.parent.is_some())).then(|| {
            let masks = counted_links.filter_map(|link| link.derive_mask(self.input.lane_count));
            (masks.chain(self.iterate_child_sums())).fold(self.input, |sum, term| sum + term)
        })
    }
}
