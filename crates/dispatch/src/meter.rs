//! The metered power that a site reports.
//!
//! Sites poll their batteries at different times. While large balancing flows start or ramp, the sum
//! of their readings is a power that the fleet never had. A site therefore reports the mean of the writes
//! that were in effect during a window that all sites of an epoch share, plus the deviation of its newest
//! reading from its writes. A command after the window counts once a reading has followed it. At constant
//! power, the report equals the reading.

use crate::history::History;
use crate::limits::PowerRange;
use nexbridge_types::battery::REVERT_TIMEOUT;
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// An inverter with a lag of 50 ms is within 0.01% of a step after this time and its delay. What a
/// slower one has not delivered by then counts as a deviation, unless it is the tail of the step.
const SETTLING_TIME: Duration = Duration::from_millis(450);
const DEFAULT_DELAY_S: f64 = 0.05;
/// A pulse that is too short for the inverter to settle is thus not reported in full.
const WINDOW_LENGTH: Duration = SETTLING_TIME;
/// A report's window starts this long before its epoch. It is the longest poll interval, so the site has read its
/// meter since then.
pub const READING_AGE: Duration = Duration::from_millis(1_250);
/// Until the measured settling time, a reading may still be off by this share of a step, on either side. A slow
/// register repeats such a sample long after the power has settled.
const MAX_TAIL_SHARE: f64 = 0.15;
/// A deviation within this multiple of the noise is reported only through a mean of this many readings.
const MAX_NOISE_COUNT: f64 = 6.0;
const MAX_MEAN_COUNT: f64 = 50.0;
/// Covers the time from a result to its write.
const WRITE_MARGIN: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default, PartialEq)]
struct Write {
    /// The fleet power that the site follows.
    target: Power,
    power: f64,
    /// The time at which a ramp-limited inverter reaches `power`, and its rate until then.
    reached_at: Instant,
    ramp_w_per_s: f64,
}

impl Write {
    fn compute_power(&self, time: Instant) -> f64 {
        self.power - self.ramp_w_per_s * (self.reached_at - time).as_secs_f64()
    }

    /// Returns the energy in J by which the rest of the ramp trails `power`.
    fn compute_ramp_deficit(&self, time: Instant) -> f64 {
        self.ramp_w_per_s * (self.reached_at - time).as_secs_f64().powi(2) / 2.0
    }
}

pub(crate) struct MeterAligner {
    /// The mean time from a write to the power.
    delay: Duration,
    max_ramp_w_per_s: Option<f64>,
    settling_time: Duration,
    /// The time in which a reading follows a write.
    write_window: Duration,
    /// The same with the tail of a step.
    tail_window: Duration,
    writes: History<Write>,
    /// The time of the newest write, and of the first since the inverter may last have reverted.
    written_at: Instant,
    written_since: Instant,
    newest_reading: f64,
    /// The powers that the battery was known to deliver at that reading.
    range: PowerRange,
    /// The first of the consecutive readings, up to the newest, that the ramps of `writes` explain.
    on_ramp_since: Option<Instant>,
    deviation: f64,
    is_deviation_noise: bool,
    mean_deviation: f64,
    noisy_count: f64,
    /// The newest reading has settled on the writes up to this time.
    metered_until: Instant,
    target_poll_at: Option<Instant>,
    step_poll_at: Option<Instant>,
}

impl MeterAligner {
    pub(crate) fn new(profile: Option<InverterProfile>) -> Self {
        let times_s = profile.map_or([DEFAULT_DELAY_S, 0.0, 0.0], |profile| {
            [profile.delay_s, profile.refresh_s, profile.settling_time_s]
        });
        let [delay, refresh, measured_settling_time] = times_s.map(Duration::from_secs_f64);
        // A sample from twice the mean delay after a step is in its tail. If the register has taken one by the
        // time at which the target counts, the previous write must no longer explain a reading.
        let write_window = delay + SETTLING_TIME.max(delay.min(SETTLING_TIME) + refresh);
        Self {
            delay,
            max_ramp_w_per_s: profile.and_then(|profile| profile.ramp_w_per_s),
            settling_time: delay + SETTLING_TIME,
            write_window,
            tail_window: measured_settling_time.max(write_window),
            writes: History::new(Write::default()),
            written_at: Instant::default(),
            written_since: Instant::default(),
            newest_reading: 0.0,
            range: PowerRange::from_point(0.0),
            on_ramp_since: None,
            deviation: 0.0,
            is_deviation_noise: false,
            mean_deviation: 0.0,
            // Commissioning has shown that the mean is zero. A few readings would only report their noise.
            noisy_count: profile.map_or(0.0, |_| MAX_MEAN_COUNT),
            metered_until: Instant::default(),
            target_poll_at: None,
            step_poll_at: None,
        }
    }

