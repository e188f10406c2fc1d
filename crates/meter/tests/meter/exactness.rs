//! A device with exact energy registers is billed exactly those, whatever its power register and its
//! charge level show.

use super::*;
use nexbridge_meter::MeterFault;
use nexbridge_types::{Energy, MeterId, Nameplate, OffsetCharge, Power, SecretKey};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// How the power register and the charge level deviate from the truth. Powers are shares of the rating.
#[derive(Clone, Copy, Debug)]
struct Defects {
    power_offset: f64,
    power_noise: f64,
    power_sign: f64,
    power_time_constant_s: f64,
    power_delay_s: usize,
    power_refresh_period_s: usize,
    register_delay_s: usize,
    /// The two energy registers refresh half of this period apart.
    register_refresh_period_s: usize,
    level_step_percent: f64,
    level_delay_s: usize,
    /// The enrolled capacity divided by the true one.
    capacity_ratio: f64,
    self_discharge_percent_per_hour: f64,
    /// The energy registers count it, and it does not reach the cells.
    standby_power: f64,
}

const NO_DEFECTS: Defects = Defects {
    power_offset: 0.0,
    power_noise: 0.0,
    power_sign: 1.0,
    power_time_constant_s: 0.0,
    power_delay_s: 0,
    power_refresh_period_s: 1,
    register_delay_s: 0,
    register_refresh_period_s: 1,
    level_step_percent: 0.01,
    level_delay_s: 0,
    capacity_ratio: 1.0,
    self_discharge_percent_per_hour: 0.0,
    standby_power: 0.0,
};

/// A battery without a serial number, and a site that reads it every second.
struct Device {
    defects: Defects,
    rating_w: f64,
    capacity_wh: f64,
    rng: ChaCha8Rng,
    start_wh: [i64; 2],
    step_wh: i64,
    /// The true discharge and charge, and what the registers show of it.
    energies_wh: [f64; 2],
    shown_wh: [i64; 2],
    /// The counts of each second.
    count_history_wh: Vec<[i64; 2]>,
    /// The filtered power and the level of each second.
    history: Vec<(f64, f64)>,
    shown_power: f64,
    shown_percent: f64,
    is_power_frozen: bool,
    is_level_stuck: bool,
    is_meter_frozen: bool,
    is_meter_zero: bool,
    is_reversed: bool,
    is_power_negated: bool,
    bill: Option<Bill>,
    /// The largest error of the bill at any reading, without the estimates that the next counts replace.
    max_error_wh: i64,
    /// The time of the latest reading that the meter has marked as an estimate.
    estimated_at_s: Option<usize>,
}

impl Device {
    fn new(defects: Defects) -> Self {
        Self {
            defects,
            rating_w: 1e6,
            capacity_wh: 2e6,
            rng: ChaCha8Rng::seed_from_u64(0),
            start_wh: [5_000_000, 5_600_000],
            step_wh: 1,
            energies_wh: [0.0; 2],
            shown_wh: [0; 2],
            count_history_wh: vec![[0; 2]],
            history: vec![(0.0, 50.48)],
            shown_power: 0.0,
            shown_percent: 50.48,
            is_power_frozen: false,
            is_level_stuck: false,
            is_meter_frozen: false,
            is_meter_zero: false,
            is_reversed: false,
            is_power_negated: false,
            bill: None,
            max_error_wh: 0,
            estimated_at_s: None,
        }
    }

    fn advance_battery(&mut self, power: f64) {
        let defects = self.defects;
        let metered_power = power - defects.standby_power;
        self.energies_wh[usize::from(metered_power < 0.0)] +=
            metered_power.abs() * self.rating_w / 3_600.0;
        let (filtered_power, percent) = self.history[self.history.len() - 1];
        let weight = 1.0 - (-1.0 / defects.power_time_constant_s).exp();
        let drawn_w = self.rating_w
            * if power > 0.0 {
                power / 0.95
            } else {
                power * 0.95
            };
        let percent_per_hour = 100.0 * drawn_w * defects.capacity_ratio / self.capacity_wh
            + defects.self_discharge_percent_per_hour;
        self.history.push((
            filtered_power + weight * (metered_power - filtered_power),
            percent - percent_per_hour / 3_600.0,
        ));
        let time_s = self.history.len() - 1;
        self.count_history_wh.push(self.get_counts_wh());
        if !self.is_meter_frozen {
            let counts_wh = self.count_history_wh[time_s.saturating_sub(defects.register_delay_s)];
            let period_s = defects.register_refresh_period_s;
            for (index, count_wh) in counts_wh.into_iter().enumerate() {
                if (time_s + index * period_s / 2).is_multiple_of(period_s) {
                    self.shown_wh[index] = count_wh;
                }
            }
            if !self.is_power_frozen && time_s.is_multiple_of(defects.power_refresh_period_s) {
                let (power, _) = self.history[time_s.saturating_sub(defects.power_delay_s)];
                let noise = defects.power_noise * self.rng.random_range(-1.0..1.0);
                self.shown_power = defects.power_sign * power + defects.power_offset + noise;
            }
        }
        if !self.is_level_stuck {
            (_, self.shown_percent) = self.history[time_s.saturating_sub(defects.level_delay_s)];
        }
    }

