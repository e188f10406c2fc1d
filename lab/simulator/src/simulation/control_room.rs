//! What the command campaign reads from a simulation.

use super::Simulation;
use crate::clock::TimeBase;
use crate::commands::history::{BatterySample, Sample};
use nexbridge_types::{Instant, SecretKey};

impl Simulation<'_> {
    /// Makes every process replicate stops and manifest updates. Must precede [`Self::advance_to`].
    pub(crate) fn enable_command_services(&mut self) {
        let manifest = self.world.manifest.clone();
        for member in &manifest.members {
            self.update_host(member.id, |host, _| {
                host.install_manifest(manifest.clone(), None)
            });
        }
    }

    pub(crate) fn get_time(&self) -> (Instant, TimeBase) {
        (self.now, self.world.time_base)
    }

    pub(crate) fn get_time_s(&self) -> f64 {
        self.world.time_base.to_seconds(self.now)
    }

    /// Returns those of the authority and of the first operator.
    pub(crate) fn get_secrets(&self) -> (&SecretKey, &SecretKey) {
        (&self.authority_secret, &self.operator.secret)
    }

    /// Returns the manifest revisions on the disks of the sites, and on those of the gateways.
    pub(crate) fn list_stored_revisions(&self) -> (Vec<u64>, Vec<u64>) {
        let list_revisions = |is_gateway| {
            (self.iterate_hosts())
                .filter(|host| host.id.is_gateway() == is_gateway)
                .map(|host| 1 + host.disk.directory.manifest_updates.len() as u64)
                .collect()
        };
        (list_revisions(false), list_revisions(true))
    }

    pub(crate) fn take_sample(&mut self) -> Sample {
        let (now, statuses) = (self.now, self.fetch_statuses());
        let stopped_gateway_count = statuses
            .iter()
            .filter(|status| status.stop.is_some())
            .count();
        let batteries = self.scenario.sites.iter().map(|site| BatterySample {
            site_id: site.id,
            power: self.inspect_battery(site.id).get_power(),
            commanded_power: self.update_host(site.id, |host, _| host.get_commanded_power(now)),
        });
        Sample {
            batteries: batteries.collect(),
            time_s: self.get_time_s(),
            stopped_gateway_count,
            is_time_anchored: statuses.iter().all(|status| status.clocks.is_anchored),
            released_gateway_count: statuses.len() - stopped_gateway_count,
        }
    }
}
