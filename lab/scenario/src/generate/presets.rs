//! Fault presets.

use crate::fault::MAX_TOTAL_NODE_COUNT;
use crate::{Fault, FaultAction};
use nexbridge_types::NodeId;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::ops::Range;

const WAVE_BATCH_COUNT: usize = 10;
const WAVE_SITE_FRACTION: f64 = 0.3;
const WAVE_DOWNTIME_S: Range<f64> = 1.0..4.0;
/// The links among this share of the sites are its square, 9%, of all links.
const LINK_SITE_FRACTION: f64 = 0.3;
const FLAPPING_TIME_S: Range<f64> = 0.1..2.0;
/// 100 of 4,000 sites.
const HOST_SITE_FRACTION: f64 = 0.025;
const STALL_TIME_S: Range<f64> = 0.02..0.5;
const STALL_GAP_S: Range<f64> = 0.5..3.0;
const SLOW_HOST_DURATION_S: f64 = 5.0;
const SLOW_HOST_STALL_TIME_S: Range<f64> = 0.03..0.12;
const SLOW_HOST_GAP_S: Range<f64> = 0.02..0.04;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum FaultPreset {
    /// Kills 10% of the sites.
    Kill,
    /// Pauses 10% of the sites.
    Pause,
    /// Cuts off half of the sites and a minority of the gateways.
    Partition,
    /// Cuts off two thirds of the sites and a minority of the gateways.
    TwoThirds,
    /// Kills one gateway.
    GatewayKill,
    /// Wipes the disks of 2% of the sites.
    Wipe,
    /// Rolls back the disks of 2% of the sites.
    Rollback,
    /// 20% loss on the links of 10% of the sites.
    Loss,
    /// Offsets the wall clocks of 10% of the sites and of one gateway by up to 10 minutes.
    ClockSkew,
    /// Each battery fault on 1% of the sites.
    Battery,
    /// Two of the presets above, drawn at random, which overlap.
    Mixed,
    /// Kills 10% of the sites, whose batteries stop at once.
    KillWithBattery,
    /// Restarts 30% of the sites in 10 successive batches, each of which is down for 1 to 4 s.
    RestartWave,
    /// 9% of the links go down and up together, for 0.1 to 2 s each time.
    Flapping,
    /// 9% of the links lose one direction.
    OneWay,
    /// A host with 2.5% of the sites freezes for 20 to 500 ms, every 0.5 to 3 s.
    Stall,
    /// For at most 5 s, such a host runs only for 20 to 40 ms between freezes of 30 to 120 ms.
    SlowHost,
}

/// Rounds to 10 ms, so that the written file holds the same value and no time has the 3 decimals
/// that resemble a thousands separator.
fn round_time(time_s: f64) -> f64 {
    (time_s * 1e2).round() / 1e2
}

pub(super) struct FaultGenerator<'a, R> {
    pub ids: &'a [NodeId],
    pub gateway_count: u8,
    pub rng: &'a mut R,
    pub faults: Vec<Fault>,
    pub node_count: usize,
}

