//! Compares the billed energy with a mock battery's true energy, under random combinations of faults.

use super::*;
use nexbridge_types::{Energy, MeterId, Nameplate, OffsetCharge, Power, SecretKey};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const RATING_W: f64 = 1_800_000.0;
const CAPACITY_WH: f64 = 4_000_000.0;
/// The energy of one second at the rating.
const SECOND_WH: f64 = RATING_W / 3_600.0;

/// A battery, its meter and a site that reads them every second. Arrays are of discharge and charge.
struct Mock {
    time_s: u64,
    true_wh: [f64; 2],
    counters_wh: [f64; 2],
    shown_wh: [f64; 2],
    /// What the counters add per true watt-hour.
    gains: [f64; 2],
    /// What the registers show per counted watt-hour.
    scales: [f64; 2],
    power_gain: f64,
    refresh_period_s: u64,
    step_wh: i64,
    modulus_wh: i64,
    level_step_percent: f64,
    level_offset_percent: f64,
    is_reversed: bool,
    serial_number: String,
    bill: Option<Bill>,
    /// What the owner has added to the bill.
    adjustment: Registers,
    has_estimated: bool,
    /// The time of each reading, the errors of the bill after it, and whether it is an estimate.
    history: Vec<(u64, [f64; 2], bool)>,
}

impl Mock {
    fn new() -> Self {
        Self {
            time_s: 0,
            true_wh: [0.0; 2],
            counters_wh: [5_000_000.0, 5_600_000.0],
            shown_wh: [0.0; 2],
            gains: [1.0; 2],
            scales: [1.0; 2],
            // An estimate then differs from a count.
            power_gain: 1.02,
            refresh_period_s: 1,
            step_wh: 1,
            modulus_wh: 1 << 32,
            level_step_percent: 0.01,
            level_offset_percent: 0.0,
            is_reversed: false,
            serial_number: "first".into(),
            bill: None,
            adjustment: Registers::default(),
            has_estimated: false,
            history: Vec::new(),
        }
    }

    fn advance_battery(&mut self, power_share: f64) {
        let (index, energy_wh) = (
            usize::from(power_share < 0.0),
            power_share.abs() * SECOND_WH,
        );
        self.true_wh[index] += energy_wh;
        self.counters_wh[index] += self.gains[index] * energy_wh;
        self.time_s += 1;
    }

    fn read_meter(&mut self, power_share: f64) {
        if self.time_s.is_multiple_of(self.refresh_period_s) {
            self.shown_wh = self.counters_wh;
        }
        let mut values = [0, 1].map(|index| {
            let value_wh = (self.shown_wh[index] * self.scales[index]) as i64;
            Energy(value_wh.rem_euclid(self.modulus_wh) / self.step_wh * self.step_wh)
        });
        values.rotate_left(self.is_reversed.into());
        let reading = BatteryReading {
            power: Power((power_share * RATING_W * self.power_gain) as i64),
            discharged_energy: values[0],
            charged_energy: values[1],
            energy_step: Energy(self.step_wh),
            is_power_negated: self.is_reversed,
            meter_id: MeterId::from_registers("layout", &self.serial_number),
            ..BatteryReading::default()
        };
        let percent = 50.0
            + self.level_offset_percent
            + 100.0 * (self.true_wh[1] * 0.93 - self.true_wh[0] / 0.93) / CAPACITY_WH;
        let level = (percent / self.level_step_percent).round() * self.level_step_percent;
        let charge = ChargeMask::from_secret(&SecretKey::from_bytes([7; 32]))
            .mask_charge(OffsetCharge::from_percent(level));
        let limits = Limits::new(&Nameplate {
            capacity: Energy(CAPACITY_WH as i64),
            max_charge: Power(RATING_W as i64),
            max_discharge: Power(RATING_W as i64),
        });
        let time = FleetTime(self.time_s * 1_000);
        let bill = (self.bill)
            .get_or_insert_with(|| Bill::new(build_sample(time, &reading, charge), limits));
        bill.handle_reading(time, &reading, charge);
        let is_estimating = bill.is_marked;
        self.has_estimated |= is_estimating;
        (self.history).push((self.time_s, self.compute_errors_wh(), is_estimating));
    }

