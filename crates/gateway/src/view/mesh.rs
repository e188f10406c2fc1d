//! The live mesh, from the manifest's links and a census.

use anyhow::Result;
use nexbridge_api::mesh::{FaultyLink, LinkState, MeshStatus, MeshSummary, SiteLink, WeakSite};
use nexbridge_api::{Alarm, Event, EventKind, Severity};
use nexbridge_fleet::topology::Resilience;
use nexbridge_membership::{LinkCondition, LinkFault};
use nexbridge_types::{FleetTime, GatewaySet, Manifest, NodeId};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// An event's message names at most this many links.
const MAX_NAMED_LINK_COUNT: usize = 10;

/// The lower id comes first.
type Link = (NodeId, NodeId);

/// What one census has found.
#[derive(Clone, Default)]
pub struct MeshSurvey {
    /// Sorted.
    pub reachable_sites: Vec<NodeId>,
    pub reachable_gateways: GatewaySet,
    pub link_faults: Vec<LinkFault>,
}

#[derive(Default)]
pub struct LiveMesh {
    /// Its age is zero.
    status: MeshStatus,
    /// Those that have not worked since they were dead, also if an end has become unreachable.
    dead_links: BTreeSet<Link>,
    /// Those that an event has named.
    stranded_site_ids: Vec<u32>,
}

impl LiveMesh {
    /// Returns the mesh that follows this one, and the events between them. It takes linear time, but too long
    /// for the node's thread.
    pub fn apply_survey(
        &self,
        manifest_links: &[(NodeId, NodeId)],
        survey: &MeshSurvey,
        time_ms: u64,
    ) -> Result<(Self, Vec<Event>)> {
        let links = classify_links(manifest_links, survey);
        let mut dead_links = BTreeSet::new();
        let (mut failed_links, mut restored_links) = (Vec::new(), Vec::new());
        for &(link, state, _) in &links {
            let was_dead = self.dead_links.contains(&link);
            if state == LinkState::Dead || (was_dead && !state.is_usable()) {
                dead_links.insert(link);
                failed_links.extend((!was_dead).then_some(link));
            } else if was_dead {
                restored_links.push(link);
            }
        }
        let events = [
            build_event(EventKind::LinksDead, "Dead links", &failed_links, time_ms),
            build_event(
                EventKind::LinksRestored,
                "Restored links",
                &restored_links,
                time_ms,
            ),
        ];
        let status = build_status(&links, &survey.reachable_sites)?;
        Ok((
            Self {
                status,
                dead_links,
                stranded_site_ids: self.stranded_site_ids.clone(),
            },
            events.into_iter().flatten().collect(),
        ))
    }

    /// Completes [`Self::apply_survey`] with the members that `survey` lacks.
    pub fn record_absences(&mut self, manifest: &Manifest, survey: &MeshSurvey) {
        let ids = manifest.members.iter().map(|member| member.id);
        let unreachable =
            ids.filter(|id| !id.is_gateway() && survey.reachable_sites.binary_search(id).is_err());
        self.status.unreachable_site_ids = unreachable.map(|id| id.0).collect();
        if let Some(summary) = &mut self.status.summary {
            summary.manifest_revision = manifest.parameters.revision;
        }
    }

    fn list_stranded_sites(&self, polling_sites: &[NodeId]) -> Vec<u32> {
        let ids = polling_sites.iter().map(|id| id.0);
        Vec::from_iter(ids.filter(|id| self.status.unreachable_site_ids.binary_search(id).is_ok()))
    }

    /// Names the sites that have become stranded since the previous call. `polling_sites` are sorted.
    pub fn detect_stranded_sites(
        &mut self,
        polling_sites: &[NodeId],
        time_ms: u64,
    ) -> Option<Event> {
        let mut ids = self.list_stranded_sites(polling_sites);
        let previous_ids = std::mem::replace(&mut self.stranded_site_ids, ids.clone());
        ids.retain(|id| previous_ids.binary_search(id).is_err());
        (!ids.is_empty())
            .then(|| super::roster::build_event(EventKind::SitesStranded, ids, FleetTime(time_ms)))
    }

