//! Masked sums over a mesh, with no clock and no I/O.
//!
//! | Module | Job |
//! |---|---|
//! | [`mixing`] | Masked push-sum, in which every node converges to the ratio of two totals |
//! | [`gather`] | An exact masked sum at one node |

pub mod gather;
pub mod mixing;
