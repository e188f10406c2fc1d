//! The ledger file, and what owners, auditors and the treasurer derive from it.

mod adjustments;
mod books;
mod close;
mod completeness;
mod owner;
#[cfg(target_os = "linux")]
mod power_loss;
mod previous;
mod previous_sequences;
mod rebuild;
mod removal;
mod repair;
mod service;
mod store;
mod upgrade;
mod verify;
