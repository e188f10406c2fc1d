"""Runs the binary that NEXBRIDGE_BINARY names, and reads ledgers through it."""

import csv
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from recording import parse_site_b
from scenario_files import write_rows

RECORD_COLUMNS = "holder,site_a,site_b,interval,energy_wh,state,clearing"
MIGRATION_CLEARING = 255


def build_command(*arguments: object) -> list[str]:
    return [os.path.realpath(os.environ["NEXBRIDGE_BINARY"]), *map(str, arguments)]


def run_command(*arguments: object) -> str:
    """Returns the standard output. Warnings are shown only if the command fails."""
    process = subprocess.run(
        build_command(*arguments),
        capture_output=True,
        text=True,
        check=False,
        timeout=180,
    )
    if process.returncode:
        sys.stderr.write(process.stderr)
    process.check_returncode()
    return process.stdout


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def export_ledger(data_directory: Path, content: str) -> list[dict[str, str]]:
    return list(
        csv.DictReader(
            run_command(
                "ledger", "export", "--data", data_directory, "--content", content
            ).splitlines()
        )
    )


def convert_records(rows: Iterable[dict[str, str]]) -> Iterator[dict[str, str]]:
    """Turns the rows of `ledger export --content records` into those of `records.csv`."""
    link_number = 0
    for row in rows:
        link_number = link_number + 1 if row["peer"] else 0
        ends, energy_wh = (
            [row["holder"], row["counterparty"]],
            int(row["energy_mwh"]) / 1e3,
        )
        clearing = MIGRATION_CLEARING if row["sequence"] == "0" else link_number
        if ends[1] != "pool":
            clearing = 0
            if int(ends[1]) < int(ends[0]):
                ends, energy_wh = ends[::-1], -energy_wh
        state = "saved" if row["is_saved"] == "true" else "pending"
        values = (row["holder"], *ends, row["interval"], energy_wh, state, clearing)
        if energy_wh or row["sequence"] != "0":
            yield dict(zip(RECORD_COLUMNS.split(","), map(str, values), strict=True))


def take_snapshot(data_directory: Path) -> dict[str, object] | None:
    """Returns a running site's saved records, or None if it does not run or has no statement."""
    outputs = []
    for arguments in (
        ["site", "status"],
        ["ledger", "statement", "--json"],
        ["ledger", "export", "--content", "records"],
        ["site", "status"],
    ):
        try:
            outputs.append(
                subprocess.run(
                    build_command(*arguments, "--data", data_directory),
                    capture_output=True,
                    text=True,
                    check=True,
                    timeout=1,
                ).stdout
            )
        except subprocess.SubprocessError:
            return None
    saved = [
        [
            int(row["site_a"]),
            parse_site_b(row),
            int(row["interval"]),
            float(row["energy_wh"]),
        ]
        for row in convert_records(csv.DictReader(outputs[2].splitlines()))
        if row["state"] == "saved"
    ]
    return {
        "site_id": int(data_directory.name),
        "is_complete": json.loads(outputs[1])["is_complete"],
        "saved": saved,
    }


def watch_ledgers(
    data_directories: Sequence[Path], origin_unix_s: float, path: Path, stop: Event
) -> None:
    """Appends a snapshot of each ledger to `path` in turn, until `stop` is set."""
    with path.open("a", buffering=1) as file:
        while not stop.wait(0.2):
            for data_directory in data_directories:
                time_s = time.time() - origin_unix_s
                if not stop.wait(0.03) and (snapshot := take_snapshot(data_directory)):
                    file.write(
                        json.dumps({"time_s": round(time_s, 3), **snapshot}) + "\n"
                    )


def export_ledgers(data_directories: Sequence[Path], output_directory: Path) -> None:
    """Writes `signed-records.csv`, `records.csv` and `statements.csv` from `ledger export`."""
    with ThreadPoolExecutor(4) as pool:
        records, intervals = (
            [
                row
                for rows in pool.map(
                    export_ledger, data_directories, [content] * len(data_directories)
                )
                for row in rows
            ]
            for content in ("records", "intervals")
        )
    write_rows(
        output_directory / "signed-records.csv",
        ",".join(records[0]),
        (list(row.values()) for row in records),
    )
    write_rows(
        output_directory / "records.csv",
        RECORD_COLUMNS,
        (list(row.values()) for row in convert_records(records)),
    )
    columns = "site_id,interval,metered_wh,fair_share_wh,carried_wh"
    write_rows(
        output_directory / "statements.csv",
        columns,
        ([row[name] for name in columns.split(",")] for row in intervals),
    )