    fn read_meter(&mut self) {
        let mut values = [0, 1].map(|index| {
            Energy((self.start_wh[index] + self.shown_wh[index]) * i64::from(!self.is_meter_zero))
        });
        values.rotate_left(self.is_reversed.into());
        let reading = BatteryReading {
            power: Power((self.shown_power * self.rating_w) as i64),
            discharged_energy: values[0],
            charged_energy: values[1],
            energy_step: Energy(self.step_wh),
            is_power_negated: self.is_power_negated,
            meter_id: MeterId::from_registers("layout", ""),
            ..BatteryReading::default()
        };
        let step_percent = self.defects.level_step_percent;
        let percent = (self.shown_percent / step_percent).round() * step_percent;
        let charge = ChargeMask::from_secret(&SecretKey::from_bytes([7; 32]))
            .mask_charge(OffsetCharge::from_percent(percent));
        let limits = Limits::new(&Nameplate {
            capacity: Energy(self.capacity_wh as i64),
            max_charge: Power(self.rating_w as i64),
            max_discharge: Power(self.rating_w as i64),
        });
        let time = FleetTime(self.history.len() as u64 * 1_000);
        let bill = (self.bill)
            .get_or_insert_with(|| Bill::new(build_sample(time, &reading, charge), limits));
        bill.handle_reading(time, &reading, charge);
        if bill.is_marked {
            self.estimated_at_s = Some(self.history.len());
        }
        let counted = bill.total - bill.get_estimates();
        if bill.meter.get_sample().orientation != Orientation::Configured || !self.is_power_negated
        {
            self.max_error_wh = self.max_error_wh.max(self.compare_total_wh(counted));
        }
    }

    /// `power` is the share of the rating, and positive for discharge.
    fn run_for(&mut self, duration_s: usize, power: f64) {
        if self.bill.is_none() {
            self.read_meter();
        }
        for _ in 0..duration_s {
            self.advance_battery(power);
            self.read_meter();
        }
    }

    fn restart_site(&mut self, downtime_s: usize, power: f64) {
        self.bill.as_mut().unwrap().restart_site();
        (0..downtime_s).for_each(|_| self.advance_battery(power));
    }

    /// Whether one of the readings of the last `duration_s` is marked as an estimate.
    fn has_estimated_within(&self, duration_s: usize) -> bool {
        (self.estimated_at_s).is_some_and(|time_s| time_s + duration_s > self.history.len())
    }

    fn get_counts_wh(&self) -> [i64; 2] {
        self.energies_wh
            .map(|wh| wh as i64 / self.step_wh * self.step_wh)
    }

    fn compute_error_wh(&self) -> i64 {
        self.compare_total_wh(self.bill.as_ref().unwrap().total)
    }

    fn compare_total_wh(&self, total: Registers) -> i64 {
        let [discharged_wh, charged_wh] = self.get_counts_wh();
        (total.discharged_wh - discharged_wh)
            .abs()
            .max((total.charged_wh - charged_wh).abs())
    }
}

/// Returns `default` or one of `values`, with equal probability.
fn choose_value<T: Copy>(rng: &mut ChaCha8Rng, default: T, values: &[T]) -> T {
    let value = *values.choose(rng).unwrap();
    if rng.random() { value } else { default }
}

