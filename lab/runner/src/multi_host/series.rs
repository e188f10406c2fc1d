//! A compact encoding of a series of numbers.

use serde::{Deserialize, Serialize};

/// Values rounded to multiples of `resolution`, stored as differences.
#[derive(Serialize, Deserialize)]
pub struct Series {
    resolution: f64,
    deltas: Vec<i64>,
}

impl Series {
    pub fn encode(resolution: f64, values: impl IntoIterator<Item = f64>) -> Self {
        let deltas = values.into_iter().scan(0, |previous, value| {
            let count = (value / resolution).round() as i64;
            Some(count - std::mem::replace(previous, count))
        });
        Self {
            resolution,
            deltas: deltas.collect(),
        }
    }

    pub fn decode(&self) -> impl Iterator<Item = f64> {
        self.deltas.iter().scan(0_i64, |count, delta| {
            *count = count.wrapping_add(*delta);
            // Rounding to 6 decimals undoes the binary error of the resolution.
            Some((*count as f64 * self.resolution * 1e6).round() / 1e6)
        })
    }
}
