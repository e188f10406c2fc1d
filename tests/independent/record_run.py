"""The command line of a run. README.md has an example."""

import argparse
import json
import time
from pathlib import Path

from event_log import EventLog
from plan import PROFILE_DURATIONS_S, Plan
from prepare_fleet import commission_sites, prepare_fleet
from run_control_room import ControlRoom
from run_host import Host
from serve_batteries import start_battery_servers

COMMISSIONING_TIMEOUT_S = 1200


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["prepare", "commission", "control", "host"])
    parser.add_argument("directory", type=Path, help="plan, keys and manifests")
    parser.add_argument(
        "--profile",
        choices=sorted(PROFILE_DURATIONS_S.keys() - {"upgrade"}),
        default="sites",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sites", type=int, default=30)
    parser.add_argument("--control-address", default="127.0.0.1")
    parser.add_argument("--host-addresses", nargs="+", default=["127.0.0.1"])
    parser.add_argument("--first-port", type=int, default=13000)
    parser.add_argument("--one-way-partition", action="store_true")
    parser.add_argument(
        "--origin",
        type=float,
        default=time.time(),
        help="Unix time at which the nodes start",
    )
    parser.add_argument("--host-index", type=int, default=0)
    parser.add_argument("--data", type=Path, help="default: DIRECTORY/data")
    parser.add_argument("--output", type=Path, help="default: DIRECTORY/output")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    directory = args.directory
    if args.step == "prepare":
        plan = Plan(
            args.profile,
            args.seed,
            args.sites,
            args.control_address,
            args.host_addresses,
            args.first_port,
            args.one_way_partition,
        )
        return prepare_fleet(plan, directory)
    plan = Plan(**json.loads((directory / "plan.json").read_text()))
    output_directory = args.output or directory / "output"
    if args.step == "host":
        log = EventLog(output_directory / f"host-{args.host_index}.jsonl", args.origin)
        host = Host(
            plan,
            args.host_index,
            directory,
            args.data or directory / "data",
            output_directory,
            log,
        )
        try:
            return host.run_plan()
        finally:
            host.kill_nodes()
    trace_directory = (
        directory / "commissioning" if args.step == "commission" else output_directory
    )
    end_s = COMMISSIONING_TIMEOUT_S if args.step == "commission" else plan.end_s
    start_battery_servers(plan, trace_directory, args.origin, end_s)
    if args.step == "commission":
        time.sleep(2)
        return commission_sites(plan, directory)
    ControlRoom(
        plan, directory, EventLog(output_directory / "control.jsonl", args.origin)
    ).run_plan()


if __name__ == "__main__":
    main()