    /// Each list has at most `limit` items.
    pub fn get_status(&self, age_s: f64, polling_sites: &[NodeId], limit: usize) -> MeshStatus {
        let (status, stranded_ids) = (&self.status, self.list_stranded_sites(polling_sites));
        MeshStatus {
            summary: (status.summary).map(|summary| MeshSummary {
                age_s,
                stranded_site_count: stranded_ids.len() as u32,
                ..summary
            }),
            unreachable_site_ids: Vec::from_iter(
                status.unreachable_site_ids.iter().take(limit).copied(),
            ),
            stranded_site_ids: stranded_ids.into_iter().take(limit).collect(),
            faulty_links: status.faulty_links.iter().take(limit).cloned().collect(),
            weak_site_count: status.weak_site_count,
            weak_sites: status.weak_sites.iter().take(limit).cloned().collect(),
        }
    }
}

/// Weak sites without a dead link follow from unreachable sites, which have their own alarm, or from the manifest.
pub fn find_mesh_alarm(summary: &MeshSummary) -> Option<Alarm> {
    if summary.dead_link_count == 0 {
        return None;
    }
    let mut message = format!(
        "Dead links: {} of {}",
        summary.dead_link_count, summary.link_count
    );
    if summary.single_link_site_count > 0 {
        message += &format!(
            "; sites on their last link: {}",
            summary.single_link_site_count
        );
    }
    Some(Alarm {
        severity: Severity::Warning,
        message,
    })
}

pub fn find_stranding_alarm(summary: &MeshSummary) -> Option<Alarm> {
    (summary.stranded_site_count > 0).then(|| Alarm {
        severity: Severity::Warning,
        message: format!(
            "Running sites without a path through the mesh: {}; run `nexbridge fleet relink --repair`",
            summary.stranded_site_count
        ),
    })
}

/// Returns each link with its state and, if it is faulty, the worse condition of its ends.
fn classify_links(
    manifest_links: &[(NodeId, NodeId)],
    survey: &MeshSurvey,
) -> Vec<(Link, LinkState, Option<LinkCondition>)> {
    let sites = HashSet::<_>::from_iter(survey.reachable_sites.iter().copied());
    let is_reachable = |id: NodeId| match id.get_gateway_index() {
        Some(index) => survey.reachable_gateways.contains_index(index),
        None => sites.contains(&id),
    };
    let conditions = HashMap::<_, _>::from_iter(
        (survey.link_faults.iter()).map(|fault| ((fault.reporter, fault.peer), fault.condition)),
    );
    let classify_link = |&(a, b): &(NodeId, NodeId)| {
        let link = (a.min(b), a.max(b));
        if !is_reachable(a) || !is_reachable(b) {
            return (link, LinkState::Unreachable, None);
        }
        // One end alone also reports a link as down while the other one starts.
        match [(a, b), (b, a)].map(|ends| conditions.get(&ends).copied()) {
            [
                Some(LinkCondition::Down { duration_s: a_s }),
                Some(LinkCondition::Down { duration_s: b_s }),
            ] => {
                let duration_s = a_s.max(b_s);
                (
                    link,
                    LinkState::Dead,
                    Some(LinkCondition::Down { duration_s }),
                )
            }
            [Some(condition @ LinkCondition::SmallMtu { .. }), _]
            | [
                _,
                Some(condition @ (LinkCondition::SmallMtu { .. } | LinkCondition::Degraded)),
            ]
            | [Some(condition @ LinkCondition::Degraded), _] => {
                (link, LinkState::Degraded, Some(condition))
            }
            _ => (link, LinkState::Working, None),
        }
    };
    manifest_links.iter().map(classify_link).collect()
}

