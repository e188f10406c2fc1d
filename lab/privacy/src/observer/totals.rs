//! What a member learns from the fleet totals and its own battery.

use super::dispatch::STORED_ENERGY_LANE;
use super::{PRIOR_PERCENT, Target};
use nexbridge_protocol::wire::frame::EpochFrame;
use nexbridge_types::Power;

/// Totals that are further apart than this are not differenced.
const MAX_RESULT_GAP_S: f64 = 5.0;
/// A site that is further than this from the mean has been balancing since the start.
const BALANCING_DISTANCE_PERCENT: f64 = 1.5;
/// The distance from the mean at which a site stops balancing.
const RESTING_DISTANCE_PERCENT: f64 = 0.25;

#[derive(Clone, Copy)]
struct Totals {
    /// The rank of the initiator and the sequence.
    id: (u32, u32),
    time_s: f64,
    capacity_wh: f64,
    stored_wh: f64,
}

impl Totals {
    fn get_mean_percent(&self) -> f64 {
        100.0 * self.stored_wh / self.capacity_wh
    }
}

/// A site's offset level minus the mean, when it left or joined.
#[derive(Clone, Copy, Default)]
struct Distance {
    time_s: f64,
    percent: f64,
}

pub struct TotalsObserver {
    own_index: usize,
    targets: Vec<Target>,
    /// The last totals before the first setpoint.
    initial: Option<Totals>,
    newest: Option<Totals>,
    /// Per site, the first and the newest distance.
    distances: Vec<Option<[Distance; 2]>>,
}

impl TotalsObserver {
    pub fn new(own_index: usize, targets: &[Target]) -> Self {
        Self {
            own_index,
            targets: targets.to_vec(),
            initial: None,
            newest: None,
            distances: vec![None; targets.len()],
        }
    }

    /// Returns the index and the offset level of a site, if the totals in `frame` differ from the
    /// previous ones by exactly its capacity.
    pub fn handle_frame(&mut self, time_s: f64, frame: &EpochFrame) -> Option<(usize, f64)> {
        let result = frame.announcement.as_ref()?.statement.get_lease()?.result;
        let totals = Totals {
            id: (frame.id.rank.0, result.sequence),
            time_s,
            capacity_wh: (result.totals.build_report(Power::ZERO).in_service_capacity).0 as f64,
            stored_wh: result.totals.lanes[STORED_ENERGY_LANE].into(),
        };
        let is_stale = |newest: Totals| newest.id.0 == totals.id.0 && newest.id.1 >= totals.id.1;
        if totals.capacity_wh == 0.0 || self.newest.is_some_and(is_stale) {
            return None;
        }
        if time_s < 0.0 {
            self.initial = Some(totals);
        }
        let previous = (self.newest.replace(totals))
            .filter(|previous| time_s - previous.time_s < MAX_RESULT_GAP_S)?;
        let change_wh = totals.capacity_wh - previous.capacity_wh;
        let mut matches = (0..self.targets.len())
            .filter(|index| self.targets[*index].nameplate.capacity.0 as f64 == change_wh.abs());
        let index = matches.next().filter(|index| *index != self.own_index)?;
        if matches.next().is_some() {
            return None;
        }
        let level_percent = 100.0 * (totals.stored_wh - previous.stored_wh) / change_wh;
        let larger = if change_wh > 0.0 { totals } else { previous };
        let distance = Distance {
            time_s: time_s.max(0.0),
            percent: level_percent - larger.get_mean_percent(),
        };
        self.distances[index].get_or_insert([distance; 2])[1] = distance;
        Some((index, level_percent))
    }

    pub fn get_mean_percent(&self) -> f64 {
        self.newest
            .map_or(PRIOR_PERCENT, |totals| totals.get_mean_percent())
    }

    /// `own_percent` holds this member's true level at the start and at `time_s`.
    pub fn build_features(&self, index: usize, time_s: f64, own_percent: [f64; 2]) -> Vec<f64> {
        let get_capacity_wh = |index: usize| self.targets[index].nameplate.capacity.0 as f64;
        let others = || (0..self.targets.len()).filter(|other| *other != self.own_index);
        let other_capacity_wh: f64 = others().map(get_capacity_wh).sum();
        let squared_capacity: f64 = others().map(|other| get_capacity_wh(other).powi(2)).sum();
        let initial_mean = self
            .initial
            .map_or(PRIOR_PERCENT, |totals| totals.get_mean_percent());
        let mean = self.get_mean_percent();

        // The conditional mean of one site's initial level, given the sum over all other members.
        let own_capacity_wh = get_capacity_wh(self.own_index);
        let excess = (initial_mean - PRIOR_PERCENT) * (other_capacity_wh + own_capacity_wh)
            - (own_percent[0] - PRIOR_PERCENT) * own_capacity_wh;
        let initial_excess = excess * get_capacity_wh(index) / squared_capacity;

        let target = &self.targets[index];
        let speed = target.convert_to_points(target.nameplate.max_discharge.0 as f64) / 3600.0;
        let [first, newest] = self.distances[index].unwrap_or_default();
        let is_balancing = first.percent.abs() > BALANCING_DISTANCE_PERCENT;
        let past_travel = f64::from(is_balancing) * (speed * first.time_s).copysign(first.percent);
        let remaining_distance = (newest.percent.abs() - speed * (time_s - newest.time_s))
            .max(newest.percent.abs().min(RESTING_DISTANCE_PERCENT))
            .copysign(newest.percent);
        let is_unknown = f64::from(self.distances[index].is_none());
        let unknown_share = is_unknown * (1.0 - speed * time_s / 30.0).max(0.0);
        vec![
            mean,
            own_percent[1],
            initial_mean,
            f64::from(is_balancing) * (initial_mean - PRIOR_PERCENT),
            f64::from(!is_balancing) * initial_excess,
            unknown_share * initial_excess,
            unknown_share * (mean - PRIOR_PERCENT),
            first.percent,
            past_travel,
            remaining_distance,
        ]
    }
}
