//! A wiretap's statistics of the sizes, times and bytes of a stream of datagrams.

use nexbridge_protocol::wire::datagram::TAG_LENGTH;

/// Upper bounds of the size classes: acknowledgements, short services, transfers, offers, ledgers.
const LENGTH_LIMITS: [usize; 5] = [50, 100, 150, 260, usize::MAX];
/// Upper bounds of the classes of the time since the previous datagram.
const GAP_LIMITS_S: [f64; 4] = [0.005, 0.06, 0.3, f64::INFINITY];
/// Lengths are also counted modulo this, which shows a variable-length integer.
const LENGTH_MODULUS: usize = 4;

#[derive(Clone, Default)]
pub struct TrafficStatistics {
    previous_time_s: f64,
    datagram_count: f64,
    byte_count: f64,
    length_counts: [f64; LENGTH_LIMITS.len()],
    residue_counts: [f64; LENGTH_MODULUS],
    gap_counts: [f64; GAP_LIMITS_S.len()],
    /// The sum of each datagram's last encrypted byte.
    content_sum: f64,
}

impl TrafficStatistics {
    /// `padding_length` is added to the datagram's length.
    pub fn add_datagram(&mut self, time_s: f64, datagram: &[u8], padding_length: usize) {
        let length = datagram.len() + padding_length;
        let gap_s = time_s - std::mem::replace(&mut self.previous_time_s, time_s);
        self.datagram_count += 1.0;
        self.byte_count += length as f64;
        self.length_counts[LENGTH_LIMITS.partition_point(|limit| *limit < length)] += 1.0;
        self.residue_counts[length % LENGTH_MODULUS] += 1.0;
        self.gap_counts[GAP_LIMITS_S.partition_point(|limit_s| *limit_s < gap_s)] += 1.0;
        self.content_sum += f64::from(datagram[datagram.len() - TAG_LENGTH - 1]);
    }

    /// Ends the window, and returns its features.
    pub fn take_features(&mut self) -> Vec<f64> {
        let window = std::mem::take(self);
        self.previous_time_s = window.previous_time_s;
        let sums = (window.length_counts.into_iter())
            .chain(window.residue_counts)
            .chain(window.gap_counts)
            .chain([window.byte_count, window.content_sum]);
        sums.map(|sum| sum / window.datagram_count.max(1.0))
            .chain([window.datagram_count])
            .collect()
    }
}