fn build_status(
    links: &[(Link, LinkState, Option<LinkCondition>)],
    sites: &[NodeId],
) -> Result<MeshStatus> {
    let usable_links = Vec::from_iter(
        (links.iter()).filter_map(|(link, state, _)| state.is_usable().then_some(*link)),
    );
    let resilience = Resilience::new(sites.iter().copied(), &usable_links)?;
    let mut usable_link_counts = HashMap::<NodeId, u32>::new();
    for id in usable_links.iter().flat_map(|&(a, b)| [a, b]) {
        *usable_link_counts.entry(id).or_default() += 1;
    }
    let single_link_sites =
        Vec::from_iter((sites.iter().copied()).filter(|id| usable_link_counts.get(id) == Some(&1)));
    let list_links = |expected| links.iter().filter(move |(_, state, _)| *state == expected);

    let weak_ids = (list_links(LinkState::Dead).flat_map(|&((a, b), ..)| [a, b]))
        .filter(|id| !id.is_gateway())
        .chain(single_link_sites.iter().copied())
        .chain(resilience.dependent_site_counts.keys().copied());
    let mut weak_links = BTreeMap::from_iter(weak_ids.map(|id| (id, Vec::new())));
    for &((a, b), state, _) in links {
        for (id, peer) in [(a, b), (b, a)] {
            if let Some(site_links) = weak_links.get_mut(&id) {
                let peer = peer.to_string();
                site_links.push(SiteLink { peer, state });
            }
        }
    }
    let mut weak_sites = Vec::from_iter(weak_links.into_iter().map(|(id, links)| WeakSite {
        site_id: id.0,
        dependent_site_count:
            (resilience.dependent_site_counts.get(&id)).map_or(0, |count| *count as u32),
        links,
    }));
    weak_sites.sort_by_key(|site| {
        (
            Reverse(site.dependent_site_count),
            site.count_usable_links(),
        )
    });

    let faulty_links = list_links(LinkState::Dead).chain(list_links(LinkState::Degraded));
    let mut faulty_links =
        Vec::from_iter(faulty_links.map(|&((a, b), state, condition)| FaultyLink {
            node_a: a.to_string(),
            node_b: b.to_string(),
            state,
            down_s: match condition {
                Some(LinkCondition::Down { duration_s }) => Some(duration_s),
                _ => None,
            },
            max_datagram_length: match condition {
                Some(LinkCondition::SmallMtu {
                    max_datagram_length,
                }) => Some(max_datagram_length),
                _ => None,
            },
        }));
    faulty_links.sort_by_key(|link| Reverse(link.down_s));
    let dead_link_count = list_links(LinkState::Dead).count();
    let summary = MeshSummary {
        link_count: (usable_links.len() + dead_link_count) as u32,
        dead_link_count: dead_link_count as u32,
        degraded_link_count: (faulty_links.len() - dead_link_count) as u32,
        single_link_site_count: single_link_sites.len() as u32,
        cut_point_count: resilience.dependent_site_counts.len() as u32,
        depth: resilience.depth,
        ..MeshSummary::default()
    };
    Ok(MeshStatus {
        summary: Some(summary),
        faulty_links,
        weak_site_count: weak_sites.len() as u32,
        weak_sites,
        ..MeshStatus::default()
    })
}

