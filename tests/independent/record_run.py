"""Runs a scenario on real processes and records what `check_run.py` needs."""

import argparse
import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from inject_faults import FaultInjector
from operator_client import OperatorClient, start_batteries
from product import export_ledgers, run_command, watch_ledgers
from scenario_files import (
    DISK_ACTIONS,
    GATEWAY_IDS,
    Fault,
    read_faults,
    read_rows,
    read_settings,
    write_rows,
)


def select_watched_sites(site_ids: list[str], faults: list[Fault]) -> list[str]:
    """Returns up to 12 sites that lose their disk, and 4 others."""
    affected_ids = {
        node_id
        for fault in faults
        if fault.action in DISK_ACTIONS
        for node_id in fault.node_ids
    }
    return sorted({*sorted(affected_ids.intersection(site_ids))[:12], *site_ids[:4]})


def read_gateway_links(data_directories: list[Path]) -> list[tuple[str, str]]:
    return [
        (gateway_id, directory.name)
        for directory in data_directories
        for gateway_id in re.findall(
            r"link to (g\d+)", run_command("site", "status", "--data", directory)
        )
    ]


def create_fleet(
    scenario_directory: Path, fleet_directory: Path, *options: object
) -> int:
    """Returns the Unix time at which settlement interval 0 begins."""
    _, interval_s = read_settings(scenario_directory)
    # The origin is the last multiple of the interval, so stay clear of the next one.
    while time.time() % interval_s > interval_s - 5:
        time.sleep(0.5)
    origin_unix_s = int(time.time() // interval_s * interval_s)
    run_command(
        "fleet",
        "init",
        fleet_directory,
        "--sites",
        scenario_directory / "sites.csv",
        "--links",
        scenario_directory / "links.csv",
        "--settlement-interval",
        interval_s,
        *options,
    )
    return origin_unix_s


def record_run(
    scenario_directory: Path, output_directory: Path, first_port: int
) -> None:
    _, interval_s = read_settings(scenario_directory)
    faults = read_faults(scenario_directory / "faults.csv")
    site_ids = [row["site_id"] for row in read_rows(scenario_directory / "sites.csv")]
    output_directory.mkdir()
    fleet = output_directory / "fleet"
    data_directories = [fleet / "data" / site_id for site_id in site_ids]
    battery_port = first_port + len(GATEWAY_IDS)
    urls = [f"http://127.0.0.1:{port}" for port in range(first_port, battery_port)]
    fleet_origin_s = create_fleet(
        scenario_directory,
        fleet,
        "--mesh-port",
        first_port,
        "--http-port",
        first_port,
        "--battery-port",
        battery_port,
    )
    # The batteries run outside the supervisor, so that their traces begin at a known time.
    FaultInjector(fleet, [], interval_s).write_launch_file({"battery"})
    batteries, devices = start_batteries(
        scenario_directory, output_directory, f"127.0.0.1:{battery_port}"
    )
    stop = Event()
    with batteries, ThreadPoolExecutor() as pool:
        try:
            run_command("fleet", "up", fleet, "--wait", 90)
            write_rows(
                output_directory / "gateway_links.csv",
                "gateway_id,site_id",
                read_gateway_links(data_directories),
            )
            interval_offset = int(time.time() + 2 - fleet_origin_s) // interval_s + 1
            origin_unix_s = fleet_origin_s + interval_offset * interval_s
            watched = [
                fleet / "data" / site_id
                for site_id in select_watched_sites(site_ids, faults)
            ]
            watcher = pool.submit(
                watch_ledgers,
                watched,
                origin_unix_s,
                output_directory / "snapshots.jsonl",
                stop,
            )
            injector = pool.submit(
                FaultInjector(fleet, faults, interval_s).run_schedule, origin_unix_s
            )
            start_load = Path("/proc/loadavg").read_text().split()[0]
            client = OperatorClient(
                scenario_directory, output_directory, fleet, urls, origin_unix_s
            )
            violation_count = client.record_run(batteries, devices)
            injector.result()
        finally:
            stop.set()
            run_command("fleet", "down", fleet)
        watcher.result()
    counters = {
        "limit_violation_count": violation_count,
        "interval_offset": interval_offset,
        "start_load_average": start_load,
    }
    (output_directory / "run.json").write_text(json.dumps(counters))
    shutil.copy(scenario_directory / "faults.csv", output_directory)
    shutil.copytree(fleet / "logs", output_directory / "logs")
    export_fleet(fleet, data_directories, output_directory)


def export_fleet(
    fleet_directory: Path, data_directories: list[Path], output_directory: Path
) -> None:
    export_ledgers(data_directories, output_directory)
    (output_directory / "keys.csv").write_text(
        run_command("ledger", "keys", "--manifest", fleet_directory / "fleet.manifest")
    )
    (output_directory / "responses").mkdir(exist_ok=True)
    # The generator's last site is the one with CANARY_PERCENT.
    for index, arguments in enumerate(
        (
            ["export"],
            ["export", "--content", "intervals"],
            ["statement", "--explain"],
            ["statement", "--json"],
        )
    ):
        (output_directory / "responses" / f"ledger-{index}.txt").write_text(
            run_command("ledger", *arguments, "--data", data_directories[-1])
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument(
        "--first-port",
        type=int,
        default=21000,
        help="of the loopback ports, one per node",
    )
    parser.add_argument(
        "--export-only",
        action="store_true",
        help="export the ledgers of a finished `scenario run`",
    )
    options = parser.parse_args()
    if options.export_only:
        fleet_directory = options.output_directory / "fleet"
        rows = read_rows(options.scenario_directory / "sites.csv")
        export_fleet(
            fleet_directory,
            [fleet_directory / "data" / row["site_id"] for row in rows],
            options.output_directory,
        )
    else:
        record_run(
            options.scenario_directory, options.output_directory, options.first_port
        )