    /// Takes the fleet power that the site follows.
    pub(crate) fn handle_target(&mut self, now: Instant, target: Power) {
        let write = self.writes.get_newest_value();
        if write.target != target {
            self.writes.push_value(now, Write { target, ..write });
            self.target_poll_at = Some(now + self.settling_time + WRITE_MARGIN);
        }
    }

    /// Requests a poll for when a step of the assignment at `step_at` has settled.
    pub(crate) fn request_poll(&mut self, step_at: Instant) {
        self.step_poll_at = Some(step_at + self.settling_time + WRITE_MARGIN);
    }

    pub(crate) fn get_next_poll_time(&self) -> Option<Instant> {
        self.target_poll_at
            .into_iter()
            .chain(self.step_poll_at)
            .min()
    }

    pub(crate) fn cancel_poll(&mut self) {
        self.target_poll_at = None;
        self.step_poll_at = None;
    }

    pub(crate) fn handle_write(&mut self, now: Instant, power: f64) {
        if now - std::mem::replace(&mut self.written_at, now) > REVERT_TIMEOUT {
            self.written_since = now;
        }
        let previous = self.writes.get_newest_value();
        let mut write = Write { power, ..previous };
        if let Some(rate) = self.max_ramp_w_per_s {
            let change = power - previous.compute_power(now);
            write.reached_at = Instant(now.0.saturating_add((1e6 * change.abs() / rate) as u64));
            write.ramp_w_per_s = rate.copysign(change);
        }
        self.writes.push_value(now, write);
    }

    /// `range` holds the powers that the battery is known to deliver, and `noise` is the standard
    /// deviation of `metered`.
    pub(crate) fn handle_reading(
        &mut self,
        now: Instant,
        metered: f64,
        range: PowerRange,
        noise: f64,
    ) {
        self.target_poll_at.take_if(|time| *time <= now);
        self.step_poll_at.take_if(|time| *time <= now);
        self.newest_reading = metered;
        self.range = range;
        self.metered_until = now - self.settling_time;
        // During a step, the writes explain any power between the old and the new one, even that of a
        // stuck battery. The previous deviation then stands, as far as the reading allows.
        let is_stepping = self.find_metered_target() != self.writes.get_newest_value().target;
        let presumed = metered - if is_stepping { self.deviation } else { 0.0 };
        let [recent, settling] =
            [self.write_window, self.tail_window].map(|window| {
                let writes = self.writes.list_spans(now - window, now);
                PowerRange::from_points(writes.flat_map(|span| {
                    [span.start, span.end].map(|time| span.value.compute_power(time))
                }))
            });
        let nearest = recent.clamp(presumed);
        let is_tail = (presumed - nearest).abs() <= MAX_TAIL_SHARE * settling.get_width();
        let deviation = metered - range.clamp(if is_tail { presumed } else { nearest });
        self.deviation = deviation;
        self.is_deviation_noise = deviation.abs() < MAX_NOISE_COUNT * noise;
        let timing_error = self.max_ramp_w_per_s.unwrap_or(0.0) * WRITE_MARGIN.as_secs_f64();
        let is_on_ramp = self.is_deviation_noise || deviation.abs() <= timing_error;
        self.on_ramp_since = is_on_ramp.then(|| self.on_ramp_since.unwrap_or(now));
        if self.is_deviation_noise {
            self.noisy_count = (self.noisy_count + 1.0).min(MAX_MEAN_COUNT);
            self.mean_deviation += self.noisy_count.recip() * (deviation - self.mean_deviation);
            self.deviation = self.mean_deviation;
        }
    }

    fn find_metered_target(&self) -> Power {
        self.writes.find_value(self.metered_until).target
    }

    /// Whether a ramp-limited inverter may have been off its ramp during the window of the epoch that started at
    /// `started_at`, as after a restart. The writes then do not determine its power.
    pub(crate) fn is_off_ramp(&self, started_at: Instant) -> bool {
        self.max_ramp_w_per_s.is_some()
            && (self.on_ramp_since).is_none_or(|since| since > started_at - READING_AGE)
    }