impl<R: Rng> FaultGenerator<'_, R> {
    /// Returns `site_fraction` of the sites, and at least one.
    fn choose_sites(&mut self, site_fraction: f64) -> Vec<NodeId> {
        let site_count = ((site_fraction * self.ids.len() as f64).round() as usize).max(1);
        let sites = self.ids.choose_multiple(self.rng, site_count);
        sites.copied().collect()
    }

    pub fn add_fault(
        &mut self,
        action: FaultAction,
        site_fraction: f64,
        time_s: f64,
        duration_s: f64,
    ) -> &mut Fault {
        let nodes = self.choose_sites(site_fraction);
        self.add_fault_on_nodes(action, nodes, time_s, duration_s)
    }

    fn add_fault_on_nodes(
        &mut self,
        action: FaultAction,
        mut nodes: Vec<NodeId>,
        time_s: f64,
        duration_s: f64,
    ) -> &mut Fault {
        nodes.sort_unstable();
        self.node_count += nodes.len();
        self.faults.push_mut(Fault {
            time_s: round_time(time_s),
            action,
            nodes,
            duration_s: Some(round_time(duration_s)),
            value: action.get_default_value(),
        })
    }

    /// Repeats a fault on the same sites during `period`, with random durations and gaps.
    fn add_repeated_fault(
        &mut self,
        action: FaultAction,
        site_fraction: f64,
        period: Range<f64>,
        durations_s: Range<f64>,
        gaps_s: Range<f64>,
    ) {
        let nodes = self.choose_sites(site_fraction);
        let mut time_s = period.start;
        while time_s < period.end && self.node_count <= MAX_TOTAL_NODE_COUNT {
            let duration_s = self.rng.random_range(durations_s.clone());
            self.add_fault_on_nodes(action, nodes.clone(), time_s, duration_s);
            time_s += duration_s + self.rng.random_range(gaps_s.clone());
        }
    }

    fn add_restart_wave(&mut self, time_s: f64, duration_s: f64) {
        let mut nodes = self.choose_sites(WAVE_SITE_FRACTION);
        nodes.shuffle(self.rng);
        let batches = nodes.chunks(nodes.len().div_ceil(WAVE_BATCH_COUNT));
        let spacing_s = duration_s / batches.len() as f64;
        for (index, batch) in batches.enumerate() {
            let start_s = time_s + (index as f64 + self.rng.random::<f64>()) * spacing_s;
            let downtime_s = self.rng.random_range(WAVE_DOWNTIME_S);
            self.add_fault_on_nodes(FaultAction::Kill, batch.to_vec(), start_s, downtime_s);
        }
    }

    pub fn add_preset(&mut self, preset: FaultPreset, time_s: f64, duration_s: f64) {
        use FaultAction::*;
        let gateway = NodeId::from_gateway_index(self.rng.random_range(0..self.gateway_count));
        let minority = (self.gateway_count > 2).then_some(gateway);
        let skew_s = f64::from(self.rng.random_range(-600..=600));
        match preset {
            FaultPreset::Kill => _ = self.add_fault(Kill, 0.1, time_s, duration_s),
            FaultPreset::Pause => _ = self.add_fault(Pause, 0.1, time_s, duration_s),
            FaultPreset::Partition => self
                .add_fault(Partition, 0.5, time_s, duration_s)
                .nodes
                .extend(minority),
            FaultPreset::TwoThirds => self
                .add_fault(Partition, 2.0 / 3.0, time_s, duration_s)
                .nodes
                .extend(minority),
            FaultPreset::GatewayKill => {
                self.add_fault(Kill, 0.0, time_s, duration_s).nodes = vec![gateway]
            }
            FaultPreset::Wipe => _ = self.add_fault(Wipe, 0.02, time_s, duration_s),
            FaultPreset::Rollback => _ = self.add_fault(Rollback, 0.02, time_s, duration_s),
            FaultPreset::Loss => self.add_fault(Loss, 0.1, time_s, duration_s).value = Some(20.0),
            FaultPreset::ClockSkew => {
                let fault = self.add_fault(ClockSkew, 0.1, time_s, duration_s);
                fault.nodes.push(gateway);
                fault.value = Some(skew_s);
            }
            FaultPreset::Battery => {
                for action in [
                    BatteryTrip,
                    BatteryIgnore,
                    BatterySilent,
                    ChargeZero,
                    MeterZero,
                    MeterReset,
                    MeterRollover,
                ] {
                    self.add_fault(action, 0.01, time_s, duration_s);
                }
                self.add_fault(BatteryDerate, 0.01, time_s, duration_s)
                    .value = Some(5.0);
                self.add_fault(ChargeSteps, 0.01, time_s, duration_s).value = Some(1.0);
            }
            FaultPreset::KillWithBattery => {
                _ = self.add_fault(KillWithBattery, 0.1, time_s, duration_s)
            }
            FaultPreset::RestartWave => self.add_restart_wave(time_s, duration_s),
            FaultPreset::Flapping => self.add_repeated_fault(
                LinkLoss,
                LINK_SITE_FRACTION,
                time_s..time_s + duration_s,
                FLAPPING_TIME_S,
                FLAPPING_TIME_S,
            ),
            FaultPreset::OneWay => {
                _ = self.add_fault(LinkLossOneWay, LINK_SITE_FRACTION, time_s, duration_s)
            }
            FaultPreset::Stall => self.add_repeated_fault(
                Pause,
                HOST_SITE_FRACTION,
                time_s..time_s + duration_s,
                STALL_TIME_S,
                STALL_GAP_S,
            ),
            FaultPreset::SlowHost => self.add_repeated_fault(
                Pause,
                HOST_SITE_FRACTION,
                time_s..time_s + duration_s.min(SLOW_HOST_DURATION_S),
                SLOW_HOST_STALL_TIME_S,
                SLOW_HOST_GAP_S,
            ),
            FaultPreset::Mixed => {
                use FaultPreset::*;
                let presets = [
                    Kill,
                    Pause,
                    Partition,
                    GatewayKill,
                    Wipe,
                    Rollback,
                    Loss,
                    ClockSkew,
                ];
                for (index, preset) in presets.choose_multiple(self.rng, 2).enumerate() {
                    self.add_preset(
                        *preset,
                        time_s + index as f64 * duration_s / 3.0,
                        duration_s,
                    );
                }
            }
        }
    }
}
