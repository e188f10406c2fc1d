//! The metered power that a site reports.
//!
//! Sites poll their batteries at different times. While large balancing flows start or ramp, the sum
//! of their readings is a power that the fleet never had. A site therefore reports the deviation of
//! its reading from its writes, plus its assignment under the newest result, which all sites of an
//! epoch share. The assignment is for the target that the reading has settled on, so a new command is
//! reported only once it is metered. What a known limit of the site or the fleet withholds is
//! subtracted as of the offer, whose time all sites share too. At constant power, the report equals
//! the reading.
//!
//! The step that ends a shortfall may take another battery to a limit that is not yet known. The sites
//! therefore report it one offer later, after a poll.

use crate::device::Envelope;
use crate::history::History;
use crate::limits::PowerRange;
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// An inverter with a lag of 50 ms is within 0.01% of a step after this time and its delay. What a
/// slower one has not delivered by then counts as a deviation, unless it is the tail of the step.
const SETTLING_TIME: Duration = Duration::from_millis(450);
const DEFAULT_DELAY_S: f64 = 0.05;
/// Until the measured settling time, a reading may still be off by this share of a step, on either side. A slow
/// register repeats such a sample long after the power has settled.
const MAX_TAIL_SHARE: f64 = 0.15;
/// A deviation within this multiple of the noise is reported only through a mean of this many readings.
const MAX_NOISE_COUNT: f64 = 6.0;
const MAX_MEAN_COUNT: f64 = 50.0;
/// Covers the time from a result to its write.
const WRITE_MARGIN: Duration = Duration::from_millis(20);

pub(crate) struct MeterAligner {
    settling_time: Duration,
    writes: Envelope,
    /// The writes within the measured settling time.
    settling_writes: Envelope,
    targets: History<Power>,
    deviation: f64,
    mean_deviation: f64,
    noisy_count: f64,
    metered_target: Option<Power>,
    /// The newest target, and since when the site has followed it.
    target: Option<(Power, Instant)>,
    held_report: Option<f64>,
    poll_at: Option<Instant>,
}

impl MeterAligner {
    pub(crate) fn new(profile: Option<InverterProfile>) -> Self {
        let times_s = profile.map_or([DEFAULT_DELAY_S, 0.0, 0.0], |profile| {
            [profile.delay_s, profile.refresh_s, profile.settling_time_s]
        });
        let [delay, refresh, measured_settling_time] = times_s.map(Duration::from_secs_f64);
        // A ramp may take any time, so a reading must show its progress as soon as the target counts.
        let (settling_time, write_window) =
            if profile.is_some_and(|profile| profile.ramp_w_per_s.is_some()) {
                (delay + refresh, delay + refresh)
            } else {
                (SETTLING_TIME + delay, SETTLING_TIME + delay + refresh)
            };
        Self {
            settling_time,
            writes: Envelope::new(write_window, f64::INFINITY),
            settling_writes: Envelope::new(measured_settling_time.max(write_window), f64::INFINITY),
            targets: History::new(settling_time),
            deviation: 0.0,
            mean_deviation: 0.0,
            // Commissioning has shown that the mean is zero. A few readings would only report their noise.
            noisy_count: profile.map_or(0.0, |_| MAX_MEAN_COUNT),
            metered_target: None,
            target: None,
            held_report: None,
            poll_at: None,
        }
    }

    /// Takes the fleet power that the site follows, or `None` while no result counts the site.
    pub(crate) fn handle_target(&mut self, now: Instant, target: Option<Power>) {
        if target != self.target.map(|(power, _)| power) {
            self.target = target.map(|power| (power, now));
            // Until this poll the site reports the previous target, which the age in status does not include.
            self.poll_at = Some(now + self.settling_time + WRITE_MARGIN);
        }
        match target {
            Some(target) => self.targets.push_value(now, target),
            None => {
                self.targets.clear();
                (self.metered_target, self.held_report) = (None, None);
            }
        }
    }

