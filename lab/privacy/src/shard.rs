//! The division of an audit into shards that run on different machines.

use crate::experiment::observe_fleet;
use crate::plan::{AuditPlan, Masking};
use crate::record::FleetRecord;
use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;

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

impl Shard {
    /// Simulates the shard's fleets on the rayon thread pool.
    pub fn simulate(plan: &AuditPlan, shard: ShardIndex) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(plan.seed);
        let mut jobs: Vec<_> = (plan.list_fleets().into_iter().enumerate())
            .map(|(index, (masking, size))| (index, masking, size, rng.random()))
            .collect();
        // The longest jobs start first, so that all threads and shards finish at about the same time.
        jobs.sort_by_key(|&(_, masking, size, _)| {
            std::cmp::Reverse(size as u64 * u64::from(plan.get_duration_s(masking)))
        });
        let own_jobs = jobs.into_iter().skip(shard.index).step_by(shard.count);
        let records = own_jobs.par_bridge().map(|(index, masking, size, seed)| {
            let record = observe_fleet(plan, size, masking, seed)?;
            log::debug!("observed fleet {index}: {size} sites, masking {masking:?}");
            Ok((index, record))
        });
        Ok(Self {
            plan: *plan,
            records: records.collect::<Result<_>>()?,
        })
    }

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