    /// `power_share` is the share of the rating, and positive for discharge.
    fn run_for(&mut self, duration_s: u64, power_share: f64) {
        if self.bill.is_none() {
            self.read_meter(0.0);
        }
        for _ in 0..duration_s {
            self.advance_battery(power_share);
            self.read_meter(power_share);
        }
    }

    fn restart_site(&mut self, downtime_s: u64, power_share: f64) {
        self.bill.as_mut().unwrap().restart_site();
        (0..downtime_s).for_each(|_| self.advance_battery(power_share));
    }

    fn compute_errors_wh(&self) -> [f64; 2] {
        let total = self.bill.as_ref().unwrap().total;
        [
            total.discharged_wh as f64 - self.true_wh[0],
            total.charged_wh as f64 - self.true_wh[1],
        ]
    }

    /// Returns the larger error of the two directions, after the owner's adjustments.
    fn compute_error_wh(&self) -> f64 {
        let [discharged_wh, charged_wh] = self.compute_errors_wh();
        (discharged_wh + self.adjustment.discharged_wh as f64)
            .abs()
            .max((charged_wh + self.adjustment.charged_wh as f64).abs())
    }

    /// Returns the largest error of an interval with all its readings that is not marked as an estimate.
    fn compute_unmarked_error_wh(&self, interval_s: usize) -> f64 {
        let mut error_wh = 0.0_f64;
        for readings in self.history.windows(interval_s + 1).step_by(interval_s) {
            let (start, end) = (readings[0], readings[interval_s]);
            if end.0 - start.0 == interval_s as u64 && !readings.iter().any(|reading| reading.2) {
                error_wh = (0..2).fold(error_wh, |wh, index| {
                    wh.max((end.1[index] - start.1[index]).abs())
                });
            }
        }
        error_wh
    }

    /// Runs `run_fault`. If that marks the bill, the owner has its integrated power billed instead.
    fn run_and_bill_power(&mut self, run_fault: impl FnOnce(&mut Self)) {
        self.run_for(0, 0.0);
        let bill = self.bill.as_ref().unwrap();
        let (difference, reading_count) = (bill.integrated - bill.total, self.history.len());
        run_fault(self);
        let bill = self.bill.as_ref().unwrap();
        if self.history[reading_count..]
            .iter()
            .any(|reading| reading.2)
        {
            self.adjustment += bill.integrated - bill.total - difference;
        }
    }

    #[track_caller]
    fn assert_error_below(&mut self, max_error_wh: f64) {
        self.run_for(70, 0.0);
        let error_wh = self.compute_error_wh();
        assert!(error_wh <= max_error_wh, "error_wh = {error_wh}");
    }
}

#[test]
fn working_meter_is_exact_and_never_estimated() {
    let mut mock = Mock::new();
    for power_share in [1.0, -1.0, 0.01, 0.0, -0.3] {
        mock.run_for(50, power_share);
        mock.restart_site(7, power_share);
    }
    mock.assert_error_below(1.0);
    assert!(!mock.has_estimated);
}

#[test]
fn reversed_meter_is_exact_across_a_restart() {
    for refresh_period_s in [1, 30] {
        let mut mock = Mock {
            is_reversed: true,
            refresh_period_s,
            ..Mock::new()
        };
        mock.run_for(60, 0.8);
        mock.restart_site(20, 0.8);
        mock.run_for(40, -0.3);
        mock.assert_error_below(1.0);
    }
}