    /// Whether the inverter may have reverted since the window of the epoch that started at `started_at` began, as
    /// during a pause of this process. The writes then do not determine its power.
    pub(crate) fn has_write_gap(&self, now: Instant, started_at: Instant) -> bool {
        now - self.written_at > REVERT_TIMEOUT
            || self.written_since > started_at - READING_AGE - self.delay
    }

    /// Returns the mean of the writes in effect during the window of the epoch that started at `started_at`. One for
    /// an earlier target than the metered one is moved by the difference that `compute_assignment` gives between the
    /// two, unless the inverter cannot step. Its balancing flow thus still cancels those of the sites that have not
    /// metered the new target.
    pub(crate) fn compute_mean_write(
        &self,
        started_at: Instant,
        compute_assignment: impl Fn(Instant, Power) -> f64,
    ) -> f64 {
        let start = started_at - READING_AGE - self.delay;
        let metered_target = self.find_metered_target();
        let mut energy = 0.0;
        for span in self.writes.list_spans(start, start + WINDOW_LENGTH) {
            let (write, duration) = (span.value, span.end - span.start);
            let mut power = write.power;
            let is_superseded = write.target != metered_target && span.start < self.metered_until;
            if is_superseded && self.max_ramp_w_per_s.is_none() {
                let time = span.start + duration / 2 + self.delay;
                power += compute_assignment(time, metered_target)
                    - compute_assignment(time, write.target);
            }
            energy += power * duration.as_secs_f64() - write.compute_ramp_deficit(span.start)
                + write.compute_ramp_deficit(span.end);
        }
        (energy / WINDOW_LENGTH.as_secs_f64()).round()
    }