    /// Takes the report from just before a step of the assignment, for the next offer.
    pub(crate) fn hold_report(&mut self, now: Instant, power: f64) {
        self.held_report = Some(power);
        self.poll_at = Some(now + self.settling_time + WRITE_MARGIN);
    }

    pub(crate) fn take_held_report(&mut self) -> Option<f64> {
        self.held_report.take()
    }

    pub(crate) fn get_next_poll_time(&self) -> Option<Instant> {
        self.poll_at
    }

    pub(crate) fn cancel_poll(&mut self) {
        self.poll_at = None;
    }

    pub(crate) fn handle_write(&mut self, now: Instant, power: f64) {
        self.writes.add_write(now, power);
        self.settling_writes.add_write(now, power);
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
        self.poll_at.take_if(|time| *time <= now);
        let targets = self.targets.list_values(now);
        // During a step, the writes explain any power between the old and the new one, even that of a
        // stuck battery. The previous deviation then stands, as far as the reading allows.
        let is_stepping = targets.clone().is_some_and(|targets| targets.count() > 1);
        let presumed = metered - if is_stepping { self.deviation } else { 0.0 };
        let [recent, settling] = [&mut self.writes, &mut self.settling_writes]
            .map(|writes| writes.compute_range(now, Duration::ZERO));
        let nearest = recent.clamp(presumed);
        let is_tail = (presumed - nearest).abs() <= MAX_TAIL_SHARE * settling.get_width();
        let deviation = metered - range.clamp(if is_tail { presumed } else { nearest });
        self.deviation = deviation;
        if deviation.abs() < MAX_NOISE_COUNT * noise {
            self.noisy_count = (self.noisy_count + 1.0).min(MAX_MEAN_COUNT);
            self.mean_deviation += self.noisy_count.recip() * (deviation - self.mean_deviation);
            self.deviation = self.mean_deviation;
        }
        self.metered_target = targets.and_then(|mut targets| targets.next());
    }

    /// Returns the part of the newest reading that the recent writes do not explain.
    pub(crate) fn get_deviation(&self) -> f64 {
        self.deviation
    }

    /// Returns the target that the newest reading has settled on, and the last time up to `now` at which
    /// the site followed it.
    pub(crate) fn get_metered_target(&self, now: Instant) -> Option<(Power, Instant)> {
        let (metered, (newest, changed_at)) = self.metered_target.zip(self.target)?;
        Some((metered, if metered == newest { now } else { changed_at }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn superseded_target_is_reported_as_of_its_end() {
        let mut aligner = MeterAligner::new(None);
        let [start, read_at, changed_at, now] =
            [0, 1, 2, 3].map(|second| Instant(second * 1_000_000));
        aligner.handle_target(start, Some(Power(5)));
        aligner.handle_reading(read_at, 0.0, PowerRange::UNBOUNDED, 0.0);
        assert_eq!(
            aligner.get_metered_target(read_at),
            Some((Power(5), read_at))
        );
        aligner.handle_target(changed_at, Some(Power(7)));
        aligner.handle_target(now, Some(Power(7)));
        assert_eq!(
            aligner.get_metered_target(now),
            Some((Power(5), changed_at))
        );
    }

    #[test]
    fn tail_of_a_step_is_no_deviation_on_either_side() {
        for (metered, expected_deviation) in [(104.0, 0.0), (96.0, 0.0), (120.0, 20.0)] {
            let mut aligner = MeterAligner::new(None);
            aligner.settling_writes.set_window(Duration::from_secs(5));
            aligner.handle_write(Instant(10_000_000), 100.0);
            aligner.handle_reading(Instant(13_000_000), metered, PowerRange::UNBOUNDED, 0.0);
            assert_eq!(aligner.get_deviation(), expected_deviation);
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
                aligner.handle_target(now, Some(Power(10 * power as i64)));
                aligner.handle_write(now, power);
                if let Some(metered) = metered {
                    aligner.handle_reading(now, metered, PowerRange::UNBOUNDED, 0.0);
                }
            }
            assert_eq!(aligner.get_deviation(), expected_deviation);
        }
    }
}