/// Runs a random device with a random load. `may_freeze` lets its power register freeze, and lets a
/// recalibration of the level coincide with a wrong sign of the power.
fn run_random_device(seed: u64, may_freeze: bool) -> Device {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut device = Device::new(Defects {
        power_offset: choose_value(rng, 0.0, &[-0.02, 0.004, 0.018]),
        power_noise: choose_value(rng, 0.0, &[0.001, 0.01]),
        power_sign: choose_value(rng, 1.0, &[1.0, -1.0]),
        power_time_constant_s: choose_value(rng, 0.0, &[1.5, 3.0]),
        power_delay_s: choose_value(rng, 0, &[1, 3, 5]),
        power_refresh_period_s: choose_value(rng, 1, &[2, 4]),
        level_step_percent: choose_value(rng, 0.01, &[0.1, 1.0]),
        level_delay_s: choose_value(rng, 0, &[3, 8, 20, 60]),
        capacity_ratio: choose_value(rng, 1.0, &[0.5, 0.85, 1.15, 2.0]),
        self_discharge_percent_per_hour: choose_value(rng, 0.0, &[0.05, 0.4]),
        standby_power: choose_value(rng, 0.0, &[0.001, 0.009]),
        ..NO_DEFECTS
    });
    device.capacity_wh = choose_value(rng, 2e6, &[1e6, 16e6]);
    device.step_wh = choose_value(rng, 1, &[10, 100, 1_000]);
    device.start_wh = choose_value(rng, device.start_wh, &[[0, 900_000], [70_000, 80_000]]);
    // The owner of a meter that reports charge as positive has corrected that.
    device.is_power_negated = device.defects.power_sign > 0.0 && seed.is_multiple_of(2);
    device.run_for(rng.random_range(1..20), 0.0);
    for _ in 0..rng.random_range(1..20) {
        let power = rng.random_range(-1.0..1.0) * f64::from(rng.random_bool(0.7));
        let duration_s = rng.random_range(1..200);
        device.is_power_frozen = may_freeze && rng.random_bool(0.25);
        device.is_level_stuck = rng.random_bool(0.1);
        match rng.random_range(0..10) {
            0 => device.restart_site(duration_s, power),
            1 if may_freeze || device.defects.power_sign > 0.0 => {
                device.history.last_mut().unwrap().1 += rng.random_range(-4.0..4.0)
            }
            2 => {
                let period_s = rng.random_range(2..15);
                for sign in [1.0, -1.0].repeat(5) {
                    device.run_for(period_s, sign * power);
                }
            }
            _ => device.run_for(duration_s, power),
        }
    }
    (device.is_power_frozen, device.is_level_stuck) = (false, false);
    let step_wh = device.defects.level_step_percent / 100.0 * device.capacity_wh;
    let duration_s = 300 + (6.0 * 3_600.0 * step_wh / device.rating_w) as usize;
    for power in [0.8, -0.8] {
        device.run_for(duration_s, power);
    }
    device
}

