//! The true components of the mesh over time, derived from the links and the faults.

use crate::{Fault, FaultAction, NetworkModel, Scenario, Traces};
use nexbridge_tables::Link;
use nexbridge_types::NodeId;
use petgraph::unionfind::UnionFind;
use std::collections::BTreeSet;
use std::ops::Range;

/// The lowest node index in a component. Gateways follow the sites.
pub(super) type Label = u32;
/// The label of a dead or paused node.
pub(super) const STOPPED: Label = Label::MAX;

/// A period in which no fault starts or ends.
pub(super) struct Segment {
    pub start_s: f64,
    pub end_s: f64,
    /// The label of the component that contains a majority of the gateways.
    pub holder: Option<Label>,
    pub gateway_labels: Vec<Label>,
    /// The label and the site count of the largest component that contains a gateway.
    visible_label: Option<Label>,
    pub max_visible_site_count: usize,
    /// Site index and fault index of every active battery fault that affects dispatch.
    pub battery_faults: Vec<(usize, usize)>,
    /// Only the sites outside the largest component are stored, so that long runs stay small.
    common_label: Label,
    other_labels: Vec<(u32, Label)>,
    site_count: usize,
}

impl Segment {
    /// Labels by site index.
    pub fn expand_labels(&self) -> Vec<Label> {
        let mut labels = vec![self.common_label; self.site_count];
        for &(index, label) in &self.other_labels {
            labels[index as usize] = label;
        }
        labels
    }

    /// By site index, whether the site is in the component that holds the command.
    pub fn expand_connected(&self) -> Vec<bool> {
        self.expand_labels()
            .into_iter()
            .map(|label| Some(label) == self.holder)
            .collect()
    }

    /// By gateway index, whether it is in the component that holds the command.
    pub fn list_holding_gateways(&self) -> Vec<bool> {
        (self
            .gateway_labels
            .iter()
            .map(|label| Some(*label) == self.holder))
        .collect()
    }

    pub fn has_same_membership(&self, other: &Self) -> bool {
        (
            self.holder,
            self.common_label,
            &self.other_labels,
            &self.battery_faults,
        ) == (
            other.holder,
            other.common_label,
            &other.other_labels,
            &other.battery_faults,
        )
    }
}

/// The number of sites that are in the largest component with a gateway in any of `segments`.
pub(super) fn count_visible_sites(segments: &[Segment]) -> usize {
    let mut is_visible = vec![false; segments[0].site_count];
    for segment in segments {
        for (is_visible, label) in is_visible.iter_mut().zip(segment.expand_labels()) {
            *is_visible |= Some(label) == segment.visible_label;
        }
    }
    is_visible
        .into_iter()
        .filter(|is_visible| *is_visible)
        .count()
}

pub(super) struct Topology {
    /// They cover all times from 0 on.
    pub segments: Vec<Segment>,
    /// By site index, the sorted periods in which the site is not connected.
    pub outages: Vec<Vec<Range<f64>>>,
}

impl Topology {
    /// `faults` start with those of `traces`, and `event_times` are their sorted starts and ends.
    pub fn new(
        scenario: &Scenario,
        traces: &Traces,
        faults: &[Fault],
        event_times: &[f64],
    ) -> Self {
        let mesh = Mesh::new(scenario, [&scenario.links, &traces.gateway_links], faults);
        let mut start_times = [&[0.0], event_times].concat();
        start_times.dedup();
        let end_times = start_times.iter().skip(1).copied().chain([f64::INFINITY]);
        let periods = start_times.iter().zip(end_times);
        let segments: Vec<_> = periods
            .map(|(start_s, end_s)| mesh.build_segment(*start_s, end_s))
            .collect();
        let mut outages = vec![Vec::<Range<f64>>::new(); scenario.sites.len()];
        for segment in &segments {
            for (site_outages, is_connected) in outages.iter_mut().zip(segment.expand_connected()) {
                match site_outages.last_mut() {
                    _ if is_connected => {}
                    Some(last) if last.end == segment.start_s => last.end = segment.end_s,
                    _ => site_outages.push(segment.start_s..segment.end_s),
                }
            }
        }
        Self { segments, outages }
    }

    /// The segments that overlap the closed interval. There is at least one.
    pub fn get_segments(&self, start_s: f64, end_s: f64) -> &[Segment] {
        let find_index = |time_s: f64| {
            self.segments
                .partition_point(|segment| segment.end_s <= time_s)
        };
        &self.segments[find_index(start_s)..=find_index(end_s)]
    }

    pub fn get_segment(&self, time_s: f64) -> &Segment {
        &self.get_segments(time_s, time_s)[0]
    }

    /// The end of the site's first outage that overlaps the interval.
    pub fn find_outage_end(&self, site_index: usize, start_s: f64, end_s: f64) -> Option<f64> {
        let outages = &self.outages[site_index];
        let outage = outages.get(outages.partition_point(|outage| outage.end <= start_s))?;
        (outage.start < end_s).then_some(outage.end)
    }

    pub fn is_connected_throughout(&self, site_index: usize, start_s: f64, end_s: f64) -> bool {
        self.find_outage_end(site_index, start_s, end_s).is_none()
    }
}

