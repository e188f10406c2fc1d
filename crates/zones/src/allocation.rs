//! The factors with which the sites can deliver the most that the limits allow.

use crate::layout::Layout;
use crate::plan::Factor;
use nexbridge_types::Power;

/// Returns each zone's factors, if the sites whose index satisfies `is_counted` share the limits.
///
/// A zone can pass the lesser of its limit and its *supply*: the ratings of its own sites and what its children can
/// pass. It scales all of those alike. The envelopes then sum to the maximum flow of the tree, and no factor falls when
/// a site leaves.
pub(crate) fn compute_factors(
    layout: &Layout,
    limits: &[[Option<Power>; 2]],
    is_counted: impl Fn(usize) -> bool,
) -> Vec<[Factor; 2]> {
    let [export, import] = [0, 1].map(|direction| {
        let get_rating_w =
            |index: usize| i64::from(is_counted(index)) * layout.sites[index].ratings[direction].0;
        let ratings_w = layout.sum_sites(get_rating_w);
        let mut supplies_w = layout.sum_direct_sites(get_rating_w);
        let mut ratios = vec![(1.0, true); layout.zones.len()];
        for (index, zone) in layout.zones.iter().enumerate().rev() {
            let limit_w = limits[index][direction].map_or(i64::MAX, |limit| limit.0);
            let passed_w = limit_w.min(supplies_w[index]);
            if passed_w < supplies_w[index] {
                ratios[index].0 = passed_w as f64 / supplies_w[index] as f64;
            }
            ratios[index].1 = ratings_w[index] as f64 * Factor::MAX_VALUE <= limit_w as f64;
            if let Some(parent_index) = zone.parent_index {
                supplies_w[parent_index] += passed_w;
            }
        }
        let ratios = layout.fold_paths(ratios, |outer, inner| {
            (outer.0 * inner.0, outer.1 && inner.1)
        });
        Vec::from_iter(ratios.into_iter().map(|(ratio, has_headroom)| {
            if has_headroom {
                Factor::UNLIMITED
            } else {
                Factor::from_value(ratio)
            }
        }))
    });
    export.into_iter().zip(import).map(Into::into).collect()
}
