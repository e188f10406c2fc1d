//! Masked push-sum mixing, in which nobody waits for anybody.
//!
//! In each exchange a node splits its mass among its links. Every lane is split with the same
//! weights, so the ratio of two lanes converges at every node to the ratio of their totals (Kempe,
//! Dobra and Gehrke, FOCS 2003). Messages carry running sums, so loss, duplication and reordering only
//! delay mass (Hadjicostis, Vaidya and Domínguez-García, arXiv 1109.6392).
//!
//! The invariant: a node's mass is its input minus its links' net transfers.

mod mask;

pub use mask::DecayingMasks;

use rand::Rng;
use std::array::from_fn;

/// One integer per lane.
pub type Lanes<const N: usize> = [i128; N];

/// A node retains one part in this many of its mass, which damps oscillations on bipartite meshes.
const RETAINED_PART_COUNT: i128 = 32;
/// With fewer links, mass that must not return has only one way to go, and would circulate unmixed in a small ring.
const MIN_NON_BACKTRACKING_DEGREE: i128 = 3;
/// With more links, a non-backtracking walk keeps up with the decay of the masks, so nothing can be gained.
const MAX_EVEN_SPLIT_DEGREE: i128 = 5;
/// No lane of a setting or an input exceeds this, so that no sum overflows.
pub const MAX_LANE_VALUE: i128 = 1 << 110;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MixSettings<const N: usize> {
    pub masks: DecayingMasks<N>,
    /// Per lane, the largest magnitude of a running sum. Own shares are clamped to it, and a peer's
    /// sum beyond it is ignored.
    pub max_running_sum: Lanes<N>,
    /// A link gets no share after this many exchanges without a message from its peer. A lower limit
    /// loses less mass to a dead peer, and drops more live links under loss.
    pub silence_limit: u8,
    /// A link is also reset if it fails or falls silent with fewer exchanges of its peer than this, which returns the
    /// large early masks. A later reset would return them with too few exchanges left to mix them. All neighbors of a
    /// dead node must decide alike, so its own count decides.
    pub reset_limit: u8,
}

/// Everything that a node has sent on one link. A newer message replaces all older ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MixMessage<const N: usize> {
    /// The sum of the shares of the sender's first `exchange_count` exchanges.
    RunningSum { exchange_count: u8, lanes: Lanes<N> },
    /// The sender has taken back its net transfer, and the recipient must too.
    Reset,
}

#[derive(Clone)]
struct MixLink<const N: usize> {
    sent: Lanes<N>,
    received: Lanes<N>,
    /// The part of `received` that arrived since this node's last exchange.
    arrived: Lanes<N>,
    peer_exchange_count: u8,
    /// This node's `exchange_count` when the peer's newest message arrived.
    heard_at: u8,
    is_reset: bool,
}

/// One node's part in one instance. It has no clock: the caller decides when exchanges happen.
#[derive(Clone)]
pub struct Mixer<const N: usize> {
    settings: MixSettings<N>,
    input: Lanes<N>,
    links: Vec<MixLink<N>>,
    exchange_count: u8,
    needs_two_peers: bool,
    node_count: Option<u32>,
}

impl<const N: usize> Mixer<N> {
    /// # Panics
    /// If a lane of `input` or `settings` exceeds [`MAX_LANE_VALUE`].
    pub fn new(input: Lanes<N>, link_count: usize, settings: MixSettings<N>) -> Self {
        let masks = settings.masks;
        let lanes = [
            input,
            settings.max_running_sum,
            masks.link_deviation,
            masks.node_deviation,
        ];
        let is_bounded = |lane: &i128| lane.abs() <= MAX_LANE_VALUE;
        assert!(lanes.as_flattened().iter().all(is_bounded));
        let link = MixLink {
            sent: [0; N],
            received: [0; N],
            arrived: [0; N],
            peer_exchange_count: 0,
            heard_at: 0,
            is_reset: false,
        };
        Self {
            settings,
            input,
            links: vec![link; link_count],
            exchange_count: 0,
            needs_two_peers: link_count > 1,
            node_count: None,
        }
    }

    /// Takes the size of the mesh, with which a node mixes faster if it is linked to much of a small mesh, or has two
    /// links in a large one.
    pub fn set_node_count(&mut self, node_count: u32) {
        self.node_count = Some(node_count);
    }

    /// Keeps the node mixing on its last open link, whose peer can then compute its input.
    pub fn allow_single_peer(&mut self) {
        self.needs_two_peers = false;
    }

    pub fn get_exchange_count(&self) -> u8 {
        self.exchange_count
    }

    /// Returns the mass that the node holds, without its own node mask.
    pub fn get_mass(&self) -> Lanes<N> {
        from_fn(|lane| {
            let get_transfer = |link: &MixLink<N>| link.sent[lane] - link.received[lane];
            self.input[lane] - self.links.iter().map(get_transfer).sum::<i128>()
        })
    }

    /// Returns what the node has sent on the link, minus what it has received. It is zero after a
    /// reset. The two ends' values cancel once each has the other's newest message.
    pub fn get_net_transfer(&self, link_index: usize) -> Lanes<N> {
        let link = &self.links[link_index];
        from_fn(|lane| link.sent[lane] - link.received[lane])
    }

