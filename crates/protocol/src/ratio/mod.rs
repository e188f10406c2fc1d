//! Masked ratio consensus: the mean charge level, and with `diffuse` all totals that dispatch needs.

mod diffusion;
mod instance;
mod leases;
mod mean;

pub(crate) use diffusion::{Diffusion, Term};
pub use instance::MASK_DEVIATION;
pub(crate) use mean::MeanConsensus;
