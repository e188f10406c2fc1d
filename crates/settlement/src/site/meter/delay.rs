//! Tests whether the power readings are only a delayed copy of what the registers count.

/// The readings are about a second apart.
const DELAY_COUNT: usize = 16;

/// The index of each array is a delay, as a number of readings. All energy is discharge minus charge,
/// which a filter conserves.
#[derive(Clone, Default)]
pub(super) struct DelayCheck {
    counts_wh: [Option<i64>; DELAY_COUNT],
    /// The first difference between the delayed count and the integrated power.
    offsets_wh: [Option<i64>; DELAY_COUNT],
    is_refuted: [bool; DELAY_COUNT],
}

impl DelayCheck {
    /// Starts the comparison again, with an integrated power of zero.
    pub fn restart_comparison(&mut self) {
        self.offsets_wh = self.counts_wh;
        self.is_refuted = Default::default();
    }

    pub fn add_reading(&mut self, count_wh: i64, integral_wh: i64, tolerance_wh: i64) {
        self.counts_wh.rotate_right(1);
        self.counts_wh[0] = Some(count_wh);
        for (index, count_wh) in self.counts_wh.iter().map_while(|wh| *wh).enumerate() {
            let offset_wh = self.offsets_wh[index].get_or_insert(count_wh - integral_wh);
            self.is_refuted[index] |= (count_wh - integral_wh - *offset_wh).abs() > tolerance_wh;
        }
    }

    /// Whether one delay explains every reading since the start of the comparison.
    pub fn explains_counts(&self) -> bool {
        self.is_refuted.contains(&false)
    }
}
