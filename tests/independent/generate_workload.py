"""Writes a scenario with uneven batteries, irregular setpoints and overlapping faults."""

import argparse
import random
from pathlib import Path
from typing import NamedTuple

from scenario_files import GATEWAY_IDS, STOP_ACTIONS, Fault, write_faults, write_rows

INTERVAL_S = 30
# The initial level of one site without power limits, which therefore never changes.
CANARY_PERCENT = 61.37


class Battery(NamedTuple):
    site_id: int
    capacity_kwh: int
    max_charge_kw: int
    max_discharge_kw: int
    initial_soc_percent: float
    round_trip_efficiency_percent: int


def draw_battery(rng: random.Random, site_id: int, is_narrow: bool) -> Battery:
    capacity = round(500 * 8 ** rng.random() ** 1.5)
    charge, discharge = (round(capacity * 0.25 * 4 ** rng.random()) for _ in range(2))
    if is_narrow:
        # At most 30 s from the 2-point band at the battery's own power limit.
        reach = 1.95 + min(charge, discharge) / capacity * 100 * 30 / 3600
        level = 43 + rng.uniform(-reach, reach)
    else:
        level = rng.choices(
            [rng.uniform(10, 90), rng.uniform(0, 3), rng.uniform(97, 100)], [18, 1, 1]
        )[0]
        charge, discharge = (
            limit * (rng.random() > 0.02) for limit in (charge, discharge)
        )
    return Battery(
        site_id, capacity, charge, discharge, round(level, 2), rng.randint(80, 97)
    )


def draw_mesh(rng: random.Random, site_ids: list[int]) -> dict[int, set[int]]:
    """Returns each site's neighbors: two random cycles, then random links up to degree 8."""
    neighbors: dict[int, set[int]] = {site_id: set() for site_id in site_ids}
    pairs = []
    for _ in range(2):
        order = rng.sample(site_ids, len(site_ids))
        pairs += list(zip(order, order[1:] + order[:1], strict=True))
    pairs += [(rng.choice(site_ids), rng.choice(site_ids)) for _ in site_ids]
    for first, second in pairs:
        if first != second and max(len(neighbors[first]), len(neighbors[second])) < 8:
            neighbors[first].add(second)
            neighbors[second].add(first)
    return neighbors


def draw_setpoints(
    rng: random.Random, batteries: list[Battery], duration_s: int, is_narrow: bool
) -> list[tuple[float, float]]:
    rating_mw = sum(battery.max_discharge_kw for battery in batteries) / 1000
    share_limit_mw = 0.24 * sum(battery.capacity_kwh for battery in batteries) / 1000
    setpoints = []
    time_s = 0.0
    while time_s < duration_s:
        magnitudes = [
            0,
            rating_mw * 10 ** rng.uniform(-4, -1.5),
            share_limit_mw * rng.random() ** 2,
        ]
        if not is_narrow:
            magnitudes += [
                rating_mw * rng.uniform(0.3, 0.9),
                rating_mw * rng.uniform(0.9, 20),
            ]
        setpoints.append(
            (round(time_s, 3), round(rng.choice(magnitudes) * rng.choice([-1, 1]), 6))
        )
        time_s += rng.choice(
            [rng.uniform(0.2, 2), rng.uniform(2, 11), rng.uniform(11, 28)]
        )
    return setpoints


def draw_disk_losses(
    rng: random.Random, neighbors: dict[int, set[int]], eligible: set[int], count: int
) -> list[int]:
    """Draws sites that are at least three hops apart, and one neighbor of the first."""
    selected: list[int] = []
    while eligible and len(selected) < count:
        group = [rng.choice(sorted(eligible))]
        if count > 1 and not selected:
            group.append(min(neighbors[group[0]]))
        selected += group
        for site_id in group:
            for neighbor in neighbors[site_id]:
                eligible -= neighbors[neighbor] | {neighbor}
    return selected


