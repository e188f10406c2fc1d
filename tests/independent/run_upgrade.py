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


def check_amounts(run: Recording) -> Cases:
    """Each amount follows from the meters. Release 0.1.0 shares by the capacity of the running sites, and prices no throughput."""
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
    weights = np.array([p.capacity_wh for p in run.parameters], dtype=float)
    running_weights = weights * (np.array(run.plan.sites) != LATE_SITE)
    expected = OPERATOR_PAYMENT * weights / weights.sum()
    for start_s, end_s, throughput_price, shares in (
        (0, LATE_STOP_S, 0, weights),
        (LATE_STOP_S, RESTART_S, 0, running_weights),
        (RESTART_S, run.plan.stop_s + INTERVAL_S, THROUGHPUT_PRICE_PER_WH, weights),
    ):
        discharged_wh, charged_wh = (run.get_states(end_s) - run.get_states(start_s))[
            :, [DISCHARGED, CHARGED]
        ].T
        earnings = ENERGY_PRICE_PER_WH * (
            discharged_wh - charged_wh
        ) + throughput_price * (discharged_wh + charged_wh)
        expected += earnings - earnings.sum() * shares / shares.sum()
    for site, amount in zip(run.plan.sites, expected, strict=True):
        # Three columns are rounded to cents. The late site's share ends within 2 s of its stop.
        margin = (
            0.02
            + (site == LATE_SITE)
            * ENERGY_PRICE_PER_WH
            * run.parameters[int(site)].rating_w
            * 2
            / 3600
        )
        yield (
            abs(amounts[site] - amount) <= margin,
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
    for check in (
        check_amounts,
        check_counterparties,
        check_power,
        check_limits,
        check_processes,
    ):
        failure_count += report_cases(check.__name__.removeprefix("check_"), check(run))
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