fn build_event(kind: EventKind, title: &str, links: &[Link], time_ms: u64) -> Option<Event> {
    if links.is_empty() {
        return None;
    }
    let names = (links.iter().take(MAX_NAMED_LINK_COUNT)).map(|(a, b)| format!("{a}-{b}"));
    let mut message = format!("{title}: {}", Vec::from_iter(names).join(", "));
    if links.len() > MAX_NAMED_LINK_COUNT {
        message += &format!(" and {} more", links.len() - MAX_NAMED_LINK_COUNT);
    }
    let sites = (links.iter().flat_map(|&(a, b)| [a, b])).filter(|id| !id.is_gateway());
    Some(Event {
        time_ms,
        kind,
        message,
        site_ids: Vec::from_iter(BTreeSet::from_iter(sites.map(|id| id.0))),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const DOWN: LinkCondition = LinkCondition::Down { duration_s: 40 };

    /// Sites 0 to 5 in a ring with the chord 1-4. Gateway g0 has the entry sites 0 and 1.
    fn list_manifest_links() -> Vec<Link> {
        let site_links = (0..6).map(|id| (id, (id + 1) % 6)).chain([(1, 4)]);
        (site_links.map(|(a, b)| (NodeId(a), NodeId(b))))
            .chain([0, 1].map(|id| (NodeId::from_gateway_index(0), NodeId(id))))
            .collect()
    }

    fn apply_faults(
        mesh: &mut LiveMesh,
        absent_site: Option<u32>,
        faults: &[(u32, u32, LinkCondition)],
    ) -> Vec<String> {
        let link_faults = faults.iter().map(|&(reporter, peer, condition)| LinkFault {
            reporter: NodeId(reporter),
            peer: NodeId(peer),
            condition,
        });
        let survey = MeshSurvey {
            reachable_sites: Vec::from_iter(
                (0..6).filter(|id| Some(*id) != absent_site).map(NodeId),
            ),
            reachable_gateways: GatewaySet(1),
            link_faults: link_faults.collect(),
        };
        let (next, events) = mesh
            .apply_survey(&list_manifest_links(), &survey, 0)
            .unwrap();
        *mesh = next;
        events.into_iter().map(|event| event.message).collect()
    }

    #[test]
    fn dead_link_shows_the_sites_that_depend_on_another() {
        let mut mesh = LiveMesh::default();
        let faults = [(1, 2, DOWN), (2, 1, DOWN), (5, 0, LinkCondition::Degraded)];
        assert_eq!(apply_faults(&mut mesh, None, &faults), ["Dead links: 1-2"]);
        let status = mesh.get_status(1.5, &[], usize::MAX);
        let expected = MeshSummary {
            age_s: 1.5,
            link_count: 9,
            dead_link_count: 1,
            degraded_link_count: 1,
            single_link_site_count: 1,
            cut_point_count: 2,
            depth: 4,
            ..MeshSummary::default()
        };
        assert_eq!(status.summary, Some(expected));
        let describe_site = |site: &WeakSite| {
            (
                site.site_id,
                site.dependent_site_count,
                site.count_usable_links(),
            )
        };
        assert_eq!(
            Vec::from_iter(status.weak_sites.iter().map(describe_site)),
            [(4, 2, 3), (3, 1, 2), (2, 0, 1), (1, 0, 3)]
        );
        assert_eq!(
            find_mesh_alarm(&expected).unwrap().message,
            "Dead links: 1 of 9; sites on their last link: 1"
        );
        let limited = mesh.get_status(0.0, &[], 1);
        assert_eq!((limited.weak_site_count, limited.weak_sites.len()), (4, 1));
        assert_eq!(limited.faulty_links[0].down_s, Some(40));
    }

    #[test]
    fn small_mtu_at_either_end_degrades_a_link() {
        let small_mtu = LinkCondition::SmallMtu {
            max_datagram_length: 660,
        };
        for (reporter, peer) in [(1, 2), (2, 1)] {
            let mut mesh = LiveMesh::default();
            let faults = [
                (reporter, peer, small_mtu),
                (peer, reporter, LinkCondition::Degraded),
            ];
            apply_faults(&mut mesh, None, &faults);
            let expected = FaultyLink {
                node_a: "1".into(),
                node_b: "2".into(),
                state: LinkState::Degraded,
                down_s: None,
                max_datagram_length: Some(660),
            };
            assert_eq!(mesh.get_status(0.0, &[], 9).faulty_links, [expected]);
        }
    }

    #[test]
    fn links_of_an_absent_or_starting_site_are_not_dead() {
        for (absent_site, expected_link_count) in [(Some(2), 7), (None, 9)] {
            let mut mesh = LiveMesh::default();
            let events = apply_faults(&mut mesh, absent_site, &[(1, 2, DOWN), (3, 2, DOWN)]);
            assert!(events.is_empty());
            let summary = mesh.get_status(0.0, &[], 0).summary.unwrap();
            assert_eq!(summary.link_count, expected_link_count);
            assert_eq!(find_mesh_alarm(&summary), None);
        }
    }

    #[test]
    fn dead_link_is_restored_only_when_it_works() {
        let mut mesh = LiveMesh::default();
        let faults = [(1, 2, DOWN), (2, 1, DOWN)];
        apply_faults(&mut mesh, None, &faults);
        assert!(apply_faults(&mut mesh, Some(2), &faults[..1]).is_empty());
        assert!(apply_faults(&mut mesh, None, &faults).is_empty());
        assert_eq!(apply_faults(&mut mesh, None, &[]), ["Restored links: 1-2"]);
    }
}