def draw_faults(
    rng: random.Random, neighbors: dict[int, set[int]], end_s: float, actions: list[str]
) -> list[Fault]:
    """Draws bursts of overlapping faults. Most begin near the end of an interval."""
    site_ids = sorted(neighbors)
    eligible = set(site_ids)
    faults = []
    pending_actions: list[str] = []
    for boundary_s in range(INTERVAL_S, int(end_s) - 10, INTERVAL_S):
        burst_s = boundary_s + rng.choice(
            [rng.uniform(-1, 1.5), rng.uniform(1.5, 6), rng.uniform(-15, 0)]
        )
        for _ in range(rng.randint(2, 3)):
            pending_actions = pending_actions or rng.sample(actions, len(actions))
            action = pending_actions.pop()
            fraction = rng.choice(
                [0.1, 0.5, 0.7] if action == "partition" else [0, 0.02, 0.1, 0.25]
            )
            count = max(1, round(fraction * len(site_ids)))
            if action in ("wipe", "rollback"):
                selected = draw_disk_losses(
                    rng, neighbors, eligible, min(count, 2 + len(site_ids) // 200)
                )
            else:
                selected = rng.sample(site_ids, count)
            node_ids = frozenset(
                [
                    *map(str, selected),
                    *rng.sample(GATEWAY_IDS, rng.choice([0, 0, 0, 1, 1, 2])),
                ]
            )
            start_s = burst_s + rng.choice([0, rng.uniform(0, 3)])
            length_s = rng.choice(
                [0.2, rng.uniform(0.5, 4), rng.uniform(11, 16), rng.uniform(14, 40)]
            )
            if node_ids:
                value = rng.choice([10, 20]) if action == "loss" else 0
                faults.append(
                    Fault(
                        start_s, action, node_ids, min(start_s + length_s, end_s), value
                    )
                )
    return faults


def write_workload(
    directory: Path, seed: int, site_count: int, duration_s: int, profile: str
) -> None:
    rng = random.Random(seed)
    is_narrow = profile == "balance"
    site_ids = sorted(rng.sample(range(3 * site_count), site_count))
    batteries = [draw_battery(rng, site_id, is_narrow) for site_id in site_ids]
    if not is_narrow:
        batteries[-1] = Battery(site_ids[-1], 1000, 0, 0, CANARY_PERCENT, 90)
    neighbors = draw_mesh(rng, site_ids)
    actions = [
        *STOP_ACTIONS,
        *(["partition", "loss"] if profile == "all-faults" else []),
    ]
    # The last interval has no fault, so that the carried balances are due.
    faults = (
        []
        if is_narrow
        else draw_faults(rng, neighbors, duration_s - INTERVAL_S - 4, actions)
    )
    links = [
        (first, second)
        for first in site_ids
        for second in sorted(neighbors[first])
        if first < second
    ]
    directory.mkdir(parents=True, exist_ok=True)
    write_rows(directory / "sites.csv", ",".join(Battery._fields), batteries)
    write_rows(directory / "links.csv", "site_a,site_b", links)
    write_rows(
        directory / "setpoints.csv",
        "time_s,power_mw",
        draw_setpoints(rng, batteries, duration_s, is_narrow),
    )
    write_faults(directory / "faults.csv", faults)
    (directory / "scenario.toml").write_text(
        f"duration_s = {duration_s}\nloss_percent = 2\nround_trip_ms = 40\n"
        f"jitter_ms = 10\nsettlement_interval_s = {INTERVAL_S}\n"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--sites", type=int, default=200)
    parser.add_argument("--duration", type=int, default=180, help="a multiple of 30 s")
    parser.add_argument(
        "--profile",
        choices=["all-faults", "process-faults", "balance"],
        default="all-faults",
    )
    options = parser.parse_args()
    write_workload(
        options.directory,
        options.seed,
        options.sites,
        options.duration,
        options.profile,
    )
