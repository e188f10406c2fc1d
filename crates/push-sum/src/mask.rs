//! Decaying noise for a node's mass (Mo and Murray, TAC 2017) and for each share that it sends
//! (Gupta, Katz and Chopra, arXiv 1809.01794).

use crate::Mass;
use rand::Rng;

/// Noise in exchange `k` is uniform in ±`scale` × (`decay_per_256` / 256)^`k`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MaskSettings<const N: usize> {
    /// Per lane: noise that a node adds to its mass and retracts in the next exchange. It sums to
    /// zero over time, so by itself it cancels for an observer who sums a link's messages.
    pub node_scale: [i64; N],
    /// Per lane: noise that a node adds to a share and deducts from its own mass. It sums to zero
    /// over the mesh and does not cancel on any one link. Half the lane modulus hides perfectly.
    pub link_scale: [i64; N],
    pub decay_per_256: u8,
}

impl<const N: usize> MaskSettings<N> {
    pub(crate) fn draw_node_mask(&self, exchange: u8, rng: &mut impl Rng) -> Mass<N> {
        self.draw_mask(self.node_scale, exchange, rng)
    }

    pub(crate) fn draw_link_mask(&self, exchange: u8, rng: &mut impl Rng) -> Mass<N> {
        self.draw_mask(self.link_scale, exchange, rng)
    }

    fn draw_mask(&self, scales: [i64; N], exchange: u8, rng: &mut impl Rng) -> Mass<N> {
        let factor = (0..exchange).fold(1i128 << 62, |factor, _| {
            (factor * i128::from(self.decay_per_256)) >> 8
        });
        Mass(
            scales.map(|scale| match ((i128::from(scale) * factor) >> 62) as i64 {
                0 => 0,
                bound => rng.random_range(-bound..bound),
            }),
        )
    }
}
