//! A fleet of real controllers and battery models on a mesh that is reduced to its timing.

mod measurement;
mod sites;

pub use measurement::Measurement;
pub use sites::{InitialCharge, SiteParameters, generate_sites};

use nexbridge_battery::ChargeOffset;
use nexbridge_battery_simulator::{
    BatteryBank, BatteryModel, BatteryParameters, Misbehavior, commission_model,
};
use nexbridge_dispatch::{
    Controller, FleetTotals, LANE_COUNT, LaneUnit, Lease, LeaseTiming, Offer, OfferRequest,
};
use nexbridge_types::service::SustainedPeriod;
use nexbridge_types::{Energy, FleetParameters, Instant, Power};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::VecDeque;
use std::time::Duration;

const EPOCH_PERIOD: Duration = Duration::from_millis(500);
const LEASE_TIMING: LeaseTiming = LeaseTiming {
    period: EPOCH_PERIOD,
    latency: Duration::from_millis(500),
};
pub const SETPOINT_PERIOD_S: usize = 10;
/// Standard deviation of a site's error in the start time of the epochs.
const START_TIME_DEVIATION_S: f64 = 0.004;
/// Every epoch sums this sustainable power.
const STATUS_PERIOD: SustainedPeriod = SustainedPeriod::Discharge15Minutes;
/// Idle time before the first setpoint.
const STARTUP_S: usize = 30;

#[derive(Clone, Copy)]
pub struct MeshTiming {
    /// Epochs from an offer to its totals.
    pub delay_epoch_count: usize,
    /// Standard deviation of the time at which a result reaches the sites. 80% of its variance is constant
    /// per site, like the distance from the initiator.
    pub switch_deviation_s: f64,
    /// Probability that a site switches 100 to 300 ms late.
    pub straggler_probability: f64,
}

impl Default for MeshTiming {
    fn default() -> Self {
        Self {
            delay_epoch_count: 2,
            switch_deviation_s: 0.025,
            straggler_probability: 0.005,
        }
    }
}

struct Site {
    controller: Controller,
    battery: BatteryParameters,
    offset: ChargeOffset,
    /// The offers whose totals have not arrived, oldest first.
    open_offers: VecDeque<Offer>,
    is_counted: bool,
    target: Option<Power>,
    poll_phase: Duration,
    /// The constant part of the switch time, in standard deviations.
    wave_phase: f64,
    next_write_at: Option<Instant>,
    is_running: bool,
}

#[derive(Clone, Copy)]
enum Event {
    Wave,
    Poll,
    Setpoint(Power),
}

#[derive(Clone, Copy)]
struct EpochResult {
    totals: FleetTotals,
    is_switch: bool,
}

pub struct Fleet {
    parameters: FleetParameters,
    pub timing: MeshTiming,
    pub measurement: Measurement,
    pub totals: FleetTotals,
    sites: Vec<Site>,
    bank: BatteryBank,
    open_results: VecDeque<EpochResult>,
    now: Instant,
    rng: ChaCha8Rng,
}

impl Fleet {
    /// Returns an idle fleet whose mesh has been running for a while.
    pub fn new(parameters: &[SiteParameters], timing: MeshTiming, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sites = parameters.iter().map(|site| Site {
            controller: create_controller(site.battery),
            battery: site.battery,
            offset: site.offset,
            open_offers: VecDeque::new(),
            is_counted: false,
            target: None,
            poll_phase: Duration::from_secs_f64(rng.random()),
            wave_phase: draw_deviation(&mut rng),
            next_write_at: None,
            is_running: true,
        });
        let models: Vec<_> = parameters
            .iter()
            .map(|site| BatteryModel::new(site.battery))
            .collect();
        let nameplates = || parameters.iter().map(|site| site.battery.nameplate);
        let mut fleet = Self {
            parameters: FleetParameters {
                site_count: parameters.len() as u32,
                total_capacity: Energy(nameplates().map(|nameplate| nameplate.capacity.0).sum()),
                total_rating: Power(nameplates().map(|nameplate| nameplate.get_rating().0).sum()),
                ..FleetParameters::default()
            },
            timing,
            measurement: Measurement::new(parameters),
            totals: FleetTotals {
                topic: STATUS_PERIOD.into(),
                lanes: [0; LANE_COUNT],
                unit: LaneUnit { exponent: 6 },
            },
            sites: sites.collect(),
            bank: BatteryBank::new(models),
            open_results: VecDeque::new(),
            now: Instant(0),
            rng,
        };
        (0..2 * STARTUP_S).for_each(|_| fleet.run_epoch(None));
        fleet
            .bank
            .start_sampling(fleet.now + nexbridge_battery_simulator::POWER_SAMPLE_INTERVAL);
        fleet
    }

