//! Fault presets.

use super::{GenerateError, GeneratorOptions};
use crate::fault::MAX_TOTAL_NODE_COUNT;
use crate::{Fault, FaultAction};
use nexbridge_types::NodeId;
use rand::Rng;
use rand::seq::IndexedRandom;

/// With the default period and spacing, a preset starts and ends 2 to 3 s after a setpoint, so that
/// its recovery is measured on its own.
const FIRST_FAULT_S: f64 = 12.0;
const CRASH_DURATION_S: f64 = 5.0;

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
}

/// Rounds to 10 ms, so that the written file holds the same value and no time has the 3 decimals
/// that resemble a thousands separator.
fn round_time(time_s: f64) -> f64 {
    (time_s * 1e2).round() / 1e2
}

pub(super) fn generate_faults(
    options: &GeneratorOptions,
    ids: &[NodeId],
    rng: &mut impl Rng,
) -> Result<Vec<Fault>, GenerateError> {
    let list_times = |period_s: f64| {
        let times = (0..).map(move |index| FIRST_FAULT_S + f64::from(index) * period_s);
        times.take_while(|time_s| *time_s < options.settings.duration_s)
    };
    let mut generator = FaultGenerator {
        ids,
        gateway_count: options.settings.gateway_count,
        rng,
        faults: Vec::new(),
        node_count: 0,
    };
    for (time_s, preset) in
        list_times(options.fault_period_s).zip(options.fault_presets.iter().cycle())
    {
        // The random phase samples every position within an epoch.
        let time_s = time_s + generator.rng.random::<f64>();
        generator.add_preset(*preset, time_s, options.fault_period_s * 2.0 / 3.0);
        if generator.node_count > MAX_TOTAL_NODE_COUNT {
            let message = format!(
                "the faults exceed the limit of {MAX_TOTAL_NODE_COUNT} listed nodes; increase the fault period"
            );
            return Err(GenerateError::InvalidOption(message));
        }
    }
    for time_s in options.crash_period_s.into_iter().flat_map(list_times) {
        let time_s = time_s + generator.rng.random::<f64>() * options.crash_period_s.unwrap_or(0.0);
        generator.add_fault(FaultAction::Kill, 0.0, time_s, CRASH_DURATION_S);
    }
    let mut faults = generator.faults;
    faults.retain(|fault| fault.time_s < options.settings.duration_s);
    faults.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    Ok(faults)
}

struct FaultGenerator<'a, R> {
    ids: &'a [NodeId],
    gateway_count: u8,
    rng: &'a mut R,
    faults: Vec<Fault>,
    node_count: usize,
}

impl<R: Rng> FaultGenerator<'_, R> {
    /// Adds a fault on `site_fraction` of the sites, and on at least one.
    fn add_fault(
        &mut self,
        action: FaultAction,
        site_fraction: f64,
        time_s: f64,
        duration_s: f64,
    ) -> &mut Fault {
        let site_count = ((site_fraction * self.ids.len() as f64).round() as usize).max(1);
        let mut nodes: Vec<_> = self
            .ids
            .choose_multiple(self.rng, site_count)
            .copied()
            .collect();
        nodes.sort_unstable();
        self.node_count += nodes.len();
        self.faults.push_mut(Fault {
            time_s: round_time(time_s),
            action,
            nodes,
            duration_s: Some(round_time(duration_s)),
            value: None,
        })
    }

    fn add_preset(&mut self, preset: FaultPreset, time_s: f64, duration_s: f64) {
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
