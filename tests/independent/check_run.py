"""Checks the traces of a run against the promises. Exits with 1 if one is broken."""

import argparse
import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np

import check_accounts
import check_balance
import check_dispatch
import check_privacy
import check_records
from recording import Recording, Result

CHECKS: dict[str, Callable[[Recording], Result]] = {
    "P1 power_tolerance": check_dispatch.check_power_tolerance,
    "P1 idle_islands": check_dispatch.check_idle_islands,
    "P1 battery_limits": check_dispatch.check_battery_limits,
    "P1 status": check_dispatch.check_status,
    "P1 command_holder": check_dispatch.check_command_holder,
    "P2 balance_time": check_balance.check_balance_time,
    "P2 band": check_balance.check_band,
    "P2 circulation": check_balance.check_circulation,
    "P2 power_limited_status": check_balance.check_power_limited_status,
    "P3 matching_copies": check_records.check_matching_copies,
    "P3 signatures": check_records.check_signatures,
    "P3 save_time": check_records.check_save_time,
    "P3 position_identity": check_accounts.check_position_identity,
    "P3 fair_share": check_accounts.check_fair_share,
    "P3 carried_balance": check_accounts.check_carried_balance,
    "P4 durability": check_records.check_durability,
    "P4 permanence": check_records.check_permanence,
    "P4 metered_energy": check_accounts.check_metered_energy,
    "P4 meter_registers": check_accounts.check_meter_registers,
    "P4 incomplete_marker": check_records.check_incomplete_marker,
    "P5 disclosures": check_privacy.check_disclosures,
}


def print_report(run: Recording, example_count: int) -> bool:
    """Returns whether every check passed."""
    has_passed = True
    for name, check in CHECKS.items():
        result = check(run)
        has_passed &= not result.violations
        verdict = (
            "FAIL"
            if result.violations
            else "pass"
            if result.case_count
            else "not exercised"
        )
        print(f"{name}: {verdict} ({len(result.violations)} of {result.case_count})")
        for violation in result.violations[:example_count]:
            print(f"    {violation}")
    for name, times_s in (
        ("response time", check_dispatch.measure_response_times(run)),
        ("recovery time", check_dispatch.measure_recovery_times(run)),
    ):
        if times_s:
            print(
                f"{name}: median {np.median(times_s):.2f} s, maximum {max(times_s):.2f} s, n = {len(times_s)}"
            )
    print(f"counters: {run.counters}")
    return has_passed


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument(
        "--examples", type=int, default=4, help="violations to print per check"
    )
    options = parser.parse_args()
    recording = Recording(options.scenario_directory, options.output_directory)
    sys.exit(0 if print_report(recording, options.examples) else 1)
