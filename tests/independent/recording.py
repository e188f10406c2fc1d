"""Loads the traces of a run, and derives its components from the links and faults."""

import json
from dataclasses import dataclass, field
from functools import cached_property
from itertools import combinations, pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from scenario_files import (
    GATEWAY_IDS,
    STOP_ACTIONS,
    Fault,
    read_faults,
    read_json_lines,
    read_rows,
    read_setpoints,
    read_settings,
)

Floats = NDArray[np.float64]
Mask = NDArray[np.bool_]
DEADLINE_S = 10.0


class RecordKey(NamedTuple):
    """For a record with the pool, `site_b` is -1 minus its column `clearing`."""

    holder: int
    site_a: int
    site_b: int
    interval: int


class Statement(NamedTuple):
    metered_wh: float
    fair_share_wh: float
    carried_wh: float


def parse_site_b(row: dict[str, Any]) -> int:
    return -1 - int(row["clearing"]) if row["site_b"] == "pool" else int(row["site_b"])


@dataclass
class Result:
    """The outcome of one check. With `case_count` 0 the run did not exercise it."""

    case_count: int = 0
    violations: list[str] = field(default_factory=list)

    def require(self, condition: object, message: str) -> None:
        self.case_count += 1
        if not condition:
            self.violations.append(message)


@dataclass
class Phase:
    """A period in which no fault starts or ends. The masks are indexed like `site_ids`."""

    start_s: float
    end_s: float
    stopped: Mask
    connected: Mask
    islands: list[Mask]
    connected_gateways: set[str]


def separates(fault: Fault, first: str, second: str) -> bool:
    """Whether `fault` stops all traffic between two nodes."""
    if fault.action == "partition":
        return (first in fault.node_ids) != (second in fault.node_ids)
    is_total = fault.action in STOP_ACTIONS or (
        fault.action in ("loss", "loss_outbound") and fault.value >= 100
    )
    return is_total and (first in fault.node_ids or second in fault.node_ids)


def find_components(node_ids: set[str], links: list[tuple[str, str]]) -> list[set[str]]:
    neighbors: dict[str, set[str]] = {node_id: set() for node_id in node_ids}
    for first, second in links:
        neighbors[first].add(second)
        neighbors[second].add(first)
    components = []
    unvisited = set(node_ids)
    while unvisited:
        frontier = {unvisited.pop()}
        component: set[str] = set()
        while frontier:
            component |= frontier
            frontier = {
                other for node_id in frontier for other in neighbors[node_id]
            } - component
        unvisited -= component
        components.append(component)
    return components


def read_table(path: Path) -> Floats:
    return np.loadtxt(path, delimiter=",", skiprows=1, ndmin=2)


