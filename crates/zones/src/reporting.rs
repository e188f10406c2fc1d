//! Which zones' powers the gateways may ask for.

use crate::layout::Layout;
use nexbridge_types::Power;

/// No reported power, and no difference of such powers and the fleet's, covers fewer sites in service.
pub const MIN_REPORTED_SITE_COUNT: u32 = 15;
/// Nor is the sum of their envelopes less than this multiple of the largest.
const MIN_ENVELOPE_MULTIPLE: i64 = 3;

/// The envelopes above 0 W in one direction.
#[derive(Clone, Copy, Default)]
struct EnvelopeSum {
    count: u32,
    sum_w: i64,
    max_w: i64,
}

/// The sites of a zone that none of its reported descendants has.
#[derive(Clone, Copy, Default)]
struct Remainder {
    site_count: u32,
    envelopes: [EnvelopeSum; 2],
}

impl Remainder {
    fn add(&mut self, other: Self) {
        self.site_count += other.site_count;
        for (own, other) in self.envelopes.iter_mut().zip(other.envelopes) {
            own.count += other.count;
            own.sum_w += other.sum_w;
            own.max_w = own.max_w.max(other.max_w);
        }
    }

    fn hides_sites(self) -> bool {
        self.site_count >= MIN_REPORTED_SITE_COUNT
            && self.envelopes.iter().all(|sum| {
                sum.count == 0
                    || sum.count >= MIN_REPORTED_SITE_COUNT
                        && sum.sum_w >= MIN_ENVELOPE_MULTIPLE * sum.max_w
            })
    }
}

/// Returns whether each zone is reported. `max_powers` has the innermost zone's index, if any, and the envelope of each
/// site in service, up to its ratings.
///
/// Every sum that the figures imply is one of remainders, so each must be empty or hide its sites. If one does not, the
/// smallest reported zones below it are suppressed too, which adds their remainders to it (complementary suppression).
pub(crate) fn select_reported_zones(
    layout: &Layout,
    max_powers: impl Iterator<Item = (Option<usize>, [Power; 2])>,
) -> Vec<bool> {
    // The fleet is the last zone, and is always reported.
    let fleet_index = layout.zones.len();
    let mut remainders = vec![Remainder::default(); fleet_index + 1];
    for (zone_index, powers) in max_powers {
        remainders[zone_index.unwrap_or(fleet_index)].add(Remainder {
            site_count: 1,
            envelopes: powers.map(|power| EnvelopeSum {
                count: (power.0 > 0).into(),
                sum_w: power.0,
                max_w: power.0,
            }),
        });
    }
    let mut is_reported = vec![false; fleet_index + 1];
    // The outermost reported zones within each zone.
    let mut inner_indexes = vec![Vec::<usize>::new(); fleet_index + 1];
    for index in (0..fleet_index).rev().chain([fleet_index]) {
        let (mut remainder, mut inner) =
            (remainders[index], std::mem::take(&mut inner_indexes[index]));
        while remainder.site_count > 0 && !remainder.hides_sites() {
            let positions = 0..inner.len();
            let Some(position) =
                positions.min_by_key(|position| remainders[inner[*position]].site_count)
            else {
                break;
            };
            let suppressed = inner.swap_remove(position);
            is_reported[suppressed] = false;
            remainder.add(remainders[suppressed]);
            inner.append(&mut inner_indexes[suppressed]);
        }
        is_reported[index] = remainder.hides_sites() || !inner.is_empty();
        (remainders[index], inner_indexes[index]) = (remainder, inner);
        if let Some(zone) = layout.zones.get(index) {
            let parent_index = zone.parent_index.unwrap_or(fleet_index);
            if is_reported[index] {
                inner_indexes[parent_index].push(index);
            } else {
                remainders[parent_index].add(remainder);
            }
        }
    }
    is_reported.truncate(fleet_index);
    is_reported
}
