//! Deterministic simulation of a fleet on virtual time.