class Recording:
    """Per-site traces have the shape (len(sample_times_s), len(site_ids))."""

    def __init__(self, scenario_directory: Path, output_directory: Path) -> None:
        self.duration_s, self.interval_s = read_settings(scenario_directory)
        sites = read_table(scenario_directory / "sites.csv")
        sites = sites[np.argsort(sites[:, 0])]
        self.site_ids = [int(site_id) for site_id in sites[:, 0]]
        self.capacity_wh: Floats = sites[:, 1] * 1000
        self.max_charge_w: Floats = sites[:, 2] * 1000
        self.max_discharge_w: Floats = sites[:, 3] * 1000
        self.efficiency: Floats = np.sqrt(sites[:, 5] / 100)
        self.floor_w = 1e-4 * float(self.max_discharge_w.sum())
        self.site_links = [
            (row["site_a"], row["site_b"])
            for row in read_rows(scenario_directory / "links.csv")
        ]
        self.load_dispatch_traces(output_directory)
        self.load_settlement_traces(output_directory)
        self.disclosures = {
            str(path.relative_to(output_directory)): path.read_text(errors="replace")
            for pattern in ("logs/*.log", "responses/*")
            for path in output_directory.glob(pattern)
        }

    def load_dispatch_traces(self, directory: Path) -> None:
        self.gateway_links = [
            (row["gateway_id"], row["site_id"])
            for row in read_rows(directory / "gateway_links.csv")
        ]
        self.faults = read_faults(directory / "faults.csv")
        rows = read_setpoints(directory / "setpoints.csv")
        self.setpoints = rows[:1] + [
            new for old, new in pairwise(rows) if new[1] != old[1]
        ]
        power = read_table(directory / "power.csv")
        power = power[power[:, 0] <= self.duration_s]
        self.power_times_s: Floats = power[:, 0]
        self.total_power_w: Floats = power[:, 1]
        samples = read_table(directory / "batteries.csv")
        samples = samples[np.lexsort((samples[:, 1], samples[:, 0]))].reshape(
            -1, len(self.site_ids), 5
        )
        self.sample_times_s: Floats = samples[:, 0, 0]
        self.power_w: Floats = samples[:, :, 2]
        self.soc_percent: Floats = samples[:, :, 3]
        self.energy_wh: Floats = samples[:, :, 4]
        self.statuses = read_json_lines(directory / "status.jsonl")
        self.gateway_statuses = read_json_lines(*directory.glob("gateway-status.jsonl"))
        self.meter_readings = [
            row for path in directory.glob("meters.csv") for row in read_table(path)
        ]
        self.counters = json.loads((directory / "run.json").read_text())

    def parse_record_key(self, row: dict[str, Any]) -> RecordKey:
        return RecordKey(
            int(row["holder"]),
            int(row["site_a"]),
            parse_site_b(row),
            int(row["interval"]) - self.interval_offset,
        )

    def load_settlement_traces(self, directory: Path) -> None:
        """Intervals are renumbered so that interval 0 begins at time 0."""
        self.interval_offset: int = self.counters.get("interval_offset", 0)
        rows = read_rows(directory / "records.csv")
        self.records = {
            self.parse_record_key(row): float(row["energy_wh"]) for row in rows
        }
        self.saved_keys = {
            self.parse_record_key(row) for row in rows if row["state"] == "saved"
        }
        self.duplicate_count = len(rows) - len(self.records)
        rows = read_rows(directory / "statements.csv")
        self.statements = {
            (
                int(row["site_id"]),
                int(row["interval"]) - self.interval_offset,
            ): Statement(*(float(row[name]) for name in Statement._fields))
            for row in rows
        }
        self.duplicate_count += len(rows) - len(self.statements)
        self.saves = [
            (float(row["time_s"]), self.parse_record_key(row), float(row["energy_wh"]))
            for path in directory.glob("saves.csv")
            for row in read_rows(path)
            if row["time_s"] and row["state"] == "saved"
        ]
        self.snapshots = read_json_lines(*sorted(directory.glob("snapshots*.jsonl")))
        self.crash_images = read_json_lines(*directory.glob("crash-images*.jsonl"))
        for snapshot in (*self.snapshots, *self.crash_images):
            for row in (*snapshot["saved"], *snapshot.get("signed", ())):
                row[2] -= self.interval_offset
        self.signed_records = [
            row
            for path in directory.glob("signed-records.csv")
            for row in read_rows(path)
        ]
        self.signing_keys = {
            row["site_id"]: row["signing_key"]
            for path in directory.glob("keys.csv")
            for row in read_rows(path)
        }

    @property
    def interval_count(self) -> int:
        return int(self.duration_s // self.interval_s)

    @cached_property
    def fault_event_times_s(self) -> list[float]:
        times = {
            time_s for fault in self.faults for time_s in (fault.start_s, fault.end_s)
        }
        return sorted(time_s for time_s in times if time_s < self.duration_s)

    @cached_property
    def phases(self) -> list[Phase]:
        edges = sorted({0.0, *self.fault_event_times_s, self.duration_s})
        return [self.build_phase(start_s, end_s) for start_s, end_s in pairwise(edges)]

    def build_mask(self, node_ids: set[str]) -> Mask:
        return np.isin(
            self.site_ids,
            [int(node_id) for node_id in node_ids if node_id not in GATEWAY_IDS],
        )

    def build_phase(self, start_s: float, end_s: float) -> Phase:
        active = [
            fault for fault in self.faults if fault.start_s <= start_s < fault.end_s
        ]
        stopped = {
            node_id
            for fault in active
            if fault.action in STOP_ACTIONS
            for node_id in fault.node_ids
        }
        links = [
            link
            for link in (
                *self.site_links,
                *self.gateway_links,
                *combinations(GATEWAY_IDS, 2),
            )
            if not any(separates(fault, *link) for fault in active)
        ]
        components = find_components(
            {*map(str, self.site_ids), *GATEWAY_IDS} - stopped, links
        )
        holder = next(
            (
                nodes
                for nodes in components
                if len(nodes.intersection(GATEWAY_IDS)) >= 2
            ),
            set(),
        )
        islands = [
            self.build_mask(nodes)
            for nodes in components
            if nodes is not holder and nodes - set(GATEWAY_IDS)
        ]
        return Phase(
            start_s,
            end_s,
            self.build_mask(stopped),
            self.build_mask(holder),
            islands,
            holder.intersection(GATEWAY_IDS),
        )

    def find_phase(self, time_s: float) -> Phase:
        return next(
            (phase for phase in self.phases if time_s < phase.end_s), self.phases[-1]
        )

    def find_stable_phase(self, time_s: float) -> Phase | None:
        """Returns the phase at `time_s` if it began at least DEADLINE_S earlier."""
        phase = self.find_phase(time_s)
        return phase if phase.start_s + DEADLINE_S <= time_s < phase.end_s else None

    def find_stopped_sites(self, start_s: float, end_s: float) -> Mask:
        """Returns the sites that are stopped at some time between `start_s` and `end_s`."""
        masks = [
            phase.stopped
            for phase in self.phases
            if phase.start_s < end_s and phase.end_s > start_s
        ]
        return np.array(np.any(masks, axis=0))

    def compute_moved_energy(self, start_s: float, end_s: float) -> Floats:
        """Returns each site's charged plus discharged energy in Wh."""
        rows = slice(self.find_sample_index(start_s), self.find_sample_index(end_s) + 1)
        return np.array(np.abs(np.diff(self.energy_wh[rows], axis=0)).sum(axis=0))

    def find_sample_index(self, time_s: float) -> int:
        """Returns the index of the last sample at or before `time_s`, or 0."""
        return max(0, int(np.searchsorted(self.sample_times_s, time_s, "right")) - 1)

    def get_commands_w(self, times_s: Floats) -> Floats:
        change_times_s, values_w = zip(*self.setpoints, strict=True)
        return np.array([0.0, *values_w])[
            np.searchsorted(change_times_s, times_s, "right")
        ]