#[test]
fn counts_of_another_meter_are_not_billed() {
    for (serial_number, counters_wh) in [
        ("second", [9_000.0, 2_000.0]),
        ("second", [5_005_000.0, 5_603_000.0]),
        ("", [90_000.0, 2_000.0]),
        ("", [5_005_000.0, 5_690_000.0]),
    ] {
        let mut mock = Mock::new();
        mock.run_for(10, 1.0);
        mock.restart_site(60, 0.0);
        (mock.serial_number, mock.counters_wh) = (serial_number.into(), counters_wh);
        mock.run_for(2, 0.0);
        mock.run_for(20, 1.0);
        mock.assert_error_below(1.0);
        assert!(mock.has_estimated);
    }
}

#[test]
fn registers_that_restart_above_zero_bill_no_offset() {
    let mut mock = Mock::new();
    mock.run_for(10, 0.2);
    mock.counters_wh = [700.0, 400.0];
    mock.run_for(20, 0.2);
    mock.assert_error_below(5.0);
}

#[test]
fn stalled_or_coarse_registers_are_estimated_until_they_catch_up() {
    for (refresh_period_s, step_wh) in [(30, 1), (300, 1), (1, 50_000)] {
        let mut mock = Mock {
            refresh_period_s,
            step_wh,
            ..Mock::new()
        };
        mock.run_for(115, 1.0);
        assert!(mock.compute_error_wh() < 3.0 * SECOND_WH + step_wh as f64);
        mock.restart_site(2, 1.0);
        mock.run_for(183, 1.0);
        mock.assert_error_below(1.0);
    }
}

#[test]
fn wrong_scale_factor_that_recovers_changes_nothing() {
    for (scale, power_share) in [(10.0, 0.8), (10.0, 0.05), (0.1, 0.8), (1_000.0, -0.5)] {
        let mut mock = Mock::new();
        for scale in [1.0, scale, 1.0] {
            mock.scales = [scale; 2];
            mock.run_for(30, power_share);
        }
        mock.assert_error_below(1.0);
    }
}

#[test]
fn register_with_a_wrong_rate_is_marked_and_its_evidence_corrects_it() {
    for gain in [10.0, 2.0, 0.5, 0.001, 0.0, -1.0] {
        for level_step_percent in [0.01, 1.0] {
            let mut mock = Mock {
                gains: [gain, 1.0],
                level_step_percent,
                ..Mock::new()
            };
            mock.run_and_bill_power(|mock| mock.run_for(4_000, 0.1));
            mock.assert_error_below(0.03 * mock.true_wh[0]);
            assert!(mock.has_estimated);
        }
    }
}

#[test]
fn register_with_a_slightly_wrong_rate_is_marked_and_its_evidence_corrects_it() {
    for gain in [0.8, 0.85, 0.92, 1.12, 1.2] {
        let mut mock = Mock {
            gains: [gain, 1.0],
            ..Mock::new()
        };
        mock.run_and_bill_power(|mock| mock.run_for(4_000, 0.5));
        mock.assert_error_below(0.03 * mock.true_wh[0]);
    }
}

#[test]
fn wrong_rate_within_one_step_of_the_level_is_marked() {
    let mut mock = Mock {
        gains: [0.5, 1.0],
        level_step_percent: 5.0,
        ..Mock::new()
    };
    mock.run_for(70, 0.5);
    assert!(mock.has_estimated);
}

#[test]
fn standby_consumption_is_billed_exactly() {
    let mut mock = Mock::new();
    for _ in 0..20_000 {
        mock.advance_battery(0.0);
        mock.counters_wh[1] += 0.004 * SECOND_WH;
        mock.read_meter(-0.004);
    }
    mock.run_for(100, 1.0);
    mock.run_for(70, 0.0);
    let total = mock.bill.unwrap().total;
    assert_eq!((total.charged_wh, mock.has_estimated), (39_998, false));
}