    /// Issues `command` and runs until the next setpoint is due.
    pub fn run_setpoint(&mut self, command: Power) {
        self.measurement
            .start_setpoint(command, self.bank.advance_all(self.now));
        for second in 0..SETPOINT_PERIOD_S {
            self.run_epoch((second == 0).then_some(command));
            self.run_epoch(None);
            let samples = self.bank.drain_power_samples(self.now);
            self.measurement
                .record_second(&samples, self.bank.advance_all(self.now));
        }
    }

    fn run_epoch(&mut self, setpoint: Option<Power>) {
        let is_due = self.open_results.len() >= self.timing.delay_epoch_count;
        let result = is_due.then(|| self.open_results.pop_front()).flatten();
        self.totals = result.map_or(self.totals, |result| result.totals);
        let mut sum = FleetTotals {
            topic: STATUS_PERIOD.into(),
            lanes: [0; LANE_COUNT],
            ..self.totals
        };
        for index in 0..self.sites.len() {
            for (now, event) in self.draw_events(index, setpoint).into_iter().flatten() {
                self.run_timers(index, now);
                let site = &mut self.sites[index];
                match event {
                    Event::Wave => site.handle_wave(now, result, &mut sum, &self.parameters),
                    _ if !site.is_running => {}
                    Event::Poll => self.poll_battery(index, now),
                    Event::Setpoint(power) => {
                        site.target = Some(power);
                        site.controller.handle_setpoint(now);
                    }
                }
                self.write_power(index, now);
            }
            self.run_timers(index, self.now + EPOCH_PERIOD);
        }
        let delivering_sites = (self.sites.iter())
            .filter(|site| site.is_running && site.is_counted && site.controller.is_delivering());
        self.open_results.push_back(EpochResult {
            totals: sum,
            is_switch: delivering_sites.count() as u32 != self.totals.get_site_count(),
        });
        self.now += EPOCH_PERIOD;
    }

    /// Makes the writes and polls that the site's controller requests before `end`.
    fn run_timers(&mut self, index: usize, end: Instant) {
        while self.sites[index].is_running {
            let site = &self.sites[index];
            let poll_at = site.controller.get_next_poll_time();
            let times = site.next_write_at.into_iter().chain(poll_at);
            let Some(time) = times.min().filter(|time| *time < end) else {
                return;
            };
            if poll_at == Some(time) {
                self.poll_battery(index, time);
            }
            self.write_power(index, time);
        }
    }

    fn poll_battery(&mut self, index: usize, now: Instant) {
        let site = &mut self.sites[index];
        let reading = self.bank.advance_model(index, now).get_reading(site.offset);
        site.controller.handle_reading(now, reading);
    }

    fn write_power(&mut self, index: usize, now: Instant) {
        let site = &mut self.sites[index];
        if !site.is_running {
            return;
        }
        if let Some(power) = site
            .controller
            .poll_write(now, site.target.unwrap_or_default())
        {
            self.bank.set_power(index, now, power);
        }
        site.controller.get_device_mut().handle_write_sent(now);
        site.next_write_at = Some(site.controller.get_next_write_time());
    }

