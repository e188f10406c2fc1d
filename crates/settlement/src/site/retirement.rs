//! Decides whether a retiring site's receipt covers all of its energy.

use nexbridge_meter::MAX_READING_GAP_MS;
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{BatteryReading, FleetTime, Member};

/// How long the power and the energy registers must both have been idle.
const REGISTER_DELAY_MS: u64 = 3_000;
/// Registers that count for longer at 0 W are faulty, and must not block the retirement.
const MAX_REGISTER_DELAY_MS: u64 = 90_000;
/// What the meter of a usable inverter shows at 0 W, as a share of the rating.
const MAX_IDLE_SHARE: f64 =
    InverterProfile::MAX_OFFSET_SHARE + 2.0 * InverterProfile::MAX_NOISE_SHARE;

#[derive(Default)]
pub(super) struct Retirement {
    /// Since when this process has known that the site is retiring, and has seen neither power nor
    /// counts. The second value is the sum of the registers at that time, in Wh.
    idle_since: Option<(FleetTime, f64)>,
    /// The same for the power alone.
    stopped_at: Option<FleetTime>,
}

impl Retirement {
    /// `reading` is `None` for a battery that does not answer, whose registers may hold unread energy.
    pub fn update(&mut self, time: FleetTime, member: &Member, reading: Option<&BatteryReading>) {
        let rating_w = member.compute_peak_nameplate().get_rating().0 as f64;
        let max_power_w = MAX_IDLE_SHARE * rating_w;
        let Some(reading) = reading
            .filter(|reading| member.is_retiring && (reading.power.0 as f64).abs() <= max_power_w)
        else {
            *self = Self::default();
            return;
        };
        let sum_wh = reading.discharged_energy.0 as f64 + reading.charged_energy.0 as f64;
        let stopped_at = self.stopped_at.get_or_insert(time);
        let may_be_late = time.0 <= stopped_at.0 + MAX_REGISTER_DELAY_MS;
        // Late registers count on after the power has stopped, and faster than standby consumption.
        self.idle_since.take_if(|(start_time, start_sum_wh)| {
            let elapsed_ms = time.0.saturating_sub(start_time.0) + MAX_READING_GAP_MS;
            may_be_late
                && (sum_wh - *start_sum_wh).abs() > max_power_w * elapsed_ms as f64 / 3_600_000.0
        });
        self.idle_since.get_or_insert((time, sum_wh));
    }

    pub fn is_idle(&self) -> bool {
        self.idle_since.is_some()
    }

    /// Whether no energy follows an interval that ends at `end_time`.
    pub fn is_complete_at(&self, end_time: FleetTime, refresh_period_ms: u64) -> bool {
        (self.idle_since.zip(self.stopped_at)).is_some_and(|((idle_since, _), stopped_at)| {
            idle_since.0.max(stopped_at.0 + refresh_period_ms) + REGISTER_DELAY_MS <= end_time.0
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{Energy, Nameplate, NodeId, Power, SecretKey};

    fn build_retiring_member() -> Member {
        let keys = SecretKey::from_bytes([1; 32]).derive_public_keys();
        let mut member = Member::new(NodeId(0), keys, None, Nameplate::default());
        member.is_retiring = true;
        member.earlier_nameplate = Some(Nameplate {
            max_discharge: Power(1_000_000),
            ..Nameplate::default()
        });
        member
    }

    #[test]
    fn register_that_never_stops_counting_does_not_block_the_retirement() {
        let (member, mut retirement) = (build_retiring_member(), Retirement::default());
        for time_s in 0..100 {
            let time = FleetTime(time_s * 1_000);
            let reading = BatteryReading {
                charged_energy: Energy(100 * time_s as i64),
                ..BatteryReading::default()
            };
            retirement.update(time, &member, Some(&reading));
            assert_eq!(
                retirement.is_complete_at(time, 0),
                time_s >= 93,
                "at {time_s} s"
            );
        }
    }

    #[test]
    fn offset_and_noise_count_as_idle_but_a_moving_battery_does_not() {
        let member = build_retiring_member();
        for (offset_w, expected) in [(4_400, true), (-20_000, true), (60_000, false)] {
            let mut retirement = Retirement::default();
            for (time_s, noise_w) in (0..).zip([2_000, -4_000, 6_000, -1_000]) {
                retirement.update(
                    FleetTime(time_s * 1_000),
                    &member,
                    Some(&BatteryReading {
                        power: Power(offset_w + noise_w),
                        ..BatteryReading::default()
                    }),
                );
            }
            assert_eq!(
                retirement.is_complete_at(FleetTime(3_000), 0),
                expected,
                "offset_w = {offset_w}"
            );
        }
    }
}
