//! Runs scenarios on real processes behind an emulated network.
