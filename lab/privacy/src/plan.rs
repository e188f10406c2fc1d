//! The fleets of an audit, and its division into shards that run on different machines.

use crate::experiment::observe_fleet;
use crate::record::FleetRecord;
use crate::regression::FOLD_COUNT;
use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;

/// Small fleets favor the observer: one site is a larger part of the totals.
const FLEET_SIZES: [usize; 3] = [16, 12, 8];
const MEAN_FLEET_SIZE: usize = 12;
pub(crate) const FULL_SITE_COUNT: usize = 1000;
const FULL_DURATION_S: u32 = 86_400;
const MAX_CONTROL_SITE_COUNT: usize = 240;
const MAX_CONTROL_DURATION_S: u32 = 1230;

/// What the observers of a fleet get to see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Masking {
    /// The product's traffic.
    Full,
    /// A control, in which the experiment hands them what the masks hide.
    Unmasked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditPlan {
    /// The least number of observed sites.
    pub site_count: usize,
    pub duration_s: u32,
    pub seed: u64,
    pub settlement_interval_s: u32,
    /// Links each site to two others instead of 4 to 8, which leaves the fewest masks.
    pub is_cycle: bool,
}

/// Selects every `count`-th fleet, starting at `index`.
#[derive(Clone, Copy, Debug)]
pub struct ShardIndex {
    pub index: usize,
    pub count: usize,
}

impl ShardIndex {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
}

impl FromStr for ShardIndex {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()))
            .filter(|(index, count)| index < count)
            .map(|(index, count)| Self { index, count })
            .ok_or("expected INDEX/COUNT with INDEX from 0 to COUNT - 1")
    }
}

/// The records of some or all fleets of one audit.
#[derive(Serialize, Deserialize)]
pub struct Shard {
    pub(crate) plan: AuditPlan,
    /// Keyed by the index in [`AuditPlan::list_fleets`].
    records: BTreeMap<usize, FleetRecord>,
}

impl AuditPlan {
    pub(crate) fn get_duration_s(&self, masking: Masking) -> u32 {
        match masking {
            Masking::Full => self.duration_s,
            Masking::Unmasked => self.duration_s.min(MAX_CONTROL_DURATION_S),
        }
    }

    /// Describes a plan that is smaller than the one for which the bounds are stated.
    pub fn describe_shortfall(&self) -> Option<String> {
        (self.site_count < FULL_SITE_COUNT || self.duration_s < FULL_DURATION_S).then(|| {
            format!(
                "This run covers {} s of traffic for {} sites. The bounds are stated for a day: \
                 --duration {FULL_DURATION_S} --sites {FULL_SITE_COUNT}",
                self.duration_s, self.site_count
            )
        })
    }

    /// The masking and size of each fleet: those of the product, then those of the controls.
    fn list_fleets(&self) -> Vec<(Masking, usize)> {
        let control_site_count = self.site_count.min(MAX_CONTROL_SITE_COUNT);
        let variants = [
            (Masking::Full, self.site_count),
            (Masking::Unmasked, control_site_count),
        ];
        let list_variant = |(masking, site_count): (Masking, usize)| {
            let fleet_count = site_count.div_ceil(MEAN_FLEET_SIZE).max(FOLD_COUNT);
            let sizes = FLEET_SIZES.into_iter().cycle().take(fleet_count);
            sizes.map(move |size| (masking, size))
        };
        variants.into_iter().flat_map(list_variant).collect()
    }

    /// Simulates the shard's fleets on the rayon thread pool.
    pub fn run_shard(&self, shard: ShardIndex) -> Result<Shard> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        let mut jobs: Vec<_> = (self.list_fleets().into_iter().enumerate())
            .map(|(index, (masking, size))| (index, masking, size, rng.random()))
            .collect();
        // The longest jobs start first, so that all threads and shards finish at about the same time.
        jobs.sort_by_key(|&(_, masking, size, _)| {
            std::cmp::Reverse(size as u64 * u64::from(self.get_duration_s(masking)))
        });
        let own_jobs = jobs.into_iter().skip(shard.index).step_by(shard.count);
        let records = own_jobs.par_bridge().map(|(index, masking, size, seed)| {
            let record = observe_fleet(self, size, masking, seed)?;
            log::debug!("observed fleet {index}: {size} sites, masking {masking:?}");
            Ok((index, record))
        });
        Ok(Shard {
            plan: *self,
            records: records.collect::<Result<_>>()?,
        })
    }
}

impl Shard {
    pub fn save(&self, path: &Path) -> Result<()> {
        fs::write(path, postcard::to_stdvec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads shard files of one audit into one shard.
    pub fn merge_files(paths: &[PathBuf]) -> Result<Self> {
        let mut merged: Option<Self> = None;
        for path in paths {
            let name = path.display();
            let bytes = fs::read(path).with_context(|| format!("cannot read {name}"))?;
            let mut shard: Self = postcard::from_bytes(&bytes)
                .with_context(|| format!("{name} is not a shard of an audit"))?;
            if let Some(mut earlier) = merged {
                let (plan, expected) = (shard.plan, earlier.plan);
                ensure!(
                    plan == expected,
                    "{name} has {plan:?}, expected {expected:?}"
                );
                shard.records.append(&mut earlier.records);
            }
            merged = Some(shard);
        }
        merged.context("no shard file is given")
    }

    /// Removes the records of all fleets with `masking`. Fails if any of them is missing.
    pub(crate) fn take_records(&mut self, masking: Masking) -> Result<Vec<FleetRecord>> {
        let fleets = self.plan.list_fleets().into_iter().enumerate();
        (fleets.filter(|(_, fleet)| fleet.0 == masking))
            .map(|(index, _)| {
                (self.records.remove(&index))
                    .with_context(|| format!("a shard is missing: none contains fleet {index}"))
            })
            .collect()
    }
}