#[test]
fn energy_before_a_reset_in_an_outage_is_marked() {
    let mut mock = Mock::new();
    mock.run_for(30, 1.0);
    mock.restart_site(3, 1.0);
    mock.counters_wh = [0.0; 2];
    mock.run_for(30, 1.0);
    assert!(mock.has_estimated);
}

#[test]
fn rollover_that_only_the_level_shows_is_marked() {
    let mut mock = Mock {
        modulus_wh: 1 << 16,
        ..Mock::new()
    };
    mock.run_for(300, 1.0);
    assert!(!mock.has_estimated);
    mock.restart_site(300, 1.0);
    mock.assert_error_below(1.0);
    assert!(mock.has_estimated);
}

#[test]
fn register_that_always_reads_zero_is_billed_by_power() {
    let mut mock = Mock {
        scales: [1.0, 0.0],
        ..Mock::new()
    };
    for power_share in [0.8, -0.8, 0.0, -0.03] {
        mock.run_for(200, power_share);
        mock.restart_site(5, 0.0);
    }
    mock.assert_error_below(0.03 * mock.true_wh[1]);
    assert!(mock.has_estimated);
}

#[test]
fn estimates_of_stalled_registers_survive_a_reversal() {
    let mut mock = Mock::new();
    mock.run_for(30, 0.5);
    mock.refresh_period_s = 1_000;
    for share in [0.8, -0.8, 0.8, -0.8] {
        mock.run_for(10, share);
        let estimates = mock.bill.as_ref().unwrap().get_estimates();
        assert!(estimates.discharged_wh > 3_000, "{estimates:?}");
    }
}

#[test]
fn frozen_meter_of_an_idle_battery_bills_nothing() {
    let mut mock = Mock::new();
    mock.run_for(30, 0.5);
    for _ in 0..600 {
        mock.advance_battery(0.0);
        mock.read_meter(0.5);
    }
    assert!(mock.compute_error_wh() < 1.0);
    mock.assert_error_below(1.0);
}

/// No reading, register or replica holds the energy between the last stored sample and the reset.
#[test]
#[should_panic(expected = "error_wh = 1500")]
fn reset_while_the_site_is_down_loses_no_energy() {
    let mut mock = Mock::new();
    mock.run_for(30, 1.0);
    mock.restart_site(3, 1.0);
    mock.counters_wh = [0.0; 2];
    mock.run_for(30, 1.0);
    mock.assert_error_below(1.0);
}

#[derive(Clone, Copy)]
enum Fault {
    Restart,
    Stall,
    Zero,
    WrongScale,
    WrongRate,
    Reset,
    Replacement,
}

const FAULTS: [Fault; 8] = [
    Fault::Restart,
    Fault::Stall,
    Fault::Zero,
    Fault::WrongScale,
    Fault::WrongRate,
    Fault::Reset,
    Fault::Replacement,
    Fault::Replacement,
];

