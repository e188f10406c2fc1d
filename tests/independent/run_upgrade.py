"""Upgrades a running fleet of release 0.1.0 by the changelog's steps, on one host, and closes that month.

NEXBRIDGE_OLD_BINARY names that release. The exit code is 1 if a record, an amount or the power is wrong.
"""

import argparse
import csv
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import numpy as np

from check_dispatch import Cases, check_limits, check_power, check_processes
from check_run import report_cases
from check_settlement import check_counterparties
from event_log import EventLog
from plan import GATEWAYS, INTERVAL_S, OPERATOR_PAYMENT, Plan
from prepare_fleet import prepare_fleet
from product import export_ledger, run_command, try_command
from recording import CHARGED, DISCHARGED, Recording, load_recording
from run_control_room import ControlRoom
from run_host import Host
from serve_batteries import start_battery_servers

# The nodes stop 19 s after the end of an interval, so its successor is unsaved.
STOP_S = 119
RESTART_S = 130
# This site stops under load during a clearing, and migrates after the others.
LATE_SITE, LATE_STOP_S, LATE_START_S = "1", 63, 175
ENERGY_PRICE_PER_WH, THROUGHPUT_PRICE_PER_WH = 0.10e-3, 0.03e-3


def hold_setpoints(room: ControlRoom, fractions: dict[int, float]) -> None:
    """Holds each fraction of the rating for 15 s from its time."""
    for time_s, fraction in fractions.items():
        for delay_s in (0, 5, 10):
            room.log.sleep_until(time_s + delay_s)
            power_w = round(fraction * room.plan.rating_w)
            # Release 0.1.0 does not keep P1 with these inverters, so `power` gets only the later setpoints.
            if time_s > RESTART_S:
                room.log.write_event("setpoint", power_w=power_w)
            room.post_command(
                "/v1/setpoints", room.client.sign_setpoint(power_w, 15_000)
            )


def upgrade_fleet(host: Host, room: ControlRoom, new_binary: str) -> Cases:
    """Performs the upgrade and the close, and yields the verdicts on the old ledgers and backups."""
    plan, log, directory = host.plan, host.log, host.directory
    log.sleep_until(0)
    host.start_due_nodes(0)
    log.sleep_until(LATE_STOP_S)
    host.kill_node(LATE_SITE)
    log.sleep_until(STOP_S - 3)
    for site in plan.sites:
        run_command(
            "site",
            "backup",
            f"--data={host.data_directory / site}",
            directory / f"backup-{site}",
        )
    log.sleep_until(STOP_S)
    for node in host.processes:
        host.signal_node(node, signal.SIGINT)
    while host.processes:
        host.processes.popitem()[1].wait()
    ledgers = [
        path
        for site in plan.sites
        for path in (
            host.data_directory / site,
            directory / f"backup-{site}/ledger-backup.sqlite",
        )
    ]
    old_records = {path: export_ledger(path, "records") for path in ledgers}

    os.environ["NEXBRIDGE_BINARY"] = new_binary
    run_command("fleet", "upgrade", directory / "fleet")
    log.sleep_until(RESTART_S)
    for node in set(GATEWAYS + plan.sites) - {LATE_SITE}:
        host.start_node(node)
    log.sleep_until(RESTART_S + 5)
    run_command("fleet", "publish", *room.options)
    log.sleep_until(LATE_START_S)
    host.start_node(LATE_SITE)
    log.sleep_until(plan.stop_s)
    room.post_command("/v1/stop", room.client.sign_stop())
    log.sleep_until(plan.stop_s + 5)
    run_command("fleet", "end-period", *room.options)
    log.sleep_until(plan.end_s - 10)
    month = time.strftime("--month=%Y-%m", time.gmtime())
    (directory / "statements").mkdir()
    for site in plan.sites:
        options = (
            f"--data={host.data_directory / site}",
            f"--key={directory}/keys/{site}.key",
        )
        statement = run_command("ledger", "sign", month, *options)
        (directory / "statements" / f"{site}.statement").write_text(statement)
    room.run_logged_command(
        "ledger",
        "close",
        month,
        f"--operator-payment={OPERATOR_PAYMENT}",
        "--with-gateways",
        f"{directory}/statements",
    )
    host.write_exports()
    for path, records in old_records.items():
        yield (
            export_ledger(path, "v1-records") == records != [],
            f"the old records of {path} changed",
        )
        process = try_command(
            "ledger", "verify", f"--manifest={directory}/fleet/fleet.manifest", path
        )
        yield process.returncode == 0, f"{path}: {process.stdout} {process.stderr}"


