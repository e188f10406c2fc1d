//! The net energy that the fleet moves while no site is connected, as after a crash in an island.
//!
//! It is nobody's share of the command, but positions sum to zero only if the sites bear it. They do
//! so by capacity and time in service, from the first clearing with every site on.

use super::Run;

#[derive(Clone, Copy, Default)]
struct Part {
    /// Capacity times connected time.
    service_wh_s: f64,
    /// The extremes of the site's part since it was last certain to be booked.
    min_wh: f64,
    max_wh: f64,
}

pub(super) struct UnassignedEnergy {
    energy_wh: f64,
    /// By site index.
    parts: Vec<Part>,
}

impl UnassignedEnergy {
    pub fn new(run: &Run) -> Self {
        Self {
            energy_wh: 0.0,
            parts: vec![Part::default(); run.scenario.sites.len()],
        }
    }

    /// `is_complete` is whether every site takes part in the interval's clearing.
    pub fn add_interval(&mut self, run: &Run, start_s: f64, end_s: f64, is_complete: bool) {
        for segment in run.topology.get_segments(start_s, end_s.next_down()) {
            let (from_s, to_s) = (segment.start_s.max(start_s), segment.end_s.min(end_s));
            let connected = segment.expand_connected();
            if !connected.contains(&true) {
                self.energy_wh += run.integrate_power_wh(from_s, to_s);
            }
            let sites = self.parts.iter_mut().zip(&run.scenario.sites);
            for ((part, site), _) in sites
                .zip(connected)
                .filter(|(_, is_connected)| *is_connected)
            {
                part.service_wh_s += site.nameplate.capacity.0 as f64 * (to_s - from_s);
            }
        }
        let service_wh_s: f64 = self.parts.iter().map(|part| part.service_wh_s).sum();
        for part in &mut self.parts {
            let part_wh = self.energy_wh * part.service_wh_s / service_wh_s.max(1.0);
            (part.min_wh, part.max_wh) = match is_complete {
                true => (part_wh, part_wh),
                false => (part.min_wh.min(part_wh), part.max_wh.max(part_wh)),
            };
        }
    }

    /// The part that the site may have booked which is nearest to `stated_wh`.
    pub fn find_nearest_part_wh(&self, site_index: usize, stated_wh: f64) -> f64 {
        let part = self.parts[site_index];
        stated_wh.clamp(part.min_wh, part.max_wh)
    }
}