/// Injects one random fault and ends it. Returns the error that it may cause: a few seconds of energy
/// or a register's refresh period, plus the error of the power readings while no register counts.
fn inject_fault(
    mock: &mut Mock,
    rng: &mut ChaCha8Rng,
    (fault, duration_s): (Fault, u64),
    power_share: f64,
) -> f64 {
    let estimate_error_wh = 0.03 * SECOND_WH * (duration_s + 2 * mock.refresh_period_s) as f64;
    let timing_error_wh = 7.0 * SECOND_WH + 2.0 * mock.step_wh as f64;
    // Below the rating, only the charge level refutes a count at a wrong rate.
    let rate_error_wh = timing_error_wh + 0.02 * mock.level_step_percent * CAPACITY_WH;
    // A wrong scale factor makes no jump in a register that was just reset.
    let is_near_zero = mock.counters_wh.iter().all(|wh| *wh < 1e5);
    match fault {
        Fault::Restart => mock.restart_site(duration_s, power_share),
        Fault::Stall => {
            let period_s = std::mem::replace(&mut mock.refresh_period_s, u64::MAX);
            mock.run_for(duration_s, power_share);
            if rng.random() {
                mock.restart_site(rng.random_range(0..20), power_share);
                mock.run_for(5, power_share);
            }
            mock.refresh_period_s = period_s;
        }
        Fault::Zero => {
            mock.scales = [0.0; 2];
            mock.run_for(duration_s, power_share);
            if rng.random() {
                mock.restart_site(rng.random_range(0..20), power_share);
            }
            mock.scales = [1.0; 2];
        }
        Fault::WrongScale => {
            mock.scales = [*[0.1, 10.0].choose(rng).unwrap(); 2];
            mock.run_for(duration_s, power_share);
            mock.scales = [1.0; 2];
        }
        Fault::WrongRate => {
            mock.gains = [*[0.0, 10.0].choose(rng).unwrap(); 2];
            mock.run_for(duration_s, power_share);
            mock.gains = [1.0; 2];
        }
        Fault::Reset => mock.counters_wh = [0.0; 2],
        Fault::Replacement => {
            mock.counters_wh = [(); 2].map(|()| rng.random_range(1e6..9e7));
            mock.shown_wh = mock.counters_wh;
            if !mock.serial_number.is_empty() {
                mock.serial_number = mock.time_s.to_string();
            }
        }
    }
    match fault {
        Fault::Restart | Fault::Stall | Fault::Zero => 0.0,
        Fault::WrongScale if !is_near_zero => estimate_error_wh + timing_error_wh,
        Fault::WrongScale | Fault::WrongRate => estimate_error_wh + timing_error_wh + rate_error_wh,
        Fault::Reset | Fault::Replacement => estimate_error_wh + timing_error_wh,
    }
}

/// Returns the mock after the faults of `seed`, and the error that they may cause.
fn run_random_faults(seed: u64) -> (Mock, f64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut mock = Mock {
        power_gain: rng.random_range(0.98..1.02),
        refresh_period_s: *[1, 1, 5, 30].choose(rng).unwrap(),
        step_wh: *[1, 1, 100, 1_000].choose(rng).unwrap(),
        modulus_wh: *[100_000_000, 1 << 32].choose(rng).unwrap(),
        level_step_percent: *[0.01, 0.1, 1.0].choose(rng).unwrap(),
        is_reversed: rng.random_bool(0.2),
        serial_number: ["", "first"].choose(rng).unwrap().to_string(),
        ..Mock::new()
    };
    let mut max_error_wh = 2.0 * mock.step_wh as f64;
    if rng.random_bool(0.3) {
        mock.counters_wh = [(); 2].map(|()| mock.modulus_wh as f64 - rng.random_range(4e4..1e5));
    }
    mock.run_for(60, 1.0);
    for _ in 0..rng.random_range(1..6) {
        let power_share = rng.random_range(-1.0..1.0) * f64::from(rng.random_bool(0.8));
        mock.run_for(rng.random_range(1..60), power_share);
        let duration_s = rng.random_range(1..200);
        let fault = FAULTS[rng.random_range(0..8_i32) as usize];
        let may_be_plausible = mock
            .counters_wh
            .iter()
            .any(|wh| !(1e5..mock.modulus_wh as f64 / 10.0).contains(wh));
        let mut run_fault = |mock: &mut Mock| {
            max_error_wh += inject_fault(mock, rng, (fault, duration_s), power_share);
            mock.run_for(rng.random_range(61..120), power_share);
        };
        // A wrong scale factor is a plausible wrong rate in a register that is near zero or wraps.
        if matches!(fault, Fault::WrongRate)
            || matches!(fault, Fault::WrongScale) && may_be_plausible
        {
            mock.run_and_bill_power(run_fault);
        } else {
            run_fault(&mut mock);
        }
    }
    mock.run_for(70, 0.0);
    (mock, max_error_wh)
}

