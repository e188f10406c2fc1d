//! Sites with real SQLite ledgers on virtual time, which stands still while any disk is busy.

use nexbridge_fleet::{
    FleetDirectory, FleetSettings, FleetSpecification, NodeLaunch, NodeSettings, Role,
    create_fleet_directory, read_node_manifest, read_secret_key,
};
use nexbridge_ledger::LedgerService;
use nexbridge_types::{
    BatteryReading, Energy, FleetTime, Instant, Nameplate, NodeId, OffsetCharge, Power,
    RoundReport, Service, ServiceEvent, ServiceOutput,
};
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

pub const SITE_COUNT: u32 = 3;
/// 2025-01-31T23:59:40Z, so that intervals 0 and 1 are in January.
const ORIGIN_MS: u64 = 1_738_367_980_000;
/// Site `i` discharges `i + 1` times this per second. The capacities are equal.
pub const ENERGY_PER_SECOND_WH: i64 = 100;
const CAPACITY_WH: i64 = 2_000_000;
const DISK_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Sites {
    pub directory: FleetDirectory,
    pub root: tempfile::TempDir,
    /// Each with the channel on which its thread wakes it.
    services: Vec<Option<(LedgerService, Receiver<()>)>>,
    now_ms: u64,
}

impl Sites {
    pub fn start() -> Self {
        let nameplate = Nameplate {
            capacity: Energy(CAPACITY_WH),
            max_charge: Power(2_000_000),
            max_discharge: Power(2_000_000),
        };
        let specification = FleetSpecification {
            sites: (0..SITE_COUNT).map(|id| (NodeId(id), nameplate)).collect(),
            links: [(0, 1), (0, 2), (1, 2)]
                .map(|(a, b)| (NodeId(a), NodeId(b)))
                .into(),
            gateway_count: 1,
            settings: FleetSettings {
                settlement_interval_s: 10,
                ..FleetSettings::new(FleetTime(ORIGIN_MS))
            },
            key_seed: Some(1),
        };
        let root = tempfile::tempdir().unwrap();
        // No socket is ever opened; the fleet's files merely need addresses.
        let fleet = create_fleet_directory(&root.path().join("fleet"), &specification, |id| {
            let listen = (
                [127, 0, 0, 1],
                1 + id.0 as u16 + 9 * u16::from(id.is_gateway()),
            )
                .into();
            let role = Role::Gateway { http: listen };
            NodeSettings {
                address: Some(listen),
                launch: Some(NodeLaunch { listen, role }),
            }
        });
        let mut sites = Self {
            directory: fleet.unwrap().directory,
            root,
            services: (0..SITE_COUNT).map(|_| None).collect(),
            now_ms: 0,
        };
        (0..SITE_COUNT).for_each(|id| sites.start_site(id));
        sites
    }

    pub fn get_data_path(&self, id: u32) -> PathBuf {
        self.directory.get_data_path(NodeId(id))
    }

    pub fn start_site(&mut self, id: u32) {
        let secret = read_secret_key(&self.directory.get_key_path(NodeId(id))).unwrap();
        let manifest = read_node_manifest(&self.directory.get_node_manifest_path(NodeId(id)));
        let (sender, wakes) = channel();
        let wake = Box::new(move || _ = sender.send(()));
        let service = LedgerService::start(
            &secret,
            &manifest.unwrap().value,
            &self.get_data_path(id),
            wake,
        );
        self.services[id as usize] = Some((service.unwrap(), wakes));
        for other in (0..SITE_COUNT).filter(|other| *other != id) {
            for (site, peer) in [(id, NodeId(other)), (other, NodeId(id))] {
                self.handle_event(
                    site,
                    &ServiceEvent::LinkUp {
                        peer,
                        is_new_session: true,
                    },
                );
            }
        }
    }

    /// Returns once the site's thread has closed its files.
    pub fn stop_site(&mut self, id: u32) {
        let (service, wakes) = self.services[id as usize].take().unwrap();
        drop(service);
        wakes.iter().count();
    }

    pub fn run_until(&mut self, time_s: u64) {
        while self.now_ms < time_s * 1000 {
            for id in 0..SITE_COUNT {
                if self.now_ms.is_multiple_of(1000) {
                    self.send_measurements(id);
                }
            }
            while (0..SITE_COUNT).map(|id| self.poll_site(id)).sum::<usize>() > 0 {}
            self.now_ms += 250;
        }
    }

    fn send_measurements(&mut self, id: u32) {
        let round = RoundReport {
            fleet_time: Some(FleetTime(ORIGIN_MS + self.now_ms)),
            holds_command: true,
            is_in_service: true,
            metered_power: Power(6 * ENERGY_PER_SECOND_WH * 3600),
            in_service_capacity: Energy(3 * CAPACITY_WH),
            ..RoundReport::default()
        };
        let energy_wh = i64::from(id + 1) * ENERGY_PER_SECOND_WH * (self.now_ms / 1000) as i64;
        let reading = BatteryReading {
            charge: OffsetCharge::from_percent(50.0),
            power: Power::ZERO,
            power_step: Power(1),
            discharged_energy: Energy(500_000 + energy_wh),
            charged_energy: Energy(500_000),
            ..BatteryReading::default()
        };
        self.handle_event(id, &ServiceEvent::Round(round));
        self.handle_event(id, &ServiceEvent::Battery(Some(reading)));
    }

    fn handle_event(&mut self, id: u32, event: &ServiceEvent) {
        if let Some((service, _)) = &mut self.services[id as usize] {
            service.handle_event(Instant(self.now_ms * 1000), event);
        }
    }

    /// Waits for the site's disk, delivers its messages and returns their number.
    fn poll_site(&mut self, id: u32) -> usize {
        let now = Instant(self.now_ms * 1000);
        let mut outputs = Vec::new();
        while let Some((service, wakes)) = &mut self.services[id as usize] {
            outputs.extend(std::iter::from_fn(|| service.poll_output(now)));
            if !service.is_store_busy() {
                break;
            }
            wakes
                .recv_timeout(DISK_TIMEOUT)
                .expect("the store must respond");
        }
        let output_count = outputs.len();
        for output in outputs {
            if let ServiceOutput::Send { peer, payload }
            | ServiceOutput::Piggyback { peer, payload } = output
            {
                self.handle_event(
                    peer.0,
                    &ServiceEvent::Message {
                        peer: NodeId(id),
                        payload,
                    },
                );
            }
        }
        output_count
    }
}
