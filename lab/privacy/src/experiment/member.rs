//! One site of an experiment: the wiretap on what it sends, and the key holder that it is.

use crate::observer::{LinkObserver, PRIOR_PERCENT, Target, TotalsObserver, TrafficStatistics};
use crate::record::{LinkRecord, Window};
use nexbridge_protocol::Direction;
use nexbridge_protocol::wire::datagram::LinkHeader;
use nexbridge_protocol::wire::frame::Frame;
use nexbridge_simulator::{Capture, CaptureKind};
use nexbridge_types::{FleetParameters, NodeId};

/// The index of a site and its offset level, which a key holder has computed exactly.
pub enum Disclosure {
    MembershipChange(usize, f64),
    LastLink(usize, f64),
}

/// Everything that is observed about one neighbor on the link to it.
struct Link {
    peer_index: usize,
    key_holder: LinkObserver,
    /// What the neighbor sends, then what it receives.
    wiretap: [TrafficStatistics; 2],
    windows: Vec<Window>,
}

/// What a window's features need from outside one member.
pub struct WindowContext<'a> {
    pub time_s: f64,
    /// Per site, the true level at the start and now.
    pub levels_percent: &'a [[f64; 2]],
    pub setpoint_features: &'a [f64],
    /// Per site, the features of all of its links and of the whole fleet.
    pub all_link_features: &'a [Vec<f64>],
}

pub struct Member {
    index: usize,
    totals: TotalsObserver,
    links: Vec<Link>,
    /// What the site sends on all of its links.
    pub traffic: TrafficStatistics,
}

impl Member {
    /// A site's id is its index in `targets`.
    pub fn new(
        index: usize,
        neighbors: &[NodeId],
        targets: &[Target],
        parameters: &FleetParameters,
    ) -> Self {
        let links = (neighbors.iter().filter(|id| !id.is_gateway())).map(|id| Link {
            peer_index: id.0 as usize,
            key_holder: LinkObserver::new(targets[id.0 as usize], parameters),
            wiretap: Default::default(),
            windows: Vec::new(),
        });
        Self {
            index,
            totals: TotalsObserver::new(index, targets),
            links: links.collect(),
            traffic: TrafficStatistics::default(),
        }
    }

    /// With `leaked_levels_percent`, the wiretap sees one more byte from a site above the prior, and
    /// the key holder sees reports without masks.
    pub fn handle_capture(
        &mut self,
        capture: &Capture,
        leaked_levels_percent: Option<&[[f64; 2]]>,
        disclosures: &mut Vec<Disclosure>,
    ) {
        let (time_s, is_own) = (capture.time_s, capture.direction == Direction::Sent);
        let peer_index = capture.peer.0 as usize;
        let mut link = (self.links.iter_mut()).find(|link| link.peer_index == peer_index);
        if capture.kind == CaptureKind::Ciphertext {
            let sender_index = if is_own { self.index } else { peer_index };
            let padding_length = leaked_levels_percent
                .and_then(|levels| levels.get(sender_index))
                .map_or(0, |[_, level]| usize::from(*level > PRIOR_PERCENT));
            let link_traffic = link.map(|link| &mut link.wiretap[usize::from(is_own)]);
            for traffic in link_traffic
                .into_iter()
                .chain(is_own.then_some(&mut self.traffic))
            {
                traffic.add_datagram(time_s, &capture.bytes, padding_length);
            }
            return;
        }
        let mut plaintext = &capture.bytes[LinkHeader::LENGTH..];
        while !plaintext.is_empty() {
            let frame = Frame::decode(&mut plaintext).expect("a simulated node sends valid frames");
            if let Frame::Epoch(frame) = &frame
                && let Some((index, level_percent)) = self.totals.handle_frame(time_s, frame)
            {
                disclosures.push(Disclosure::MembershipChange(index, level_percent));
            }
            if let (Some(link), Some(levels)) = (&mut link, leaked_levels_percent) {
                link.key_holder.dispatch.leaked_level_percent = Some(levels[peer_index][1]);
                link.key_holder.mixing.leaked_level_percent = Some(levels[peer_index][1]);
                link.key_holder.clearing.leaked_drop_points =
                    Some(levels[peer_index][0] - levels[peer_index][1]);
            }
            let mean_percent = self.totals.get_mean_percent();
            if let Some(link) = &mut link
                && let Some(level_percent) =
                    link.key_holder
                        .handle_frame(capture.direction, &frame, mean_percent)
            {
                disclosures.push(Disclosure::LastLink(peer_index, level_percent));
            }
        }
    }

    pub fn close_window(&mut self, context: &WindowContext) {
        for link in &mut self.links {
            let [averages, extremes, link_sums] = link.key_holder.dispatch.take_features();
            let [records, clearing, posteriors] = link.key_holder.clearing.take_features();
            let own_percent = context.levels_percent[self.index];
            // In the order of `FeatureSet`.
            let features = [
                context.setpoint_features.to_vec(),
                (link
                    .wiretap
                    .iter_mut()
                    .flat_map(TrafficStatistics::take_features))
                .collect(),
                context.all_link_features[link.peer_index].clone(),
                (self.totals).build_features(link.peer_index, context.time_s, own_percent),
                averages,
                extremes,
                link_sums,
                records,
                clearing,
                posteriors,
                link.key_holder.mixing.take_features(),
            ];
            link.windows.push(Window {
                level_percent: context.levels_percent[link.peer_index][1] as f32,
                features: features.map(|set| set.into_iter().map(|value| value as f32).collect()),
            });
        }
    }

    pub fn into_records(self, levels_percent: &[[f64; 2]]) -> impl Iterator<Item = LinkRecord> {
        self.links.into_iter().map(|link| LinkRecord {
            capacity_wh: link.key_holder.clearing.get_capacity_wh(),
            initial_percent: levels_percent[link.peer_index][0] as f32,
            windows: link.windows,
        })
    }
}
