//! Estimates the registers between two readings, so that an interval can end there.

use super::Limits;
use super::estimate::MS_PER_HOUR;
use super::meter::read_registers;
use nexbridge_types::{BatteryReading, Energy};

/// A host that stalls for longer has let the revert timer expire, or has lost its battery.
const MAX_STALL_MS: u64 = 6_000;

/// Returns the reading at `elapsed_ms` into the `gap_ms` from `first` to `second`. The power of each direction is taken to make one
/// step, at the time that yields its register's increase, as at a new setpoint or at the expiry of the revert timer.
///
/// Returns `None` unless the registers have counted on as usual. The same applies to a gap in which the battery was
/// unobserved for so long, and has moved so much energy, that the power may have taken any course.
pub fn interpolate_reading(
    [first, second]: [&BatteryReading; 2],
    elapsed_ms: u64,
    gap_ms: u64,
    limits: Limits,
) -> Option<BatteryReading> {
    let (start, end) = (read_registers(first), read_registers(second));
    let increases_wh = (end - start).to_array();
    let is_continuous = first.meter_id == second.meter_id
        && start != Default::default()
        && increases_wh
            .iter()
            .all(|wh| limits.is_plausible(*wh, gap_ms));
    let has_timer_expired = gap_ms > MAX_STALL_MS + 2 * first.request_cycle.as_millis() as u64;
    let is_observed =
        !has_timer_expired || increases_wh[0] + increases_wh[1] <= limits.get_tolerance_wh();
    if !is_continuous || !is_observed {
        return None;
    }
    let values_wh = [0, 1].map(|index| {
        let sign = [1, -1][index];
        let mut powers_w = [first, second].map(|reading| (sign * reading.power.0).max(0) as f64);
        // A lower second power has not flowed since the first one ended, because the battery was idle in between.
        if has_timer_expired && powers_w[1] < powers_w[0] {
            powers_w[1] = 0.0;
        }
        let share = compute_share(powers_w, increases_wh[index], elapsed_ms, gap_ms);
        start.to_array()[index] + (share * increases_wh[index] as f64).round() as i64
    });
    Some(BatteryReading {
        discharged_energy: Energy(values_wh[0]),
        charged_energy: Energy(values_wh[1]),
        ..*if 2 * elapsed_ms <= gap_ms {
            first
        } else {
            second
        }
    })
}

/// Returns the part of one register's `increase_wh` that precedes `elapsed_ms`. The powers are in its direction.
fn compute_share(
    [first_w, second_w]: [f64; 2],
    increase_wh: i64,
    elapsed_ms: u64,
    gap_ms: u64,
) -> f64 {
    let [elapsed_ms, gap_ms] = [elapsed_ms, gap_ms].map(|time_ms| time_ms as f64);
    let energy_w_ms = increase_wh as f64 * MS_PER_HOUR;
    // Energy that neither power explains is spread evenly.
    if increase_wh == 0 || energy_w_ms >= first_w.max(second_w) * gap_ms {
        return elapsed_ms / gap_ms;
    }
    // The revert timer has stopped the first power, and the second has only just begun.
    if energy_w_ms <= first_w.min(second_w) * gap_ms {
        return (first_w * elapsed_ms / energy_w_ms).min(1.0);
    }
    let step_ms = (energy_w_ms - second_w * gap_ms) / (first_w - second_w);
    (first_w * elapsed_ms.min(step_ms) + second_w * (elapsed_ms - step_ms).max(0.0)) / energy_w_ms
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{Nameplate, Power};

    /// The power is in Wh per second.
    fn build_reading((power, discharged_wh, charged_wh): (i64, i64, i64)) -> BatteryReading {
        BatteryReading {
            power: Power(3_600 * power),
            discharged_energy: Energy(discharged_wh),
            charged_energy: Energy(charged_wh),
            ..BatteryReading::default()
        }
    }

    fn build_limits() -> Limits {
        Limits::new(&Nameplate {
            capacity: Energy(720_000),
            max_charge: Power(720_000),
            max_discharge: Power(720_000),
        })
    }

    /// The battery charges from 1 s to 2 s of the gap. It would give the same two readings if it did so from 3 s to 4 s.
    #[test]
    #[should_panic(expected = "left: Energy(5200)")]
    fn known_issue_two_steps_of_the_power_within_a_stall() {
        let readings = [(100, 5_000, 7_000), (100, 5_400, 7_100)].map(build_reading);
        let reading = interpolate_reading(readings.each_ref(), 2_000, 5_000, build_limits());
        assert_eq!(reading.unwrap().discharged_energy, Energy(5_100));
    }

    #[test]
    fn registers_follow_one_step_of_the_power() {
        let limits = build_limits();
        let first = build_reading((100, 5_000, 7_000));
        for (second, gap_ms, expected_wh) in [
            ((100, 5_400, 7_000), 4_000, Some((5_200, 7_000))),
            // Reversals after 1 s and after 3 s.
            ((-100, 5_100, 7_300), 4_000, Some((5_100, 7_100))),
            ((-100, 5_300, 7_100), 4_000, Some((5_200, 7_000))),
            // The revert timer has expired after 3 s.
            ((0, 5_300, 7_000), 20_000, Some((5_200, 7_000))),
            // It has expired after 2 s, and the same power or its reversal has begun just before the second reading.
            ((100, 5_210, 7_000), 5_000, Some((5_200, 7_000))),
            ((-100, 5_200, 7_010), 5_000, Some((5_200, 7_000))),
            // The second power is the noise of an idle battery.
            ((5, 5_150, 7_000), 20_000, Some((5_150, 7_000))),
            ((100, 7_000, 7_000), 20_000, None),
            ((100, 300, 0), 4_000, None),
            ((100, 90_000, 7_000), 4_000, None),
        ] {
            let reading =
                interpolate_reading([&first, &build_reading(second)], 2_000, gap_ms, limits);
            let values_wh =
                reading.map(|reading| (reading.discharged_energy.0, reading.charged_energy.0));
            assert_eq!(values_wh, expected_wh, "{second:?}");
        }
    }
}
