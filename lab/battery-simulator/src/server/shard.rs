//! The devices behind one listener port and their share of the traces. Free of I/O.

use super::TransportFaults;
use super::device::Device;
use crate::model::SavedState;
use crate::{BatteryBank, BatteryModel, BatteryParameters, Misbehavior, PowerSample};
use nexbridge_battery::modbus::{Exception, Frame};
use nexbridge_scenario::traces::BatteryRow;
use nexbridge_scenario::{Inverter, Site};
use nexbridge_types::{Instant, NodeId};
use std::mem;
use std::time::Duration;

/// When the traces are sampled.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TraceSchedule {
    pub origin: Instant,
    /// Time of the first power sample, which is after `origin` in a process that started late.
    pub start: Instant,
    pub end: Instant,
    /// Battery rows are taken at every multiple of each interval, and at `end`.
    pub row_intervals: [Duration; 2],
}

impl TraceSchedule {
    fn get_next_row_time(&self, previous: Instant) -> Option<Instant> {
        let [first, second] = self.row_intervals.map(|interval| {
            let interval_us = interval.as_micros() as u64;
            Instant(previous.0 + interval_us - (previous.0 - self.origin.0) % interval_us)
        });
        (previous < self.end).then(|| first.min(second).min(self.end))
    }

    pub fn get_time_s(&self, time: Instant) -> f64 {
        (time - self.origin).as_micros() as f64 / 1e6
    }
}

pub(crate) struct Shard {
    site_ids: Vec<NodeId>,
    devices: Vec<Device>,
    bank: BatteryBank,
    /// The schedule and the time of the next battery rows, until the last ones are taken.
    next_rows: Option<(TraceSchedule, Instant)>,
    rows: Vec<BatteryRow>,
}

impl Shard {
    /// The unit id of a site is its index in `sites` plus 1.
    pub fn new(sites: &[Site], inverters: &[Inverter]) -> Self {
        let models: Vec<_> = (sites
            .iter()
            .zip(inverters.iter().chain(std::iter::repeat(&Inverter::IDEAL))))
        .map(|(site, inverter)| BatteryModel::new(BatteryParameters::from_site(site, *inverter)))
        .collect();
        let site_ids: Vec<_> = sites.iter().map(|site| site.id).collect();
        let devices = (site_ids.iter().zip(&models).zip(1..=u8::MAX))
            .map(|((&site_id, model), unit_id)| Device::new(site_id, unit_id, model))
            .collect();
        Self {
            site_ids,
            devices,
            bank: BatteryBank::new(models),
            next_rows: None,
            rows: Vec::new(),
        }
    }

    pub fn start_trace(&mut self, schedule: TraceSchedule) {
        self.bank.start_sampling(schedule.start);
        let row_time = if schedule.start == schedule.origin {
            Some(schedule.origin)
        } else {
            schedule.get_next_row_time(schedule.start)
        };
        self.next_rows = row_time.map(|time| (schedule, time));
    }

    /// Takes the battery rows that are due. It must precede anything that advances a model to
    /// `now`, so that each row holds the state at its exact time.
    pub fn take_due_rows(&mut self, now: Instant) {
        while let Some((schedule, time)) = self.next_rows.filter(|&(_, time)| time <= now) {
            let models = self.site_ids.iter().zip(self.bank.advance_all(time));
            let time_s = schedule.get_time_s(time);
            self.rows
                .extend(models.map(|(&site_id, model)| model.to_trace_row(site_id, time_s)));
            self.next_rows = schedule
                .get_next_row_time(time)
                .map(|next_time| (schedule, next_time));
        }
    }

    /// Moves the end of the trace to `end`, which must be later than every earlier call's `now`.
    pub fn end_trace(&mut self, end: Instant) {
        if let Some((schedule, time)) = &mut self.next_rows {
            schedule.end = schedule.end.min(end);
            *time = schedule.end.min(*time);
        }
    }

    /// Removes the samples and rows up to `time`.
    pub fn drain_trace(
        &mut self,
        time: Instant,
        time_s: f64,
    ) -> (Vec<PowerSample>, Vec<BatteryRow>) {
        let later_rows = self
            .rows
            .split_off(self.rows.partition_point(|row| row.time_s <= time_s));
        (
            self.bank.drain_power_samples(time),
            mem::replace(&mut self.rows, later_rows),
        )
    }

    pub fn set_misbehavior(
        &mut self,
        index: usize,
        now: Instant,
        misbehavior: Misbehavior,
        is_active: bool,
    ) {
        self.bank
            .set_misbehavior(index, now, misbehavior, is_active);
    }

    pub fn set_transport_faults(&mut self, index: usize, faults: TransportFaults) {
        self.devices[index].faults = faults;
    }

    pub fn get_transport_faults(&self, unit_id: u8) -> TransportFaults {
        let device = self.devices.get(usize::from(unit_id).wrapping_sub(1));
        device.map(|device| device.faults).unwrap_or_default()
    }

    pub fn save_states(&mut self, now: Instant) -> impl Iterator<Item = (NodeId, SavedState)> {
        self.site_ids.iter().copied().zip(
            self.bank
                .advance_all(now)
                .iter()
                .map(BatteryModel::save_state),
        )
    }

    pub fn restore_states(&mut self, now: Instant, get_state: impl Fn(NodeId) -> SavedState) {
        for (index, &site_id) in self.site_ids.iter().enumerate() {
            self.bank
                .update_model(index, now, |model| model.restore_state(get_state(site_id)));
        }
    }

    pub fn advance_models(&mut self, now: Instant) -> &[BatteryModel] {
        self.bank.advance_all(now)
    }

    /// Appends the response to `output`, unless the addressed device has stopped answering.
    pub fn handle_frame(&mut self, now: Instant, frame: Frame, output: &mut Vec<u8>) {
        let index = usize::from(frame.header.unit_id).wrapping_sub(1);
        let Some(device) = self.devices.get_mut(index) else {
            return frame.encode_response(&Err(Exception::UNKNOWN_UNIT), output);
        };
        let battery = self.bank.advance_model(index, now);
        let Some(measurement) = battery.get_measurement() else {
            return;
        };
        let (response, command) = match frame.decode_request() {
            Ok(request) => device.handle_request(&request, battery, measurement),
            Err(exception) => (Err(exception), None),
        };
        if let Some(command) = command {
            thread_local! { static LOG: std::cell::RefCell<std::io::BufWriter<std::fs::File>> = std::cell::RefCell::new(std::io::BufWriter::new(std::fs::File::create(format!("{}/{:?}", std::env::var("WRITE_LOG").unwrap(), std::thread::current().id())).unwrap())); }
            LOG.with_borrow_mut(|log| { use std::io::Write; writeln!(log, "{} {} {:?}", self.site_ids[index].0, now.0, command).unwrap() });
            self.bank
                .update_model(index, now, |model| model.apply_command(now, command));
        }
        frame.encode_response(&response, output);
    }
}
