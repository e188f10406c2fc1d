//! Masked ratio consensus: the mean charge level, and with `diffuse` all totals that dispatch needs.

mod diffusion;
mod instance;
mod mean;

pub use diffusion::DIFFUSION_PERIOD;
pub(crate) use diffusion::{Diffusion, Term};
pub use instance::MASK_DEVIATION;
pub(crate) use mean::MeanConsensus;