fn assert_no_error(may_freeze: bool, get_error_wh: fn(&Device) -> i64) {
    let failures = Vec::from_iter((0..2_000).filter_map(|seed| {
        let device = run_random_device(seed, may_freeze);
        let error_wh = get_error_wh(&device);
        (error_wh != 0).then(|| format!("seed {seed}: error_wh = {error_wh}, {:?}", device.defects))
    }));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn exact_registers_are_billed_exactly_at_every_reading() {
    assert_no_error(false, |device| device.max_error_wh);
}

/// A frozen power register and a defective level can imitate a faulty energy register for a time.
#[test]
fn exact_registers_are_billed_exactly_after_a_frozen_power_register_has_recovered() {
    assert_no_error(true, Device::compute_error_wh);
}

#[test]
fn frozen_power_register_never_changes_the_bill_of_a_local_charge() {
    for level_step_percent in [0.01, 1.0] {
        for freeze_time_s in 1..100 {
            let mut device = Device::new(Defects {
                level_step_percent,
                ..NO_DEFECTS
            });
            device.run_for(freeze_time_s, 0.8);
            device.is_power_frozen = true;
            device.run_for(40, -0.8);
            device.is_power_frozen = false;
            for power in [0.8, -0.8, 0.8] {
                device.run_for(15, power);
            }
            assert_eq!(device.max_error_wh, 0, "freeze_time_s = {freeze_time_s}");
        }
    }
}

#[test]
fn meter_that_freezes_at_zero_power_catches_up() {
    for (level_step_percent, is_meter_zero, has_restart) in [
        (0.01, false, false),
        (0.01, true, false),
        (0.01, false, true),
        (1.0, false, false),
    ] {
        let mut device = Device::new(Defects {
            level_step_percent,
            ..NO_DEFECTS
        });
        device.run_for(5, 0.0);
        (device.is_meter_frozen, device.is_meter_zero) = (true, is_meter_zero);
        device.run_for(200, -1.0);
        if has_restart {
            device.restart_site(1, 0.0);
            device.run_for(5, 0.0);
        }
        (device.is_meter_frozen, device.is_meter_zero) = (false, false);
        device.run_for(100, 0.0);
        assert_eq!(device.compute_error_wh(), 0);
    }
}

#[test]
fn exchange_corrects_the_counts_of_outages_and_of_earlier_processes() {
    for level_step_percent in [0.01, 1.0] {
        let mut device = Device::new(Defects {
            level_step_percent,
            ..NO_DEFECTS
        });
        (device.is_reversed, device.is_power_negated) = (true, true);
        for downtime_s in [30, 5] {
            device.run_for(2, 1.0);
            device.restart_site(downtime_s, 1.0);
        }
        device.run_for(100, 0.9);
        assert_eq!(device.compute_error_wh(), 0);
    }
}

#[test]
fn estimate_of_a_false_stall_is_withdrawn_after_other_windows() {
    assert_eq!(run_random_device(7_745, true).compute_error_wh(), 0);
}

/// The power freezes at about the rate that the level shows, which is 15% below that of the counts.
#[test]
fn frozen_power_that_a_miscalibrated_level_confirms_is_not_billed() {
    for seed in [6_535, 11_072, 16_640, 25_529] {
        let error_wh = run_random_device(seed, true).compute_error_wh();
        assert_eq!(error_wh, 0, "seed = {seed}");
    }
}

#[test]
fn frozen_power_that_a_recalibrated_level_confirms_is_not_billed() {
    assert_eq!(run_random_device(4_105, true).compute_error_wh(), 0);
}

#[test]
fn frozen_power_that_a_stuck_level_confirms_is_not_billed() {
    assert_eq!(run_random_device(39_225, true).compute_error_wh(), 0);
}

#[test]
fn power_offset_is_not_billed_before_the_first_count_of_a_new_meter() {
    let mut device = Device::new(Defects {
        power_offset: 0.018,
        power_noise: 0.001,
        ..NO_DEFECTS
    });
    device.start_wh = [0, 0];
    for power in [0.0, -0.5, 0.0, 0.5] {
        device.run_for(600, power);
    }
    assert_eq!(device.max_error_wh, 0);
}

#[test]
fn correct_meter_that_replaces_a_reversed_one_is_not_exchanged() {
    for level_step_percent in [0.01, 1.0] {
        let mut device = Device::new(Defects {
            level_step_percent,
            ..NO_DEFECTS
        });
        (device.is_reversed, device.is_power_negated) = (true, true);
        device.run_for(400, 1.0);
        device.restart_site(100, 0.0);
        (device.is_reversed, device.is_power_negated) = (false, false);
        device.start_wh = [90_000_000, 1_000_000];
        device.run_for(5, 0.0);
        device.run_for(500, -1.0);
        // The power readings bridge the jump, with an error of half a second.
        assert!(device.compute_error_wh() <= 139);
    }
}

#[test]
fn meter_with_the_sign_option_is_billed_by_power_until_its_orientation_is_known() {
    for is_reversed in [true, false] {
        let mut device = Device::new(Defects {
            level_step_percent: 1.0,
            ..NO_DEFECTS
        });
        (device.is_reversed, device.is_power_negated) = (is_reversed, true);
        device.run_for(10, 0.9);
        // The power readings lack half of the first second.
        assert_eq!(
            device.compute_error_wh(),
            125,
            "is_reversed = {is_reversed}"
        );
        assert!(device.has_estimated_within(1));
        device.run_for(100, 0.9);
        assert_eq!(device.compute_error_wh(), 0, "is_reversed = {is_reversed}");
        assert!(!device.has_estimated_within(1));
    }
}

#[test]
fn registers_replace_the_estimate_of_a_mistaken_sign_option() {
    let mut device = Device::new(Defects {
        power_sign: -1.0,
        ..NO_DEFECTS
    });
    device.is_power_negated = true;
    device.run_for(100, 0.9);
    assert!(device.has_estimated_within(1));
    device.restart_site(10, 0.0);
    (device.defects.power_sign, device.is_power_negated) = (1.0, false);
    for power in [0.5, -0.5] {
        device.run_for(5, power);
    }
    assert_eq!(device.compute_error_wh(), 0);
}

#[test]
fn late_or_staggered_registers_are_not_exchanged() {
    let mut failures = Vec::new();
    for (register_delay_s, register_refresh_period_s) in
        [(4, 1), (10, 1), (17, 1), (30, 1), (60, 1), (0, 10), (0, 60)]
    {
        for (idle_s, charge_s, is_power_negated) in (0..60)
            .step_by(10)
            .flat_map(|idle_s| [(idle_s, 45, false), (idle_s, 200, true)])
        {
            let mut device = Device::new(Defects {
                register_delay_s,
                register_refresh_period_s,
                ..NO_DEFECTS
            });
            device.is_power_negated = is_power_negated;
            for (duration_s, power) in [(idle_s, 0.0), (70, 0.8), (charge_s, -0.8), (85, 0.0)] {
                device.run_for(duration_s, power);
            }
            let error_wh = device.compute_error_wh();
            if error_wh != 0 {
                failures.push((register_delay_s, idle_s, charge_s, error_wh));
            }
        }
    }
    assert_eq!(failures, []);
}

#[test]
fn reversed_meter_that_counts_under_one_watt_hour_per_reading_is_exchanged() {
    let mut device = Device::new(NO_DEFECTS);
    (device.rating_w, device.capacity_wh) = (3e3, 5e3);
    (device.is_reversed, device.is_power_negated) = (true, true);
    device.run_for(100, 0.8);
    assert_eq!(device.compute_error_wh(), 0);
}

/// Runs a reversed meter with the durations and powers of `cycle`, ten times.
fn run_reversed_cycle(cycle: [(usize, f64); 2], is_power_negated: bool) -> Device {
    let mut device = Device::new(NO_DEFECTS);
    (device.is_reversed, device.is_power_negated) = (true, is_power_negated);
    for (duration_s, power) in cycle.repeat(10) {
        device.run_for(duration_s, power);
    }
    device
}

#[test]
fn reversed_meter_with_the_sign_option_is_exchanged_while_the_direction_alternates() {
    for cycle in [
        [(3, -0.1), (30, 0.8)],
        [(20, -0.2), (10, 0.8)],
        [(5, 0.3), (10, -0.6)],
    ] {
        assert_eq!(
            run_reversed_cycle(cycle, true).compute_error_wh(),
            0,
            "{cycle:?}"
        );
    }
}

#[test]
fn reversed_meter_without_the_sign_option_is_marked_and_exact_after_the_owners_exchange() {
    for cycle in [
        [(3, -0.1), (30, 0.8)],
        [(20, 0.5), (60, -0.7)],
        [(5, 0.5), (5, -0.55)],
    ] {
        let device = run_reversed_cycle(cycle, false);
        assert!(device.has_estimated_within(30), "{cycle:?}");
        let total = device.bill.as_ref().unwrap().total;
        let exchanged = [total.charged_wh, total.discharged_wh].into();
        assert_eq!(device.compare_total_wh(exchanged), 0, "{cycle:?}");
    }
}

fn replace_meter_in_an_outage(differences_wh: [i64; 2]) -> Device {
    let mut device = Device::new(NO_DEFECTS);
    device.run_for(100, 0.8);
    device.restart_site(600, 0.0);
    device.start_wh = [0, 1].map(|index| device.start_wh[index] + differences_wh[index]);
    device.run_for(100, 0.0);
    device
}

#[test]
fn counts_of_an_outage_that_the_level_does_not_cover_are_marked_without_a_serial_number() {
    for differences_wh in [[25_000, 1_000], [0, 2_000], [20_000, 22_000]] {
        let device = replace_meter_in_an_outage(differences_wh);
        assert!(device.has_estimated_within(100), "{differences_wh:?}");
    }
    assert_eq!(replace_meter_in_an_outage([0, 0]).estimated_at_s, None);
}

/// A known issue: an exact meter with a stuck level gives the same readings.
#[test]
#[should_panic(expected = "left: 25000")]
fn replacement_without_a_serial_number_and_with_slightly_higher_counts_is_not_billed() {
    let device = replace_meter_in_an_outage([25_000, 1_000]);
    assert_eq!(device.compute_error_wh(), 0);
}

fn recalibrate_level_in_an_outage() -> Device {
    let mut device = Device::new(NO_DEFECTS);
    device.start_wh = [10_000, 20_000];
    device.run_for(30, 0.8);
    device.restart_site(600, 0.01);
    device.history.last_mut().unwrap().1 -= 3.5;
    device.run_for(100, 0.0);
    device
}

#[test]
fn level_jump_in_an_outage_adds_no_rollover_to_low_counts() {
    assert_eq!(recalibrate_level_in_an_outage().compute_error_wh(), 0);
}

fn start_new_meter_in_an_outage() -> Device {
    let mut device = Device::new(NO_DEFECTS);
    (device.start_wh, device.is_level_stuck) = ([0, 0], true);
    device.run_for(10, 0.0);
    device.restart_site(200, 0.8);
    device.run_for(100, 0.0);
    device
}

#[test]
fn first_counts_of_a_new_meter_in_an_outage_are_billed_with_a_stuck_level() {
    assert_eq!(start_new_meter_in_an_outage().compute_error_wh(), 0);
}

fn recalibrate_level_with_a_wrong_power_sign() -> Device {
    let mut device = Device::new(Defects {
        power_sign: -1.0,
        level_step_percent: 1.0,
        ..NO_DEFECTS
    });
    device.run_for(10, 0.8);
    device.history.last_mut().unwrap().1 += 1.0;
    device.run_for(10, 0.8);
    device
}

#[test]
fn wrong_power_sign_and_a_recalibration_exchange_no_registers() {
    let device = recalibrate_level_with_a_wrong_power_sign();
    assert_eq!(device.compute_error_wh(), 0);
}

#[test]
fn ambiguous_outages_are_marked() {
    assert!(recalibrate_level_in_an_outage().has_estimated_within(100));
    assert!(start_new_meter_in_an_outage().has_estimated_within(100));
}

/// Returns the final error of a random load, with registers that are up to a minute late.
fn compute_late_register_error_wh(seed: u64, may_restart: bool) -> i64 {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut device = Device::new(Defects {
        register_delay_s: rng.random_range(1..60),
        level_step_percent: choose_value(rng, 0.01, &[0.1, 1.0]),
        ..NO_DEFECTS
    });
    device.is_power_negated = rng.random();
    for _ in 0..rng.random_range(1..10) {
        let power = rng.random_range(-1.0..1.0) * f64::from(rng.random_bool(0.7));
        device.run_for(rng.random_range(1..200), power);
        if may_restart && rng.random_bool(0.2) {
            device.restart_site(rng.random_range(1..60), power);
        }
    }
    // A meter with the sign option is billed by power until a sustained movement.
    if device.is_power_negated {
        device.run_for(200, 1.0);
    }
    device.run_for(100, 0.0);
    device.compute_error_wh()
}

#[test]
fn late_registers_are_billed_exactly_under_random_loads() {
    for seed in 0..2_000 {
        assert_eq!(
            compute_late_register_error_wh(seed, false),
            0,
            "seed = {seed}"
        );
    }
}

#[test]
fn late_counts_of_a_movement_during_a_restart_exchange_no_registers() {
    for seed in [141, 157, 274] {
        assert_eq!(
            compute_late_register_error_wh(seed, true),
            0,
            "seed = {seed}"
        );
    }
}

#[test]
fn late_registers_are_billed_exactly_across_restarts() {
    for seed in 0..2_500 {
        let error_wh = compute_late_register_error_wh(seed, true);
        assert_eq!(error_wh, 0, "seed = {seed}");
    }
}

#[test]
fn registers_of_unknown_orientation_are_an_outage_only_once_they_should_have_shown_it() {
    for (register_delay_s, late_fault) in [(0, None), (1_000, Some(MeterFault::Outage))] {
        let mut device = Device::new(Defects {
            register_delay_s,
            ..NO_DEFECTS
        });
        device.is_power_negated = true;
        let faults = [5, 40].map(|duration_s| {
            device.run_for(duration_s, 1.0);
            device.bill.as_ref().unwrap().meter.find_fault()
        });
        assert_eq!(faults, [None, late_fault], "delay of {register_delay_s} s");
    }
}
