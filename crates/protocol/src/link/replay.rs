//! A sliding window that accepts each datagram counter once.

#[derive(Default)]
pub struct ReplayWindow {
    /// One more than the highest accepted counter.
    end: u64,
    /// Bit `i` is set if counter `end - 1 - i` was accepted.
    accepted: u128,
}

impl ReplayWindow {
    /// Records `counter`, and returns false if it is a repeat or older than the window.
    pub fn accept(&mut self, counter: u64) -> bool {
        if counter >= self.end {
            let shift = u32::try_from(counter + 1 - self.end).unwrap_or(u32::MAX);
            self.accepted = self.accepted.checked_shl(shift).unwrap_or(0);
            self.end = counter + 1;
        }
        let bit = u32::try_from(self.end - 1 - counter)
            .ok()
            .and_then(|age| 1u128.checked_shl(age))
            .unwrap_or(0);
        let is_new = bit & !self.accepted != 0;
        self.accepted |= bit;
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
}