/// Whether every fault leaves the same components with any mix of the old and the new links. A node applies a revision
/// when it learns of it, so only then does [`Topology`] hold with `scenario.links` throughout.
pub fn are_relinks_neutral(scenario: &Scenario, gateway_links: &[Link]) -> bool {
    let changed_links = BTreeSet::from_iter(scenario.relinks.iter().map(|row| row.link));
    let mut permanent_links = scenario.links.clone();
    permanent_links.retain(|link| !changed_links.contains(link));
    let all_links = Vec::from_iter(permanent_links.iter().copied().chain(changed_links));
    let meshes = [permanent_links, all_links]
        .map(|links| Mesh::new(scenario, [&links, gateway_links], &scenario.faults));
    let fault_times = (scenario.faults.iter()).flat_map(|fault| [fault.time_s, fault.get_end_s()]);
    fault_times.chain([0.0]).all(|time_s| {
        let [first, second] = meshes
            .each_ref()
            .map(|mesh| mesh.build_segment(time_s, time_s));
        first.has_same_membership(&second) && first.gateway_labels == second.gateway_labels
    })
}

struct Mesh<'a> {
    scenario: &'a Scenario,
    faults: &'a [Fault],
    network: NetworkModel,
    /// Both ends, each as id and node index.
    links: Vec<[(NodeId, usize); 2]>,
}

fn find_node_index(scenario: &Scenario, id: NodeId) -> Option<usize> {
    match id.get_gateway_index() {
        Some(index) => (index < scenario.settings.gateway_count)
            .then(|| scenario.sites.len() + usize::from(index)),
        None => scenario.find_site_index(id),
    }
}

impl<'a> Mesh<'a> {
    fn new(scenario: &'a Scenario, links: [&[Link]; 2], faults: &'a [Fault]) -> Self {
        // Every manifest links the gateways pairwise, which `gateway_links.csv` cannot express.
        let gateway_pairs = (0..scenario.settings.gateway_count).flat_map(|higher| {
            (0..higher).map(move |lower| [lower, higher].map(NodeId::from_gateway_index).into())
        });
        let links = (links.into_iter().flatten())
            .copied()
            .chain(gateway_pairs)
            .filter_map(|(a, b)| {
                Some([
                    (a, find_node_index(scenario, a)?),
                    (b, find_node_index(scenario, b)?),
                ])
            });
        Self {
            scenario,
            faults,
            network: NetworkModel::new(&scenario.settings, faults, 0),
            links: links.collect(),
        }
    }

    fn build_segment(&self, start_s: f64, end_s: f64) -> Segment {
        use FaultAction::{
            BatteryDerate, BatteryIgnore, BatterySilent, BatteryTrip, ChargeZero, Pause,
        };
        let site_count = self.scenario.sites.len();
        let gateway_count = usize::from(self.scenario.settings.gateway_count);
        let mut is_stopped = vec![false; site_count + gateway_count];
        let mut battery_faults = Vec::new();
        let mut has_network_fault = self.scenario.settings.loss_percent >= 100.0;
        for (fault_index, fault) in self
            .faults
            .iter()
            .enumerate()
            .filter(|(_, fault)| fault.is_active(start_s))
        {
            let indexes = fault
                .nodes
                .iter()
                .filter_map(|id| find_node_index(self.scenario, *id));
            match fault.action {
                action if action.is_kill() || action == Pause => {
                    indexes.for_each(|index| is_stopped[index] = true)
                }
                BatteryTrip | BatteryDerate | BatteryIgnore | BatterySilent | ChargeZero => {
                    let site_indexes = indexes.filter(|index| *index < site_count);
                    battery_faults.extend(site_indexes.map(|index| (index, fault_index)));
                }
                action => has_network_fault |= action.is_network(),
            }
        }
        let labels = self.label_components(start_s, &is_stopped, has_network_fault);
        let (site_labels, gateway_labels) = labels.split_at(site_count);
        let mut site_counts = vec![0; labels.len()];
        for label in site_labels.iter().filter(|label| **label != STOPPED) {
            site_counts[*label as usize] += 1;
        }
        let common_label = (0..labels.len())
            .max_by_key(|label| site_counts[*label])
            .unwrap_or(0) as Label;
        let running_gateway_labels = gateway_labels
            .iter()
            .copied()
            .filter(|label| *label != STOPPED);
        let has_majority = |label: &Label| {
            2 * gateway_labels
                .iter()
                .filter(|other| *other == label)
                .count()
                > gateway_count
        };
        let visible_label =
            (running_gateway_labels.clone()).max_by_key(|label| site_counts[*label as usize]);
        Segment {
            start_s,
            end_s,
            holder: running_gateway_labels.clone().find(has_majority),
            gateway_labels: gateway_labels.to_vec(),
            visible_label,
            max_visible_site_count: visible_label.map_or(0, |label| site_counts[label as usize]),
            battery_faults,
            common_label,
            other_labels: (0..)
                .zip(site_labels.iter().copied())
                .filter(|(_, label)| *label != common_label)
                .collect(),
            site_count,
        }
    }

    /// A link works if both ends run and neither direction loses every datagram.
    fn label_components(
        &self,
        time_s: f64,
        is_stopped: &[bool],
        has_network_fault: bool,
    ) -> Vec<Label> {
        let mut sets = UnionFind::new(is_stopped.len());
        let is_blocked = |source, destination| {
            self.network.get_loss_percent(time_s, source, destination) >= 100.0
        };
        for &[(a, a_index), (b, b_index)] in &self.links {
            if !(is_stopped[a_index]
                || is_stopped[b_index]
                || has_network_fault && (is_blocked(a, b) || is_blocked(b, a)))
            {
                sets.union(a_index, b_index);
            }
        }
        let mut labels_by_root = vec![STOPPED; is_stopped.len()];
        let roots = sets.into_labeling().into_iter().enumerate();
        let labels = roots.map(|(index, root)| {
            if !is_stopped[index] {
                labels_by_root[root] = labels_by_root[root].min(index as Label);
            }
            labels_by_root[root]
        });
        labels.collect()
    }
}
