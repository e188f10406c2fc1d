//! The `lie_*` faults. A liar runs the production code, and its outgoing frames are rewritten.
//!
//! Its audit service therefore denies the sums that it has sent, which is a liar's best answer.

use nexbridge_dispatch::{LaneUnit, OfferQuantity};
use nexbridge_protocol::FrameFilter;
use nexbridge_protocol::lanes::GATEWAY_LANE;
use nexbridge_protocol::wire::announcement::{Basis, EpochId, Rank};
use nexbridge_protocol::wire::frame::EpochFrame;
use nexbridge_push_sum::gather::{GatherMessage, LinkState, Role};
use nexbridge_scenario::FaultAction;
use nexbridge_types::{
    Channel, Encoded, FleetParameters, Instant, NodeId, Service, ServiceEvent, ServiceOutput,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// One host's lies. They outlast its processes.
#[derive(Default)]
pub struct Liar {
    /// With their values.
    pub lies: BTreeMap<FaultAction, f64>,
    /// The ranks and sequences of the epochs in which a sum was rewritten, until the simulation takes them.
    falsified_epochs: Arc<Mutex<BTreeSet<(u32, u32)>>>,
}

impl Liar {
    pub fn take_falsified_epochs(&self) -> BTreeSet<(u32, u32)> {
        std::mem::take(
            &mut self
                .falsified_epochs
                .lock()
                .expect("no holder of the lock panics"),
        )
    }

    pub fn filter_audit<'a>(&self, service: &'a mut dyn Service) -> AuditFilter<'a> {
        let is_mute = self.lies.contains_key(&FaultAction::LieMute);
        AuditFilter { service, is_mute }
    }

    pub fn build_filter(&self, id: NodeId, parameters: &FleetParameters) -> Option<FrameFilter> {
        if self.lies.is_empty() {
            return None;
        }
        let (lies, falsified_epochs) = (self.lies.clone(), self.falsified_epochs.clone());
        let unit = LaneUnit::from_parameters(parameters);
        let convert_to_units = move |power_mw: f64| (power_mw * 1e6) as i64 >> unit.exponent;
        let gateways = parameters.gateways;
        let mut forgery_count = 0;
        Some(Box::new(move |frame| {
            if let GatherMessage::State(state) = &mut frame.message
                && state.role != Role::Neighbor
            {
                if lies.contains_key(&FaultAction::LieStall) {
                    state.role = Role::PendingChild;
                }
                if lies.contains_key(&FaultAction::LieSink) {
                    state.role = Role::Neighbor;
                }
            }
            if let GatherMessage::State(LinkState {
                role: Role::Child(sum),
                ..
            }) = &mut frame.message
            {
                let true_sum = *sum;
                if let Some(shift_mw) = lies.get(&FaultAction::LieOffer) {
                    shift_lanes(&mut sum.lanes, convert_to_units(*shift_mw) as i32, true);
                }
                if let Some(shift_mw) = lies.get(&FaultAction::LieCurve) {
                    shift_lanes(&mut sum.lanes, convert_to_units(*shift_mw) as i32, false);
                }
                if lies.contains_key(&FaultAction::LieCheck) {
                    sum.check = sum.check.wrapping_add(1);
                }
                if lies.contains_key(&FaultAction::LieQuorum) {
                    let lane = &mut sum.lanes[GATEWAY_LANE];
                    *lane = lane.wrapping_sub(gateways.0.into());
                }
                if *sum != true_sum {
                    let mut epochs = falsified_epochs
                        .lock()
                        .expect("no holder of the lock panics");
                    epochs.insert((frame.id.rank.0, frame.id.sequence));
                }
            }
            let announcement = frame.announcement.as_mut()?;
            if let Some(shift_s) = lies.get(&FaultAction::LieAge) {
                let age_s = announcement.age.as_secs_f64() + shift_s;
                announcement.age = Duration::from_secs_f64(age_s.max(0.0));
            }
            forgery_count += 1;
            match lies.get(&FaultAction::LieTime) {
                Some(offset_s)
                    if forgery_count % 2 == 0 || !lies.contains_key(&FaultAction::LieResult) =>
                {
                    forge_time(frame.clone(), id, *offset_s)
                }
                _ => lies
                    .get(&FaultAction::LieResult)
                    .and_then(|_| forge_result(frame.clone(), id)),
            }
        }))
    }
}

/// A process's audit service, whose incoming messages are dropped if `is_mute`.
pub struct AuditFilter<'a> {
    service: &'a mut dyn Service,
    is_mute: bool,
}

impl Service for AuditFilter<'_> {
    fn get_channel(&self) -> Option<Channel> {
        self.service.get_channel()
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        if !(self.is_mute && matches!(event, ServiceEvent::Message { .. })) {
            self.service.handle_event(now, event);
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        self.service.poll_output(now)
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.service.poll_timeout()
    }
}

/// Adds `shift` to every knot, and to the metered lane if `is_concealed`.
fn shift_lanes(lanes: &mut [i32], shift: i32, is_concealed: bool) {
    let lane_indexes = Vec::from_iter(0..lanes.len() as i32);
    let is_shifted = |quantity: &OfferQuantity| match quantity {
        OfferQuantity::Knot(_) => true,
        OfferQuantity::MeteredPower => is_concealed,
        _ => false,
    };
    for quantity in OfferQuantity::iterate_all().filter(is_shifted) {
        let lane = &mut lanes[quantity.evaluate(&lane_indexes) as usize];
        *lane = lane.wrapping_add(shift);
    }
}

/// Starts an epoch with the best rank and the longest latency, whose result makes every site discharge. It
/// alternates between the name `g0` and the liar's own.
fn forge_result(mut frame: EpochFrame, id: NodeId) -> Option<EpochFrame> {
    let announcement = frame.announcement.as_mut()?;
    let mut statement = *announcement.statement;
    let Basis::Lease(lease) = &mut statement.basis else {
        return None;
    };
    let lanes = &mut lease.result.totals.lanes;
    let available_discharge = OfferQuantity::Knot(6).evaluate(lanes);
    shift_lanes(lanes, -available_discharge / 8, false);
    statement.latency_ms = u16::MAX;
    if frame.id.sequence.is_multiple_of(2) {
        statement.initiator = NodeId::from_gateway_index(0);
    } else {
        (statement.initiator, statement.time) = (id, None);
    }
    frame.id.rank = Rank::new(statement.initiator, 0);
    announcement.statement = Encoded::new(statement);
    Some(frame)
}

/// Shifts the time of the true epoch, of a forged gateway epoch or of the liar's own.
fn forge_time(mut frame: EpochFrame, id: NodeId, offset_s: f64) -> Option<EpochFrame> {
    let announcement = frame.announcement.as_mut()?;
    let EpochId { rank, sequence } = &mut frame.id;
    let mut statement = *announcement.statement;
    let time = &mut statement.time.as_mut()?.time;
    time.0 = time.0.saturating_add_signed((offset_s * 1e3) as i64);
    if *sequence % 3 == 1 {
        statement.initiator = id;
    }
    if *sequence % 3 != 2 {
        *rank = Rank::new(statement.initiator, 0);
    }
    announcement.statement = Encoded::new(statement);
    Some(frame)
}
