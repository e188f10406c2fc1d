//! The local times that occur twice, at the end of daylight saving time.

use super::TimeError;
use nexbridge_types::FleetTime;

/// The two differ for a local time that occurs twice.
#[derive(Clone, Copy)]
pub(super) struct Candidates {
    pub earlier: FleetTime,
    pub later: FleetTime,
}

type Start = Result<Candidates, TimeError>;

fn is_repeated(start: &Start) -> bool {
    start.is_ok_and(|start| start.earlier != start.later)
}

/// Returns the times of `run` if exactly one choice of its candidates makes them ascend.
fn resolve_ascending_run(run: &[Candidates]) -> Option<Vec<FleetTime>> {
    let mut indexes = (1..run.len()).filter(|&index| run[index].earlier <= run[index - 1].earlier);
    let first_later_index = indexes.next().filter(|_| indexes.next().is_none())?;
    let (earlier, later) = run.split_at(first_later_index);
    let earlier = earlier.iter().map(|start| start.earlier);
    Some(Vec::from_iter(
        earlier.chain(later.iter().map(|start| start.later)),
    ))
}

/// `neighbors` are the times of the rows before and after `run`. The nearer one shows the direction of the list.
fn resolve_run(run: &[Candidates], neighbors: [Option<FleetTime>; 2]) -> Option<Vec<FleetTime>> {
    let first = run[0].earlier;
    let ascending = resolve_ascending_run(run);
    let descending = resolve_ascending_run(&Vec::from_iter(run.iter().rev().copied()))
        .map(|times| times.into_iter().rev().collect());
    let directions = [
        neighbors[0].map(|time| (time, time > first)),
        neighbors[1].map(|time| (time, time < first)),
    ];
    match (directions.into_iter().flatten()).min_by_key(|(time, _)| time.0.abs_diff(first.0)) {
        Some((_, true)) => descending,
        Some((_, false)) => ascending,
        None => ascending.xor(descending),
    }
}

/// Returns one result for each of `starts`. A repeated time needs consecutive rows that list both hours.
pub(super) fn resolve_repeated_times(starts: &[Start]) -> Vec<Result<FleetTime, TimeError>> {
    let mut times = Vec::new();
    for run in starts.chunk_by(|first, second| is_repeated(first) && is_repeated(second)) {
        if !is_repeated(&run[0]) {
            times.push(run[0].map(|start| start.earlier));
            continue;
        }
        let neighbors = [times.len().checked_sub(1), Some(times.len() + run.len())]
            .map(|index| Some(starts.get(index?)?.ok()?.earlier));
        match resolve_run(&Vec::from_iter(run.iter().flatten().copied()), neighbors) {
            Some(run_times) => times.extend(run_times.into_iter().map(Ok)),
            None => times.extend(run.iter().map(|_| Err(TimeError::Repeated))),
        }
    }
    times
}
