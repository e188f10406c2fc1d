//! Masked push-sum epochs over integer lanes.
//!
//! An [`Epoch`] is one node's part in one sum over a connected mesh. It has no clock and performs no
//! I/O: the caller moves [`Message`]s, repeats them on a timer, and reports links that fail.
//!
//! 1. **Offer.** A node that joins sends a masked share of its mass on every link.
//! 2. **Commit.** Once a node has a route to the initiator and the peer's offer, it sends a second
//!    masked share, which commits it to the link. A node may cancel a link only before that, so a
//!    link counts at both ends or at neither. The first commit that a node receives is its route.
//! 3. **Mix.** Further exchanges follow on the counted links, if configured.
//! 4. **Gather.** A node whose children have all reported moves its whole mass to its parent. The
//!    initiator then holds the exact sum of the inputs of all nodes that have a route.
//!
//! Messages carry running sums (Hadjicostis, Vaidya and Domínguez-García, arXiv 1109.6392), so loss,
//! duplication and reordering only delay mass. An epoch in which a counted link or node fails for
//! good never finishes; the caller starts a new one.

mod epoch;
pub mod gather;
mod mask;
mod mass;
mod message;
pub mod mixing;

pub use epoch::{Epoch, Settings};
pub use mask::MaskSettings;
pub use mass::{LaneWidth, Mass};
pub use message::{Message, Stage};
