//! Keeps what the node reports, for the owner's `site status`.

use crate::battery_report::BatteryReport;
use nexbridge_types::{Channel, Instant, Power, RoundReport, Service, ServiceEvent, ServiceOutput};
use std::sync::{Arc, Mutex};

#[derive(Clone, Default)]
pub struct Observations {
    pub round: Option<RoundReport>,
    /// Metered power, and whether the inverter is operating. `None` while the battery does not answer.
    pub battery: Option<(Power, bool)>,
    /// `None` before the first reading.
    pub battery_report: Option<BatteryReport>,
    /// Settlement's warning, which each battery report includes.
    meter_fault: Option<&'static str>,
}

#[derive(Clone, Default)]
pub struct OwnerService(Arc<Mutex<Observations>>);

impl OwnerService {
    pub fn get_observations(&self) -> Observations {
        self.0.lock().expect("a panic aborts the process").clone()
    }

    pub fn set_meter_fault(&self, fault: Option<&'static str>) {
        self.0
            .lock()
            .expect("a panic aborts the process")
            .meter_fault = fault;
    }

    pub fn update_battery_report(&self, mut report: BatteryReport) {
        let mut observations = self.0.lock().expect("a panic aborts the process");
        (report.warnings).extend(observations.meter_fault.map(String::from));
        report.log_changes(observations.battery_report.as_ref());
        observations.battery_report = Some(report);
    }
}

impl Service for OwnerService {
    fn get_channel(&self) -> Option<Channel> {
        None
    }

    fn handle_event(&mut self, _now: Instant, event: &ServiceEvent) {
        let mut observations = self.0.lock().expect("a panic aborts the process");
        match event {
            ServiceEvent::Round(report) => observations.round = Some(*report),
            ServiceEvent::RoundExpired => observations.round = None,
            ServiceEvent::Battery(reading) => {
                observations.battery = reading.map(|reading| (reading.power, reading.is_operating))
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        None
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
