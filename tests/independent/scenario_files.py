"""Reads and writes the scenario formats with the standard library only."""

import csv
import json
import math
import tomllib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

GATEWAY_IDS = ("g0", "g1", "g2")
STOP_ACTIONS = ("kill", "pause", "wipe", "rollback")
DISK_ACTIONS = ("wipe", "rollback")
METER_ACTIONS = ("meter_zero", "meter_reset", "meter_rollover")


@dataclass(frozen=True)
class Fault:
    start_s: float
    action: str
    node_ids: frozenset[str]
    end_s: float
    value: float = 0.0


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def write_rows(path: Path, header: str, rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", newline="") as file:
        file.write(header + "\n")
        csv.writer(file, lineterminator="\n").writerows(rows)


def read_json_lines(*paths: Path) -> list[Any]:
    return [
        json.loads(line) for path in paths for line in path.read_text().splitlines()
    ]


def read_settings(scenario_directory: Path) -> tuple[float, int]:
    """Returns `duration_s` and `settlement_interval_s`."""
    settings = tomllib.loads((scenario_directory / "scenario.toml").read_text())
    return settings["duration_s"], settings["settlement_interval_s"]


def read_setpoints(path: Path) -> list[tuple[float, float]]:
    """Returns (time in s, power in W) pairs."""
    return [
        (float(row["time_s"]), float(row["power_mw"]) * 1e6) for row in read_rows(path)
    ]


def parse_node_ids(text: str) -> frozenset[str]:
    node_ids: set[str] = set()
    for item in text.split():
        first, _, last = item.partition("-")
        node_ids.update(map(str, range(int(first), int(last) + 1)) if last else [item])
    return frozenset(node_ids)


def read_faults(path: Path) -> list[Fault]:
    return [
        Fault(
            float(row["time_s"]),
            row["action"],
            parse_node_ids(row["sites"]),
            float(row["time_s"]) + float(row["duration_s"] or math.inf),
            float(row["value"] or 0),
        )
        for row in read_rows(path)
    ]


def write_faults(path: Path, faults: Iterable[Fault]) -> None:
    rows = (
        (
            round(fault.start_s, 3),
            fault.action,
            " ".join(sorted(fault.node_ids)),
            round(fault.end_s - fault.start_s, 3) if fault.end_s < math.inf else "",
            fault.value or "",
        )
        for fault in sorted(faults, key=lambda fault: fault.start_s)
    )
    write_rows(path, "time_s,action,sites,duration_s,value", rows)