    /// Adds the part of the newest reading that the recent writes do not explain. `written` is for another time
    /// than the reading, so a limit that the reading shows moves it only toward that reading, and not beyond.
    pub(crate) fn add_deviation(&self, written: f64) -> f64 {
        let written = self.range.clamp(written);
        if self.is_deviation_noise {
            return written + self.deviation;
        }
        let ends = [written, self.newest_reading];
        PowerRange::from_points(ends.into_iter()).clamp(written + self.deviation)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    fn build_aligner(refresh_s: f64, ramp_w_per_s: Option<f64>) -> MeterAligner {
        MeterAligner::new(Some(build_profile(refresh_s, ramp_w_per_s)))
    }

    pub(crate) fn build_profile(refresh_s: f64, ramp_w_per_s: Option<f64>) -> InverterProfile {
        InverterProfile {
            gain: 1.0,
            offset_w: 0.0,
            noise_w: 0.0,
            refresh_s,
            delay_s: 0.075,
            settling_time_s: 0.45 + refresh_s,
            ramp_w_per_s,
            first_order_lag_s: None,
            overshoot: None,
            max_charge_w: None,
            max_discharge_w: None,
            second_order_lag: None,
            revert_timer: None,
            request_interval_s: 0.0,
        }
    }

    fn write_power(aligner: &mut MeterAligner, time_ms: u64, target_w: i64, power: f64) {
        aligner.handle_target(Instant(time_ms * 1_000), Power(target_w));
        aligner.handle_write(Instant(time_ms * 1_000), power);
    }

    /// The site's assignment is the whole target.
    fn read_and_report(aligner: &mut MeterAligner, time_ms: u64, metered: f64) -> f64 {
        let now = Instant(time_ms * 1_000);
        aligner.handle_reading(now, metered, PowerRange::UNBOUNDED, 0.0);
        aligner.add_deviation(aligner.compute_mean_write(now, |_, target| target.0 as f64))
    }

    #[test]
    fn command_that_the_battery_ignores_is_never_reported_as_delivered() {
        for refresh_s in [0.0, 0.03, 0.2] {
            let mut aligner = build_aligner(refresh_s, None);
            write_power(&mut aligner, 2_000, 100, 100.0);
            for time_ms in (2_000..4_000).step_by(10) {
                let power = read_and_report(&mut aligner, time_ms, 0.0);
                assert_eq!(power, 0.0, "at {time_ms} ms with refresh_s {refresh_s}");
            }
        }
    }

    #[test]
    fn ramp_is_reported_as_of_the_middle_of_the_window() {
        let mut aligner = build_aligner(0.5, Some(100.0));
        write_power(&mut aligner, 2_000, 900, 900.0);
        assert_eq!(read_and_report(&mut aligner, 6_000, 370.0), 290.0);
    }

    #[test]
    fn restarted_inverter_is_off_its_ramp_until_the_window_follows_an_explained_reading() {
        let mut aligner = build_aligner(0.5, Some(100.0));
        write_power(&mut aligner, 2_000, 900, 900.0);
        for (time_ms, expected) in [
            (3_000, true),
            (11_000, true),
            (12_000, true),
            (13_000, false),
        ] {
            read_and_report(&mut aligner, time_ms, 900.0);
            assert_eq!(
                aligner.is_off_ramp(Instant(time_ms * 1_000)),
                expected,
                "at {time_ms} ms"
            );
        }
    }

    #[test]
    fn late_poll_does_not_keep_a_command_from_before_the_window() {
        let mut aligner = MeterAligner::new(None);
        read_and_report(&mut aligner, 1_900, 0.0);
        write_power(&mut aligner, 2_000, 100, 100.0);
        let power = aligner.compute_mean_write(Instant(3_400_000), |_, target| target.0 as f64);
        assert_eq!(power, 100.0);
    }

    #[test]
    fn new_target_moves_the_report_only_by_the_sites_share_of_the_change() {
        let mut aligner = MeterAligner::new(None);
        write_power(&mut aligner, 0, 100, -890.0);
        write_power(&mut aligner, 4_000, 300, -870.0);
        let now = Instant(4_550_000);
        aligner.handle_reading(now, -870.0, PowerRange::UNBOUNDED, 0.0);
        // The share is a tenth, and the continuous ramp differs from the write by 5 W.
        let power = aligner.compute_mean_write(now, |_, target| target.0 as f64 / 10.0 - 905.0);
        assert_eq!(power, -870.0);
    }

    /// The range of a ramp's writes explains such readings, so they correct neither the report nor the gain.
    #[test]
    #[should_panic(expected = "the report is")]
    fn known_issue_ramp_hides_a_gain_error() {
        const GAIN: f64 = 1.017;
        let mut aligner = MeterAligner::new(None);
        for time_ms in (0..=4_000).step_by(50) {
            write_power(&mut aligner, time_ms, 1, 100.0 * time_ms as f64);
        }
        let report_w = read_and_report(&mut aligner, 4_000, GAIN * 395_000.0);
        let expected_w = GAIN * aligner.compute_mean_write(Instant(4_000_000), |_, _| 0.0);
        assert!(
            (report_w / expected_w - 1.0).abs() < 0.01,
            "the report is {report_w} W, expected {expected_w} W"
        );
    }

    #[test]
    fn write_below_the_assignment_is_reported() {
        let mut aligner = MeterAligner::new(None);
        write_power(&mut aligner, 2_000, 100, 85.0);
        assert_eq!(read_and_report(&mut aligner, 4_000, 85.0), 85.0);
    }

    #[test]
    fn short_interruption_is_reported_by_its_duration() {
        let mut aligner = MeterAligner::new(None);
        for (time_ms, power) in [(2_000, 90.0), (5_000, 0.0), (5_100, 90.0)] {
            write_power(&mut aligner, time_ms, 90, power);
        }
        assert_eq!(read_and_report(&mut aligner, 6_100, 90.0), 70.0);
    }

    #[test]
    fn tail_of_a_step_is_no_deviation_on_either_side() {
        for (metered, expected_deviation) in [(104.0, 0.0), (96.0, 0.0), (120.0, 20.0)] {
            let mut aligner = MeterAligner::new(None);
            aligner.tail_window = Duration::from_secs(5);
            aligner.handle_write(Instant(10_000_000), 100.0);
            aligner.handle_reading(Instant(13_000_000), metered, PowerRange::UNBOUNDED, 0.0);
            assert_eq!(aligner.deviation, expected_deviation);
        }
    }

    #[test]
    fn reading_during_a_step_keeps_a_stuck_battery_visible() {
        for (first_reading, expected_deviation) in [(0.0, 8e4), (-8e4, 0.0)] {
            let mut aligner = MeterAligner::new(None);
            for (time_ms, power, metered) in [
                (0, -8e4, None),
                (1_000, -8e4, Some(first_reading)),
                (1_900, 3e5, None),
                (2_000, 3e5, Some(0.0)),
            ] {
                let now = Instant(time_ms * 1_000);
                aligner.handle_target(now, Power(10 * power as i64));
                aligner.handle_write(now, power);
                if let Some(metered) = metered {
                    aligner.handle_reading(now, metered, PowerRange::UNBOUNDED, 0.0);
                }
            }
            assert_eq!(aligner.deviation, expected_deviation);
        }
    }
}
