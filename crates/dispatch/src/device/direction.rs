//! Detects a charge level that moves against the metered power.
//!
//! If the setpoint and the power both have the wrong sign, they agree with each other, and only the level shows that
//! the battery runs against the command. Charging that bypasses the meter, such as DC-coupled solar power, gives the
//! same readings during a discharge, but also raises the level at 0 W. A device or its owner can declare it.

use crate::tolerance::MAX_STANDBY_SHARE;
use nexbridge_types::battery::Wiring;
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{BatteryReading, Instant, Nameplate};
use std::ops::RangeInclusive;

use super::compute_reading_timeout;
use crate::charge_filter::{MAX_LEVEL_DELAY, MAX_STEP_PERCENT};

/// Losses cannot reverse a power above this share of the rating.
const MIN_POWER_SHARE: f64 = 0.05;
/// A window is mirrored if the level has risen by this multiple of the energy that was metered as discharge, or the
/// reverse. A recalibration of the level has no such proportion.
const MIRROR_RATIOS: RangeInclusive<f64> = 0.5..=2.0;
const MIN_WINDOW_COUNT: u32 = 2;
/// The offset makes the difference between two whole points inexact.
const MIN_WINDOW_PERCENT: f64 = 0.99 * MAX_STEP_PERCENT;

/// Consecutive readings of one direction. It ends when the level has changed by its coarsest step.
#[derive(Clone, Copy)]
struct Window {
    start_percent: f64,
    discharged_wh: f64,
    read_at: Instant,
}

/// Consecutive readings at 0 W.
#[derive(Clone, Copy)]
struct IdleRun {
    started_at: Instant,
    read_at: Instant,
    start_percent: f64,
    /// How often the level has risen by its coarsest step since no delay explains that.
    rise_count: u32,
}

#[derive(Default)]
pub(super) struct DirectionMonitor {
    idle_run: Option<IdleRun>,
    has_unmetered_charging: bool,
    window: Option<Window>,
    mirrored_window_count: u32,
    agreeing_window_count: u32,
    /// That with which the level has followed the power, also in an earlier process. A later mirrored window has another
    /// cause, such as a gradual recalibration or charging that bypasses the meter.
    pub confirmed_wiring: Option<Wiring>,
    /// The latest times at which the battery may have charged and discharged.
    moved_at: [Instant; 2],
}

impl DirectionMonitor {
    /// Returns true once, when the level has kept rising at 0 W. A rise then is no evidence of a wrong sign.
    pub fn detect_unmetered_charging(
        &mut self,
        now: Instant,
        reading: &BatteryReading,
        nameplate: &Nameplate,
    ) -> bool {
        let percent = reading.charge.get_percent();
        let max_power = (MAX_STANDBY_SHARE + InverterProfile::MAX_OFFSET_SHARE)
            * nameplate.get_rating().0 as f64;
        if self.has_unmetered_charging || (reading.power.0 as f64).abs() > max_power {
            self.idle_run = None;
            return false;
        }
        (self.idle_run).take_if(|run| now - run.read_at > MAX_LEVEL_DELAY);
        let run = self.idle_run.get_or_insert(IdleRun {
            started_at: now,
            read_at: now,
            start_percent: percent,
            rise_count: 0,
        });
        run.read_at = now;
        let rise_percent = percent - run.start_percent;
        if now - run.started_at <= MAX_LEVEL_DELAY + compute_reading_timeout(reading)
            || rise_percent <= -MIN_WINDOW_PERCENT
        {
            (run.start_percent, run.rise_count) = (percent, 0);
        } else if rise_percent >= MIN_WINDOW_PERCENT {
            (run.start_percent, run.rise_count) = (percent, run.rise_count + 1);
        }
        self.has_unmetered_charging = run.rise_count >= MIN_WINDOW_COUNT;
        self.mirrored_window_count *= u32::from(!self.has_unmetered_charging);
        self.has_unmetered_charging
    }

    /// Returns whether the level has mirrored the power in enough consecutive windows, and no delay of the level
    /// explains that.
    pub fn handle_reading(
        &mut self,
        now: Instant,
        reading: &BatteryReading,
        nameplate: &Nameplate,
    ) -> bool {
        let (power, percent) = (reading.power.0 as f64, reading.charge.get_percent());
        let new_window = Window {
            start_percent: percent,
            discharged_wh: 0.0,
            read_at: now,
        };
        let is_usable = power.abs() > MIN_POWER_SHARE * nameplate.get_rating().0 as f64;
        let is_continuous = (self.window)
            .is_some_and(|window| now - window.read_at <= compute_reading_timeout(reading));
        if !is_continuous {
            self.moved_at = [now; 2];
        } else if is_usable {
            self.moved_at[usize::from(power > 0.0)] = now;
        }
        let Some(window) = (self.window.as_mut())
            .filter(|window| is_usable && is_continuous && window.discharged_wh * power >= 0.0)
        else {
            self.window = Some(new_window);
            return false;
        };
        window.discharged_wh += power * (now - window.read_at).as_secs_f64() / 3_600.0;
        window.read_at = now;
        let rise_percent = percent - window.start_percent;
        if rise_percent.abs() < MIN_WINDOW_PERCENT {
            return false;
        }
        if (self.has_unmetered_charging || reading.has_dc_source) && rise_percent > 0.0 {
            self.window = Some(new_window);
            return false;
        }
        let rise_wh = rise_percent / 100.0 * nameplate.capacity.0 as f64;
        let ratio = rise_wh / window.discharged_wh;
        for (count, ratio) in [
            (&mut self.mirrored_window_count, ratio),
            (&mut self.agreeing_window_count, -ratio),
        ] {
            *count = u32::from(MIRROR_RATIOS.contains(&ratio)) * (*count + 1);
        }
        self.window = Some(new_window);
        // The reversal and the change of the level may each have happened anywhere between two polls.
        if now - self.moved_at[usize::from(power < 0.0)]
            <= MAX_LEVEL_DELAY + 2 * compute_reading_timeout(reading)
        {
            return false;
        }
        let wiring = Some(reading.get_wiring());
        if self.agreeing_window_count >= MIN_WINDOW_COUNT {
            self.confirmed_wiring = wiring;
        }
        self.confirmed_wiring != wiring && self.mirrored_window_count >= MIN_WINDOW_COUNT
    }
}