    pub fn is_link_reset(&self, link_index: usize) -> bool {
        self.links[link_index].is_reset
    }

    /// Returns the message for the link's peer. It may be sent any number of times.
    pub fn get_message(&self, link_index: usize) -> MixMessage<N> {
        let link = &self.links[link_index];
        if link.is_reset {
            return MixMessage::Reset;
        }
        MixMessage::RunningSum {
            exchange_count: self.exchange_count,
            lanes: link.sent,
        }
    }

    pub fn handle_message(&mut self, link_index: usize, message: MixMessage<N>) {
        let MixMessage::RunningSum {
            exchange_count,
            lanes,
        } = message
        else {
            return self.reset_link(link_index);
        };
        let (link, limits) = (&mut self.links[link_index], self.settings.max_running_sum);
        let is_bounded = (0..N).all(|lane| (-limits[lane]..=limits[lane]).contains(&lanes[lane]));
        if link.is_reset || exchange_count <= link.peer_exchange_count || !is_bounded {
            return;
        }
        link.arrived = from_fn(|lane| link.arrived[lane] + lanes[lane] - link.received[lane]);
        link.received = lanes;
        link.peer_exchange_count = exchange_count;
        link.heard_at = self.exchange_count;
    }

    /// Takes back the link's net transfer, and uses the link no more. Call it before the first exchange
    /// for a link that is known to be down.
    pub fn reset_link(&mut self, link_index: usize) {
        let link = &mut self.links[link_index];
        link.is_reset = true;
        link.sent = [0; N];
        link.received = [0; N];
        link.arrived = [0; N];
    }

    /// Takes a link that is known to be down, which is sooner than its silence shows.
    pub fn handle_link_failure(&mut self, link_index: usize) {
        if self.links[link_index].peer_exchange_count < self.settings.reset_limit {
            self.reset_link(link_index);
        }
    }

    /// Adds a masked share to the running sum of every live link.
    ///
    /// On a single open link the masks would decay until the peer could compute the input. A node with several
    /// links therefore resets its last open one.
    ///
    /// # Panics
    /// On the 256th exchange.
    pub fn run_exchange(&mut self, rng: &mut impl Rng) {
        let (exchange, settings) = (self.exchange_count, self.settings);
        self.exchange_count = exchange.checked_add(1).expect("at most 255 exchanges");
        let is_silent = |link: &MixLink<N>| exchange - link.heard_at >= settings.silence_limit;
        for link_index in 0..self.links.len() {
            if is_silent(&self.links[link_index]) {
                self.handle_link_failure(link_index);
            }
        }

        let is_live = |link: &MixLink<N>| !link.is_reset && !is_silent(link);
        let degree = self.links.iter().filter(|link| is_live(link)).count() as i128;
        let splits_evenly = is_even_split_faster(degree, self.node_count);
        // The node mask only shifts this exchange's shares, so the next exchange retracts it.
        let (mass, node_mask) = (
            self.get_mass(),
            settings.masks.draw_node_mask(exchange, rng),
        );
        let inflow: Lanes<N> = from_fn(|lane| {
            let live_links = self.links.iter().filter(|link| is_live(link));
            live_links.map(|link| link.arrived[lane]).sum()
        });
        for link in self.links.iter_mut().filter(|link| is_live(link)) {
            let link_mask = settings.masks.draw_link_mask(exchange, rng);
            for lane in 0..N {
                let masked_mass = mass[lane] + node_mask[lane];
                let share = if splits_evenly {
                    masked_mass / (degree + 1)
                } else {
                    compute_share(masked_mass, inflow[lane], link.arrived[lane], degree)
                };
                let limit = settings.max_running_sum[lane];
                link.sent[lane] = (link.sent[lane] + share + link_mask[lane]).clamp(-limit, limit);
            }
        }
        for link in &mut self.links {
            link.arrived = [0; N];
        }
        let mut open_links = (0..self.links.len()).filter(|index| !self.is_link_reset(*index));
        if let (Some(link_index), None) = (open_links.next(), open_links.next())
            && self.needs_two_peers
        {
            self.reset_link(link_index);
        }
    }
}

/// Whether an even split among a node and its `degree` peers mixes faster than [`compute_share`].
///
/// Per exchange, that leaves at least 1 / √(`degree` - 1) of the error on any mesh. An even split leaves at most
/// the number of nodes that get no share, divided by the number that get one.
fn is_even_split_faster(degree: i128, node_count: Option<u32>) -> bool {
    let Some(node_count) = node_count else {
        return degree < MIN_NON_BACKTRACKING_DEGREE;
    };
    let unlinked_count = (i128::from(node_count) - degree - 1).max(0);
    degree <= MAX_EVEN_SPLIT_DEGREE && unlinked_count.pow(2) * (degree - 1) < (degree + 1).pow(2)
}

/// Returns one link's share of `mass`, of which `inflow` has just arrived, and `arrived` on this link.
///
/// An arrival is split among the *other* links. Such a non-backtracking walk mixes up to twice as
/// fast on an expander (Alon, Benjamini, Lubetzky and Sodin, arXiv math/0610550).
fn compute_share(mass: i128, inflow: i128, arrived: i128, degree: i128) -> i128 {
    let share = (inflow - arrived) / (degree - 1) + (mass - inflow) / degree;
    share - share / RETAINED_PART_COUNT
}