    /// Returns the events of the site `index` in the next epoch, in order.
    fn draw_events(
        &mut self,
        index: usize,
        setpoint: Option<Power>,
    ) -> [Option<(Instant, Event)>; 3] {
        let rng = &mut self.rng;
        let deviation =
            0.8_f64.sqrt() * self.sites[index].wave_phase + 0.2_f64.sqrt() * draw_deviation(rng);
        let mut wave_s = 0.15 + deviation * self.timing.switch_deviation_s;
        if rng.random_bool(self.timing.straggler_probability) {
            wave_s += rng.random_range(0.1..0.3);
        }
        let get_time = |delay_s: f64| self.now + Duration::from_secs_f64(delay_s.clamp(0.0, 0.499));
        let poll_time = Instant(self.now.0 / 1_000_000 * 1_000_000) + self.sites[index].poll_phase;
        let mut events = [
            Some((get_time(wave_s), Event::Wave)),
            (self.now..self.now + EPOCH_PERIOD)
                .contains(&poll_time)
                .then_some((poll_time, Event::Poll)),
            setpoint.map(|power| {
                (
                    get_time(rng.random_range(0.04..0.15)),
                    Event::Setpoint(power),
                )
            }),
        ];
        events.sort_by_key(|event| event.map(|(time, _)| time));
        events
    }
}

/// Faults and owner actions.
#[allow(
    dead_code,
    reason = "the example that shares this module injects no faults"
)]
impl Fleet {
    pub fn get_controller_mut(&mut self, index: usize) -> &mut Controller {
        &mut self.sites[index].controller
    }

    pub fn get_battery(&mut self, index: usize) -> &BatteryModel {
        self.bank.advance_model(index, self.now)
    }

    pub fn set_misbehavior(&mut self, index: usize, misbehavior: Misbehavior, is_active: bool) {
        self.bank
            .set_misbehavior(index, self.now, misbehavior, is_active);
    }

    pub fn stop_site(&mut self, index: usize) {
        self.sites[index].is_running = false;
    }

    pub fn restart_site(&mut self, index: usize) {
        let controller = create_controller(self.sites[index].battery);
        let site = &mut self.sites[index];
        (site.controller, site.is_counted, site.is_running) = (controller, false, true);
        site.next_write_at = None;
        site.controller.handle_setpoint(self.now);
    }
}

impl Site {
    /// Adopts `result`, and adds the site's next offer to `sum`.
    fn handle_wave(
        &mut self,
        now: Instant,
        result: Option<EpochResult>,
        sum: &mut FleetTotals,
        parameters: &FleetParameters,
    ) {
        let error_us = (self.wave_phase * START_TIME_DEVIATION_S * 1e6) as i64;
        let wave_start_us = now.0 - now.0 % EPOCH_PERIOD.as_micros() as u64;
        let announced_at = Instant(wave_start_us.saturating_add_signed(error_us));
        if let Some(EpochResult { totals, is_switch }) = result {
            let offer = self
                .open_offers
                .pop_front()
                .filter(|offer| offer.lanes != Offer::EMPTY.lanes);
            self.is_counted = offer.is_some();
            let lead = if is_switch {
                LEASE_TIMING.get_lead()
            } else {
                LEASE_TIMING.get_regular_lead()
            };
            let offer = offer.unwrap_or(Offer::EMPTY);
            let mut lease = Lease::new(announced_at, LEASE_TIMING, totals, offer)
                .with_start(announced_at + lead, is_switch);
            lease.times.renewal_at = announced_at + LEASE_TIMING.get_regular_lead();
            self.controller.handle_status_totals(&totals);
            self.controller.handle_lease(now, lease);
        }
        let request = OfferRequest {
            unit: sum.unit,
            timing: LEASE_TIMING,
            started_at: announced_at,
            continuity_until: now,
            is_permitted: true,
        };
        let mut offer = if self.is_running {
            (self.controller).build_offer(now, request, self.target.unwrap_or_default())
        } else {
            Offer::EMPTY
        };
        (self.controller).write_status_lanes(
            now,
            &mut offer,
            sum.unit,
            STATUS_PERIOD.into(),
            parameters,
        );
        for (total, lane) in sum.lanes.iter_mut().zip(offer.lanes) {
            *total = total.wrapping_add(lane);
        }
        self.open_offers.push_back(offer);
    }
}

fn create_controller(battery: BatteryParameters) -> Controller {
    let mut controller = Controller::new(battery.nameplate);
    if let Ok(profile) = commission_model(&mut BatteryModel::new(battery), None, 1, |_| {}) {
        controller.get_device_mut().set_profile(profile);
    }
    controller
}

/// Returns a nearly normal variable with a standard deviation of 1.
fn draw_deviation(rng: &mut ChaCha8Rng) -> f64 {
    2.0 * ((0..3).map(|_| rng.random::<f64>()).sum::<f64>() - 1.5)
}
