//! Seeded random faults. `SETTLEMENT_SEEDS=100..200` selects other seeds than the default ones.

use crate::SECOND_OF_SHARE_WH;
use crate::checks::{History, assert_settled, finish_run};
use crate::harness::{Fleet, build_ring};
use nexbridge_settlement_v1::MemoryDisk;
use rand::Rng;

const SITE_COUNT: usize = 10;
const STEP_MS: u64 = 250;

fn heal_site(fleet: &mut Fleet, index: usize) {
    fleet.start_site(index);
    let site = &mut fleet.sites[index];
    (site.is_paused, site.partition) = (false, 0);
    site.disk.set_full(false);
}

/// Whether the site has caught up on all links since it lost its disk.
fn has_recovered(fleet: &Fleet, index: usize, interval: u32) -> bool {
    let summary = fleet.sites[index].disk.read_view().map(|view| view.summary);
    summary.is_some_and(|summary| summary.get_saved_interval() > Some(interval))
}

fn run_seed(seed: u64) {
    let mut fleet = Fleet::new(SITE_COUNT, &build_ring(SITE_COUNT, &[1, 3]), seed);
    fleet.loss_probability = [0.02, 0.1][seed as usize % 2];
    let mut history = History::default();
    let mut old_disks = vec![MemoryDisk::new(); SITE_COUNT];
    let mut last_disk_loss = None;
    let mut fault_counts = [0u32; SITE_COUNT];
    let mut recoveries: Vec<(u64, usize)> = Vec::new();
    fleet.run_for(5_000);
    while fleet.get_time_ms() < 120_000 {
        fleet.run_for(STEP_MS);
        let now_ms = fleet.get_time_ms();
        for (_, index) in recoveries.extract_if(.., |(time_ms, _)| *time_ms <= now_ms) {
            heal_site(&mut fleet, index);
        }
        if !fleet.rng.random_bool(0.2) {
            continue;
        }
        history.observe_ledgers(&fleet);
        let index = fleet.rng.random_range(0..SITE_COUNT);
        let may_lose_disk =
            last_disk_loss.is_none_or(|(index, interval)| has_recovered(&fleet, index, interval));
        let mut victims = vec![index];
        match fleet.rng.random_range(0..8) {
            0 => fleet.sites[index].is_paused = true,
            1 => {
                victims.extend((1..4).map(|offset| (index + offset) % SITE_COUNT));
                victims
                    .iter()
                    .for_each(|index| fleet.sites[*index].partition = 1);
            }
            2 => fleet.sites[index].disk.set_full(true),
            3 => old_disks[index] = fleet.sites[index].disk.copy_contents(),
            kind @ (4 | 5) if may_lose_disk => {
                fleet.kill_site(index);
                fleet.sites[index].disk = match kind {
                    4 => MemoryDisk::new(),
                    _ => old_disks[index].copy_contents(),
                };
                last_disk_loss = Some((index, (now_ms / 10_000) as u32));
            }
            _ => fleet.kill_site(index),
        }
        let end_ms = now_ms + fleet.rng.random_range(0..8_000);
        for index in victims {
            fault_counts[index] += 1;
            recoveries.push((end_ms, index));
        }
    }
    (0..SITE_COUNT).for_each(|index| heal_site(&mut fleet, index));
    fleet.run_for(3_000);
    let last = finish_run(&mut fleet, 1, 15_000);
    // The time of each fault is known to about a second, and the errors are independent.
    let fault_count = f64::from(*fault_counts.iter().max().unwrap());
    assert_settled(&fleet, last, 2.0 * fault_count.sqrt() * SECOND_OF_SHARE_WH);
    history.assert_nothing_lost(&fleet);
}

#[test]
fn promises_hold_under_random_faults() {
    let seeds = std::env::var("SETTLEMENT_SEEDS").unwrap_or("0..8".into());
    let (first, end) = seeds
        .split_once("..")
        .expect("SETTLEMENT_SEEDS must be FIRST..END");
    let failed_seeds: Vec<u64> = (first.parse().unwrap()..end.parse().unwrap())
        .filter(|seed| std::panic::catch_unwind(|| run_seed(*seed)).is_err())
        .collect();
    assert_eq!(failed_seeds, [0; 0]);
}