def compute_earnings(run: Recording, directory: Path, site: str) -> float:
    """Returns the value of the site's metered energy, minus the fair shares that release 0.1.0 stated.

    Throughput is priced from the end of that release's last statement.
    """
    rows = export_ledger(directory / f"backup-{site}/ledger-backup.sqlite", "intervals")
    origin_unix_s = run.get_events("origin")[0]["unix_s"]
    last_start_unix_s = datetime.fromisoformat(rows[-1]["start_time"]).timestamp()
    first, stated, last = (
        run.get_states(time_s)[int(site), [DISCHARGED, CHARGED]]
        for time_s in (
            0,
            last_start_unix_s + INTERVAL_S - origin_unix_s,
            run.plan.stop_s + INTERVAL_S,
        )
    )
    discharged_wh, charged_wh = last - first
    share_wh = sum(float(row["fair_share_wh"]) for row in rows)
    return float(
        ENERGY_PRICE_PER_WH * (discharged_wh - charged_wh - share_wh)
        + THROUGHPUT_PRICE_PER_WH * (last - stated).sum()
    )


def check_amounts(run: Recording, directory: Path) -> Cases:
    """Each amount is the member's earnings, plus its weight's part of the payment minus all earnings."""
    close = run.get_events("command")[-1]
    yield close["code"] == 0, close["stderr"]
    amounts = {
        row["site_id"]: float(row["amount"])
        for row in csv.DictReader(close["stdout"].splitlines())
    }
    yield (
        abs(sum(amounts.values()) - OPERATOR_PAYMENT) < 1e-6,
        f"the amounts sum to {sum(amounts.values())}",
    )
    earnings = np.array(
        [compute_earnings(run, directory, site) for site in run.plan.sites]
    )
    weights = np.array([p.capacity_wh for p in run.parameters], dtype=float)
    expected = earnings + (OPERATOR_PAYMENT - earnings.sum()) * weights / weights.sum()
    for site, amount in zip(run.plan.sites, expected, strict=True):
        # Three columns are rounded to cents.
        yield (
            abs(amounts[site] - amount) <= 0.02,
            f"site {site} gets {amounts[site]}, the meters give {amount:.3f}",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "profiles", type=Path, help="the keys directory of a commissioned run"
    )
    parser.add_argument("--sites", type=int, default=30)
    args = parser.parse_args()
    directory, output_directory = args.directory, args.directory / "output"
    plan = Plan("upgrade", 1, args.sites, "127.0.0.1", ["127.0.0.1"], 13000)
    new_binary = os.environ["NEXBRIDGE_BINARY"]
    os.environ["NEXBRIDGE_BINARY"] = os.environ["NEXBRIDGE_OLD_BINARY"]
    prepare_fleet(plan, directory)
    for path in args.profiles.glob("*.inverter.json"):
        (directory / "keys" / path.name).write_text(path.read_text())
    origin_unix_s = (time.time() // INTERVAL_S + 2) * INTERVAL_S
    start_battery_servers(plan, output_directory, origin_unix_s, plan.end_s)
    log = EventLog(output_directory / "control.jsonl", origin_unix_s)
    log.write_event("origin", unix_s=origin_unix_s)
    host = Host(plan, 0, directory, directory / "data", output_directory, log)
    room = ControlRoom(plan, directory, log)
    fractions = {15: 0.3, 30: 0.4, 45: -0.2, 60: 0.25, 75: 0.1, 90: 0.0}
    fractions |= {145: 0.2, 160: -0.25, 175: 0.3, 190: 0.15, 205: -0.1, 220: 0.0}
    with ThreadPoolExecutor() as pool:
        tasks = [
            pool.submit(room.poll_status, room.urls[0]),
            pool.submit(hold_setpoints, room, fractions),
        ]
        try:
            failure_count = report_cases(
                "old_records", upgrade_fleet(host, room, new_binary)
            )
            for task in tasks:
                task.result()
        finally:
            host.kill_nodes()
    log.sleep_until(plan.end_s)
    run = load_recording(directory / "plan.json", output_directory)
    failure_count += report_cases("amounts", check_amounts(run, directory))
    for check in (
        check_counterparties,
        check_power,
        check_limits,
        check_processes,
    ):
        failure_count += report_cases(check.__name__.removeprefix("check_"), check(run))
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