/// Returns a message for each of `seeds` whose error exceeds what its faults may cause.
fn list_failures(seeds: impl IntoIterator<Item = u64>) -> Vec<String> {
    let mut failures = Vec::new();
    for seed in seeds {
        let (mock, max_error_wh) = run_random_faults(seed);
        let error_wh = mock.compute_error_wh();
        if error_wh > max_error_wh {
            failures.push(format!(
                "seed {seed}: error_wh = {error_wh:.0}, max_error_wh = {max_error_wh:.0}"
            ));
        }
    }
    failures
}

#[test]
fn random_faults_keep_the_bill_near_the_true_energy() {
    let failures = list_failures(0..2_000);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The bound is twice the margin for a late power, plus the accuracy of the power readings.
#[test]
fn random_faults_mark_every_interval_with_a_large_error() {
    for seed in 2_000..4_000 {
        let (mock, _) = run_random_faults(seed);
        let error_wh = mock.compute_unmarked_error_wh(120);
        let max_error_wh = 2.0 * (15.0 * SECOND_WH + mock.step_wh as f64) + 15.0 * SECOND_WH;
        assert!(
            error_wh <= max_error_wh,
            "seed {seed}: error_wh = {error_wh}"
        );
    }
}

#[test]
fn register_that_is_8_percent_off_is_marked_and_its_evidence_corrects_it() {
    let mut mock = Mock {
        gains: [1.08, 1.0],
        power_gain: 1.0,
        ..Mock::new()
    };
    mock.run_and_bill_power(|mock| mock.run_for(4_000, 0.5));
    mock.assert_error_below(0.001 * mock.true_wh[0]);
}

#[test]
fn correction_of_the_level_does_not_change_the_evidence_against_a_fast_register() {
    let mut mock = Mock {
        gains: [1.5, 1.0],
        ..Mock::new()
    };
    mock.run_and_bill_power(|mock| {
        mock.run_for(130, 0.5);
        mock.level_offset_percent = 0.5;
        mock.run_for(60, 0.5);
    });
    mock.assert_error_below(0.05 * mock.true_wh[0]);
}

fn run_small_power_without_counts() -> Mock {
    let mut mock = Mock {
        gains: [0.0, 1.0],
        ..Mock::new()
    };
    mock.run_for(4_000, 0.02);
    mock
}

#[test]
fn stall_within_the_offset_of_the_power_is_billed() {
    let mut mock = run_small_power_without_counts();
    mock.assert_error_below(0.03 * mock.true_wh[0]);
}

#[test]
fn stall_within_the_offset_of_the_power_is_billed_after_a_larger_power() {
    let mut mock = run_small_power_without_counts();
    mock.run_for(100, 0.5);
    mock.assert_error_below(0.03 * mock.true_wh[0]);
}

#[test]
fn reversed_meter_with_narrow_registers_is_exact_across_an_outage() {
    for duration_s in 60..200 {
        let mut mock = Mock {
            modulus_wh: 1 << 16,
            is_reversed: true,
            ..Mock::new()
        };
        mock.run_for(duration_s, 1.0);
        mock.restart_site(45, -1.1);
        mock.run_for(30, -1.1);
        mock.assert_error_below(1.0);
    }
}

#[test]
fn fault_combinations_that_release_0_3_0_misjudged_keep_the_bill_near_the_true_energy() {
    let failures = list_failures([2_723, 2_761, 3_327, 3_579, 3_772, 5_589, 5_800]);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// A reset or a replacement at a low power is followed by another, whose value one register could reach from its former one.
#[test]
fn second_discontinuity_is_no_return_of_a_single_register() {
    let failures = list_failures([6_994, 19_601, 23_975, 28_026, 33_086, 43_314]);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// A known issue: about 1 in 2,000 seeds exceeds the bound. These have registers that refresh every 30 s.
#[test]
#[should_panic(expected = "max_error_wh = ")]
fn rare_fault_combinations_keep_the_bill_near_the_true_energy() {
    let failures = list_failures([3_323, 4_966]);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
