"""Draws the faults of each workload profile."""

import math
import random
from collections.abc import Callable
from functools import partial

from scenario_files import (
    DISK_ACTIONS,
    GATEWAY_IDS,
    METER_ACTIONS,
    STOP_ACTIONS,
    Fault,
)

INTERVAL_S = 30
# Each site's neighbors.
Mesh = dict[int, set[int]]


def draw_disk_losses(
    rng: random.Random, neighbors: Mesh, eligible: set[int], count: int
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
    rng: random.Random, neighbors: Mesh, end_s: float, actions: list[str]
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


def draw_period(rng: random.Random, end_s: float) -> tuple[float, float]:
    """Returns a fault's start and end. Half of the starts are near the end of an interval."""
    boundary_s = rng.randrange(INTERVAL_S, int(end_s) - 10, INTERVAL_S)
    start_s = boundary_s + rng.choice([rng.uniform(-1, 7), rng.uniform(-23, -1)])
    length_s = rng.choice([rng.uniform(0.5, 4), rng.uniform(11, 45)])
    return start_s, min(start_s + length_s, end_s)


def find_holder(neighbors: Mesh, site_id: int, counterparty_id: int) -> int:
    """Returns the holder of third copies, as docs/settlement.md defines it."""
    return min(neighbors[site_id], key=lambda other: (other <= counterparty_id, other))


def has_surviving_copies(neighbors: Mesh, lost_ids: set[int]) -> bool:
    """Whether every site has a neighbor, and every link an end or a holder, outside `lost_ids`."""
    return all(
        neighbors[first] - lost_ids
        and all(
            {
                find_holder(neighbors, first, second),
                find_holder(neighbors, second, first),
            }
            - lost_ids
            for second in neighbors[first] & lost_ids
        )
        for first in lost_ids
    )


def draw_group_disk_faults(
    rng: random.Random, neighbors: Mesh, end_s: float
) -> list[Fault]:
    """Draws disk losses of connected or scattered groups of up to a quarter of the sites."""
    faults = draw_faults(rng, neighbors, end_s, ["kill", "pause"])[::3]
    lost_ids: set[int] = set()
    for _ in range(3):
        group: set[int] = set()
        is_connected = rng.random() < 0.5
        for _ in range(math.ceil(rng.uniform(0.03, 0.25) * len(neighbors))):
            adjacent_ids = {other for site_id in group for other in neighbors[site_id]}
            site_id = rng.choice(sorted(is_connected and adjacent_ids or neighbors))
            if has_surviving_copies(neighbors, lost_ids | {site_id}):
                group.add(site_id)
                lost_ids.add(site_id)
        start_s, restart_s = draw_period(rng, end_s)
        if group:
            faults.append(
                Fault(
                    start_s,
                    rng.choice(DISK_ACTIONS),
                    frozenset(map(str, group)),
                    restart_s,
                )
            )
    return faults


def draw_outage_faults(
    rng: random.Random, neighbors: Mesh, end_s: float
) -> list[Fault]:
    """Draws an outage of all sites, and up to 5% of them that never return."""
    site_ids = [str(site_id) for site_id in sorted(neighbors)]
    start_s, _ = draw_period(rng, end_s - 3 * INTERVAL_S)
    restart_s = start_s + rng.choice([rng.uniform(1, 20), rng.uniform(30, 65)])
    node_ids = frozenset([*site_ids, *GATEWAY_IDS[: rng.choice([0, 3])]])
    late_ids = frozenset(rng.sample(site_ids, len(site_ids) // 5))
    return [
        Fault(start_s, "kill", node_ids, restart_s),
        Fault(start_s, "kill", late_ids, restart_s + rng.uniform(0, 15)),
        *(
            Fault(
                rng.choice([start_s, draw_period(rng, end_s - INTERVAL_S)[0]]),
                "kill",
                frozenset([site_id]),
                math.inf,
            )
            for site_id in rng.sample(
                site_ids, rng.randint(1, max(1, len(site_ids) // 20))
            )
        ),
    ]


def draw_device_faults(
    rng: random.Random, neighbors: Mesh, end_s: float
) -> list[Fault]:
    """Draws meter faults, clock skew and one-way loss. No site has two meter faults."""
    faults = draw_faults(rng, neighbors, end_s, ["kill", "pause", "partition"])[::2]
    site_ids = [
        str(site_id) for site_id in rng.sample(sorted(neighbors), len(neighbors))
    ]
    for index, action in enumerate(METER_ACTIONS * 2):
        start_s, stop_s = draw_period(rng, end_s - 6)
        faults.append(Fault(start_s, action, frozenset(site_ids[index::20]), stop_s))
    for action in ("clock_skew", "loss_outbound") * 2:
        start_s, stop_s = draw_period(rng, end_s)
        node_ids = [
            *rng.sample(
                site_ids, math.ceil(rng.choice([0.02, 0.1, 0.4]) * len(site_ids))
            ),
            *rng.sample(GATEWAY_IDS, rng.choice([0, 1])),
        ]
        skew_s = round(rng.choice([-1, 1]) * 10 ** rng.uniform(0, 3.5), 1)
        value = skew_s if action == "clock_skew" else 100
        faults.append(Fault(start_s, action, frozenset(node_ids), stop_s, value))
    return faults


def draw_restore_faults(
    rng: random.Random, neighbors: Mesh, end_s: float
) -> list[Fault]:
    """Draws repeated disk losses of sites that are not adjacent, while others crash during signing."""
    restored_ids: set[int] = set()
    for site_id in rng.sample(sorted(neighbors), len(neighbors)):
        if not neighbors[site_id] & restored_ids:
            restored_ids.add(site_id)
    faults = []
    for actions, site_ids, count in (
        (DISK_ACTIONS, sorted(restored_ids), 10),
        (("kill", "pause", "partition"), sorted(neighbors), 8),
    ):
        for _ in range(count):
            start_s, restart_s = draw_period(rng, end_s)
            selected = rng.sample(site_ids, math.ceil(0.04 * len(neighbors)))
            faults.append(
                Fault(
                    start_s,
                    rng.choice(actions),
                    frozenset(map(str, selected)),
                    restart_s,
                )
            )
    return faults


# The last parameter is the time by which every temporary fault ends.
FAULT_PROFILES: dict[str, Callable[[random.Random, Mesh, float], list[Fault]]] = {
    "all-faults": partial(draw_faults, actions=[*STOP_ACTIONS, "partition", "loss"]),
    "process-faults": partial(draw_faults, actions=[*STOP_ACTIONS]),
    "disk-faults": draw_group_disk_faults,
    "restores": draw_restore_faults,
    "outage": draw_outage_faults,
    "device-faults": draw_device_faults,
    "balance": lambda *_: [],
}
