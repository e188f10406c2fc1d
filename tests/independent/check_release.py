"""Records every profile on this machine, and prints a verdict per promise. Needs root."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from check_run import CHECKS
from feature_profiles import FEATURE_PROFILES
from plan import Plan
from prepare_fleet import prepare_fleet
from recording import load_recording
from verify_exports import verify_exports

FIELD_PROFILES = ("sites", "random", "gateways", "membership", "quiet")
CORES_PER_RECORDING = 1.5
HOST_ADDRESSES = [f"192.0.2.{number}" for number in range(1, 7)]
CONTROL_ADDRESS = "192.0.2.100"
FIRST_PORT = 13000
PRINTED_FAILURE_COUNT = 3
# A promise with profiles counts only the cases of those.
PROMISES: dict[str, tuple[tuple[str, ...], tuple[str, ...]]] = {
    "P1 deadline": (("power",), ()),
    "P1 settling time of 0.3 s": (("settling",), ()),
    "P1 a fault costs only the lost share": (("lost_share",), ()),
    "P1 islands idle": (("islands",), ()),
    "P1 ratings and refused setpoints": (("limits", "refusals"), ()),
    "P1 status": (("status", "status_age", "status_command"), ()),
    "P2 balance": (("balance", "circulation"), ()),
    "P3 saved records match and never change": (
        ("permanence", "counterparties", "matching"),
        (),
    ),
    "P3 positions and prices": (("positions", "prices"), ()),
    "P3 save time": (("save_time",), ()),
    "P3 close": (("close",), ()),
    "P3 ledger verify": (("verification",), ()),
    "P4 metered energy": (("metered_energy",), ()),
    "No crash, and no honest site excluded": (("processes", "exclusions"), ()),
    "Stops": (("stop", "idle_windows"), ()),
    "Releases and manual control": (("operations", "status_values"), ("orders",)),
    "Schedule, offset, charge target, set-time": (
        ("operations", "status_values", "schedule_steps"),
        ("baseline",),
    ),
    "Fleet time": (("fleet_time",), ()),
    "Cap on circulating power": (("operations", "cap"), ("cap",)),
    "Zone limits": (("operations", "zones"), ("zones",)),
    "Add, set-address, relink, backup, adjust": (
        ("operations", "status_values"),
        ("administration",),
    ),
    "Rekey, retire, rebuild-log, end-period": (("membership",), ()),
}

Results = dict[str, list[tuple[bool, str]]]


def run_script(
    log_path: Path, prefix: list[str], name: str, *arguments: object
) -> None:
    command = [*prefix, sys.executable, Path(__file__).with_name(name), *arguments]
    with log_path.open("w") as log:
        subprocess.run(list(map(str, command)), stdout=log, stderr=log, check=True)


def commission_fleet(profile: str, site_count: int, directory: Path) -> Path:
    """Returns the directory of the inverters' profiles, and creates the missing ones."""
    if not directory.exists():
        prepare_fleet(
            Plan(profile, 1, site_count, "127.0.0.1", ["127.0.0.1"], FIRST_PORT),
            directory,
        )
    prefix = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    run_script(
        directory / "commission.log", prefix, "record_run.py", "commission", directory
    )
    return directory / "keys"


def check_profile(plan: Plan, directory: Path, commissioning: Future[Path]) -> Results:
    """Records the run unless `directory` exists, and returns the cases by check."""
    if not directory.exists():
        prepare_fleet(plan, directory)
        for path in commissioning.result().glob("*.inverter.json"):
            shutil.copy(path, directory / "keys")
        run_script(directory / "run.log", [], "run_namespaces.py", directory)
        verify_exports(plan, directory / "output")
    run = load_recording(directory / "plan.json", directory / "output")
    results = {name: list(check(run)) for name, check in CHECKS.items()}
    stalled_s = sum(run.is_stalled(time_s, time_s) for time_s in range(plan.end_s))
    print(
        f"Checked {directory.name}. The machine stalled near {stalled_s} of its {plan.end_s} s.",
        flush=True,
    )
    return results


def report_promises(results: dict[str, Results]) -> bool:
    """`results` is by profile. Returns whether no promise is broken."""
    is_broken = False
    for promise, (checks, profiles) in PROMISES.items():
        groups = {
            f"{profile}, {check}": results[profile][check]
            for profile in results
            for check in checks
            if profile in profiles or not profiles
        }
        verdicts = [is_kept for cases in groups.values() for is_kept, _ in cases]
        is_broken |= not all(verdicts)
        verdict = (
            "NOT CHECKED" if not verdicts else "kept" if all(verdicts) else "BROKEN"
        )
        print(
            f"{verdict:12}{promise}: {verdicts.count(False)} of {len(verdicts)} cases fail"
        )
        for name, cases in groups.items():
            failures = [text for is_kept, text in cases if not is_kept]
            for text in failures[:PRINTED_FAILURE_COUNT]:
                print(f"    {name} ({len(failures)}): {text[:300]!r}")
    return not is_broken


def parse_arguments() -> argparse.Namespace:
    profiles = [*FEATURE_PROFILES, *FIELD_PROFILES]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a release build of nexbridge")
    parser.add_argument("seed", type=int)
    parser.add_argument("--profiles", nargs="+", choices=profiles, default=profiles)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument(
        "--jobs",
        type=int,
        default=max(1, int(len(os.sched_getaffinity(0)) / CORES_PER_RECORDING)),
        help="concurrent recordings",
    )
    parser.add_argument(
        "--directory",
        type=Path,
        help="holds the recordings and the inverters' profiles, and existing ones are reused; default: a new temporary directory",
    )
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    os.environ["NEXBRIDGE_BINARY"] = str(args.binary.resolve())
    directory = (
        args.directory or Path(tempfile.mkdtemp(prefix="nexbridge-"))
    ).resolve()
    print(f"The recordings are in {directory}.", flush=True)
    plans = [
        Plan(
            profile, args.seed, args.sites, CONTROL_ADDRESS, HOST_ADDRESSES, FIRST_PORT
        )
        for profile in args.profiles
    ]
    results = {}
    with (
        ThreadPoolExecutor() as commissioners,
        ThreadPoolExecutor(args.jobs) as recorders,
    ):
        commissionings = {
            is_ideal: commissioners.submit(
                commission_fleet,
                "takeover" if is_ideal else "quiet",
                args.sites,
                directory
                / f"{'ideal' if is_ideal else 'field'}-inverters-{args.sites}",
            )
            for is_ideal in {plan.has_ideal_inverters for plan in plans}
        }
        futures = {
            plan.profile: recorders.submit(
                check_profile,
                plan,
                directory / f"{plan.profile}-{plan.seed}",
                commissionings[plan.has_ideal_inverters],
            )
            for plan in plans
        }
        for profile, future in futures.items():
            if error := future.exception():
                print(f"FAILED      The recording of {profile}: {error!r}", flush=True)
            else:
                results[profile] = future.result()
    sys.exit(not report_promises(results) or len(results) < len(plans))


if __name__ == "__main__":
    main()
