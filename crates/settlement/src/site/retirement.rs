//! Decides whether a retiring site's receipt covers all of its energy.

use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{FleetTime, Member, Power};

/// Covers the delay of an inverter's energy registers behind its power.
const REGISTER_DELAY_MS: u64 = 3_000;
/// What the meter of a usable inverter shows at 0 W, as a share of the rating.
const MAX_IDLE_SHARE: f64 =
    InverterProfile::MAX_OFFSET_SHARE + 2.0 * InverterProfile::MAX_NOISE_SHARE;

#[derive(Default)]
pub(super) struct Retirement {
    /// Since when this process has known that the site is retiring, and has seen no power.
    idle_since: Option<FleetTime>,
}

impl Retirement {
    /// `power` is `None` for a battery that does not answer, whose registers may hold unread energy.
    pub fn update(&mut self, time: FleetTime, member: &Member, power: Option<Power>) {
        let rating_w = member.compute_peak_nameplate().get_rating().0 as f64;
        if member.is_retiring
            && power.is_some_and(|power| (power.0 as f64).abs() <= MAX_IDLE_SHARE * rating_w)
        {
            self.idle_since.get_or_insert(time);
        } else {
            self.idle_since = None;
        }
    }

    pub fn is_idle(&self) -> bool {
        self.idle_since.is_some()
    }

    /// Whether no energy follows an interval that ends at `end_time`.
    pub fn is_complete_at(&self, end_time: FleetTime) -> bool {
        (self.idle_since).is_some_and(|time| time.0 + REGISTER_DELAY_MS <= end_time.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{Nameplate, NodeId, SecretKey};

    #[test]
    fn offset_and_noise_count_as_idle_but_a_moving_battery_does_not() {
        let keys = SecretKey::from_bytes([1; 32]).derive_public_keys();
        let mut member = Member::new(NodeId(0), keys, None, Nameplate::default());
        member.is_retiring = true;
        member.earlier_nameplate = Some(Nameplate {
            max_discharge: Power(1_000_000),
            ..Nameplate::default()
        });
        for (offset_w, expected) in [(4_400, true), (-20_000, true), (60_000, false)] {
            let mut retirement = Retirement::default();
            for (time_s, noise_w) in (0..).zip([2_000, -4_000, 6_000, -1_000]) {
                retirement.update(
                    FleetTime(time_s * 1_000),
                    &member,
                    Some(Power(offset_w + noise_w)),
                );
            }
            assert_eq!(
                retirement.is_complete_at(FleetTime(3_000)),
                expected,
                "offset_w = {offset_w}"
            );
        }
    }
}
