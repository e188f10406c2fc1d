//! A sliding window that accepts each datagram counter once.

/// In counters.
const DEFAULT_LENGTH: u64 = 128;
const MAX_LENGTH: u64 = 1_024;

pub struct ReplayWindow {
    /// One more than the highest accepted counter.
    end: u64,
    length: u64,
    /// A ring with a bit per counter, which is set if that was accepted.
    accepted: [u64; MAX_LENGTH as usize / 64],
}

impl Default for ReplayWindow {
    fn default() -> Self {
        Self {
            end: 0,
            length: DEFAULT_LENGTH,
            accepted: [0; _],
        }
    }
}

/// Returns the index of the word and the mask of the bit.
fn locate_bit(counter: u64) -> (usize, u64) {
    ((counter % MAX_LENGTH / 64) as usize, 1 << (counter % 64))
}

impl ReplayWindow {
    pub fn extend(&mut self) {
        self.length = MAX_LENGTH;
    }

    pub fn clear(&mut self) {
        (self.end, self.accepted) = (0, [0; _]);
    }

    /// Records `counter`, and returns false if it is a repeat or older than the window.
    pub fn accept(&mut self, counter: u64) -> bool {
        if counter + self.length < self.end {
            return false;
        }
        for skipped in (self.end..=counter).take(MAX_LENGTH as usize) {
            let (index, mask) = locate_bit(skipped);
            self.accepted[index] &= !mask;
        }
        self.end = self.end.max(counter + 1);
        let (index, mask) = locate_bit(counter);
        let is_new = self.accepted[index] & mask == 0;
        self.accepted[index] |= mask;
        is_new
    }

    pub fn get_highest(&self) -> Option<u64> {
        self.end.checked_sub(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_each_counter_in_the_window_once() {
        let mut window = ReplayWindow::default();
        let counters = [0, 0, 5, 3, 3, 200, 73, 72, 73, 1 << 47, 200];
        let expected = [
            true, false, true, true, false, true, true, false, false, true, false,
        ];
        assert_eq!(counters.map(|counter| window.accept(counter)), expected);
    }

    #[test]
    fn extended_window_accepts_each_of_its_counters_once() {
        let mut window = ReplayWindow::default();
        window.extend();
        let counters = [
            5, 1_028, 5, 4, 6, 1_029, 1_029, 6, 3_000, 2_053, 1_977, 1_976,
        ];
        let expected = [
            true, true, false, false, true, true, false, false, true, true, true, false,
        ];
        assert_eq!(counters.map(|counter| window.accept(counter)), expected);
    }
}
