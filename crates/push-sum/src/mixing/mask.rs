//! Decaying noise for a node's mass (Mo and Murray, TAC 2017) and for each share that it sends
//! (Gupta, Katz and Chopra, arXiv 1809.01794).

use super::Lanes;
use rand::Rng;

/// The standard deviation in exchange `k` is `deviation` × (`decay_per_256` / 256)^`k`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DecayingMasks<const N: usize> {
    /// Noise that a node adds to its mass and retracts in the next exchange. It sums to zero over
    /// time, so by itself it cancels for an observer who sums a link's messages.
    pub node_deviation: Lanes<N>,
    /// Noise that a node adds to a share and deducts from its own mass. It sums to zero over the
    /// mesh, and does not cancel on any one link.
    pub link_deviation: Lanes<N>,
    /// Masks that decay faster than the mesh mixes gain no time, and slower ones delay convergence.
    pub decay_per_256: u8,
}

impl<const N: usize> DecayingMasks<N> {
    pub(super) fn draw_node_mask(&self, exchange: u8, rng: &mut impl Rng) -> Lanes<N> {
        (self.node_deviation).map(|deviation| self.draw_lane(deviation, exchange, rng))
    }

    pub(super) fn draw_link_mask(&self, exchange: u8, rng: &mut impl Rng) -> Lanes<N> {
        (self.link_deviation).map(|deviation| self.draw_lane(deviation, exchange, rng))
    }

    /// Sums three uniform integers. One would have sharp edges, from which repeated observations
    /// locate the masked value much faster, and a floating-point sample would leave low bits unmasked.
    fn draw_lane(&self, deviation: i128, exchange: u8, rng: &mut impl Rng) -> i128 {
        let decay = i128::from(self.decay_per_256);
        let bound = (0..exchange).fold(deviation.abs(), |bound, _| (bound * decay) >> 8);
        if bound == 0 {
            return 0;
        }
        (0..3).map(|_| rng.random_range(-bound..=bound)).sum()
    }
}
