//! What the emulator carried, and how accurately.

use hdrhistogram::Histogram;
use std::fmt;
use std::time::Duration;

const MAX_TIMING_ERROR_US: u64 = 60_000_000;

#[derive(Clone, Debug)]
pub struct Statistics {
    /// Bytes sent by each node, IPv4 and UDP headers included, by node index.
    pub sent_bytes: Vec<u64>,
    pub received_count: u64,
    /// Datagrams dropped by the link model.
    pub lost_count: u64,
    /// Datagrams dropped because a socket buffer or a delay queue of the emulator was full.
    pub overflow_count: u64,
    /// Absolute difference between the modelled and the actual delivery time.
    pub(super) timing_errors_us: Histogram<u64>,
}

impl Statistics {
    pub(super) fn new(node_count: usize) -> Self {
        Self {
            sent_bytes: vec![0; node_count],
            received_count: 0,
            lost_count: 0,
            overflow_count: 0,
            timing_errors_us: Histogram::new_with_max(MAX_TIMING_ERROR_US, 2)
                .expect("the bounds are valid"),
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for (total, bytes) in self.sent_bytes.iter_mut().zip(&other.sent_bytes) {
            *total += bytes;
        }
        self.received_count += other.received_count;
        self.lost_count += other.lost_count;
        self.overflow_count += other.overflow_count;
        self.timing_errors_us += &other.timing_errors_us;
    }

    /// Names and values for `run.json`.
    pub fn list_figures(&self) -> [(String, f64); 4] {
        let get_error_ms = |quantile| self.get_timing_error(quantile).as_micros() as f64 / 1e3;
        [
            ("datagram_count", self.received_count as f64),
            ("overflow_count", self.overflow_count as f64),
            ("timing_error_p50_ms", get_error_ms(0.5)),
            ("timing_error_p99_ms", get_error_ms(0.99)),
        ]
        .map(|(name, value)| (format!("emulator_{name}"), value))
    }

    /// `quantile` is between 0 and 1.
    pub fn get_timing_error(&self, quantile: f64) -> Duration {
        Duration::from_micros(self.timing_errors_us.value_at_quantile(quantile))
    }
}

impl fmt::Display for Statistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [median, p99, maximum] =
            [0.5, 0.99, 1.0].map(|quantile| self.get_timing_error(quantile).as_secs_f64() * 1e3);
        write!(
            formatter,
            "{} datagrams, {} lost by the link model, {} by overflow; timing error median \
             {median:.2} ms, p99 {p99:.2} ms, maximum {maximum:.2} ms",
            self.received_count, self.lost_count, self.overflow_count
        )
    }
}
