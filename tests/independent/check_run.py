"""Checks a recorded run against the promises, and exits with 1 if one is broken."""

import argparse
import sys
from pathlib import Path

import check_dispatch
import check_features
import check_membership
import check_settlement
from recording import load_recording

CHECKS = {
    name.removeprefix("check_"): function
    for module in (check_dispatch, check_settlement, check_membership, check_features)
    for name, function in vars(module).items()
    if name.startswith("check_")
}


def report_cases(
    name: str, cases: check_dispatch.Cases, shows_all: bool = False
) -> int:
    """Prints the first failures, and returns the count of all."""
    verdicts = list(cases)
    failures = [case for case in verdicts if not case[0]]
    print(f"{name}: {len(failures)} of {len(verdicts)} cases fail")
    for is_kept, description in verdicts if shows_all else failures[:8]:
        print("   ", "ok" if is_kept else "FAIL", description[:300])
    return len(failures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path, help="plan.json")
    parser.add_argument(
        "output", type=Path, help="a directory with the output of every host"
    )
    parser.add_argument(
        "--show",
        nargs="*",
        default=[],
        choices=CHECKS,
        help="print every case of these checks",
    )
    args = parser.parse_args()
    run = load_recording(args.plan, args.output)
    lateness_s = max(event["max_lateness_s"] for event in run.get_events("batteries"))
    print(f"The battery servers were up to {lateness_s} s late.")
    failure_count = 0
    for name, check in CHECKS.items():
        failure_count += report_cases(name, check(run), name in args.show)
    late_count = sum(
        not is_kept
        for is_kept, _ in check_dispatch.check_power(run, has_balancing_floor=False)
    )
    print(
        f"Without the tolerance floor for balancing, {late_count} cases of power fail."
    )
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
