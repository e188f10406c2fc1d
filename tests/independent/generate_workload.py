"""Writes a scenario with uneven batteries, irregular setpoints and overlapping faults."""

import argparse
import random
from pathlib import Path
from typing import NamedTuple

from fault_profiles import FAULT_PROFILES, INTERVAL_S, Mesh
from scenario_files import write_faults, write_rows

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


def draw_mesh(rng: random.Random, site_ids: list[int]) -> Mesh:
    """Returns each site's neighbors: two random cycles, then random links up to degree 8."""
    neighbors: Mesh = {site_id: set() for site_id in site_ids}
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
    # The last interval has no fault, so that the carried balances are due.
    faults = FAULT_PROFILES[profile](rng, neighbors, duration_s - INTERVAL_S - 4)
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
        choices=FAULT_PROFILES,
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
