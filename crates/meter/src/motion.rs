//! What the power readings and the charge level show between two consecutive readings.

use super::estimate::Estimate;

#[derive(Clone, Copy)]
pub(super) struct Motion {
    pub elapsed_ms: u64,
    /// The integrated power of discharge and of charge.
    pub estimates: [Estimate; 2],
    /// The newer power reading, unless the power since the older one is unknown.
    pub power_w: Option<i64>,
    /// The index of the direction in which both power readings exceed any offset.
    pub direction_index: Option<usize>,
    /// The decrease of the stored energy, according to the charge level.
    pub level_decrease_wh: f64,
}

impl Motion {
    /// Returns the movement of the charge level in the direction `index`.
    pub fn get_level_wh(&self, index: usize) -> f64 {
        [self.level_decrease_wh, -self.level_decrease_wh][index]
    }

    /// Returns 1 if the charge level has fallen, and -1 if it has risen.
    pub fn get_level_sign(&self) -> i64 {
        i64::from(self.level_decrease_wh > 0.0) - i64::from(self.level_decrease_wh < 0.0)
    }

    /// Returns the integrated discharge minus the integrated charge.
    pub fn get_net_wh(&self) -> f64 {
        self.estimates[0].get_exact_wh() - self.estimates[1].get_exact_wh()
    }
}
