"""Checks P1 and P2. Each check yields a verdict and a description per case."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from battery import STEP_S
from recording import CHARGE_PERCENT, POWER, STATE_PERIOD_S, Recording

Cases = Iterator[tuple[bool, str]]
DEADLINE_S = 10
BALANCE_DEADLINE_S = 80


def compute_tolerance(run: Recording, expected_w: float) -> float:
    """The floor is that of field inverters that are balancing."""
    fraction = max(0.0003, 0.0015 / run.plan.site_count**0.5)
    largest_w = max(parameters.rating_w for parameters in run.parameters)
    return float(
        max(0.01 * abs(expected_w), fraction * run.plan.rating_w, 0.05 * largest_w)
    )


def compute_expected_power(run: Recording, time_s: float) -> float:
    absent = run.list_disconnected_sites(time_s)
    lowest_w, highest_w = (
        sum(
            p.compute_steady_power(sign * p.rating_w)
            for id, p in enumerate(run.parameters)
            if str(id) not in absent
        )
        for sign in (-1, 1)
    )
    return min(highest_w, max(lowest_w, run.get_command(time_s)))


def compute_deadline(
    run: Recording, start_s: float, expected_w: float, tolerance_w: float
) -> float:
    """Returns DEADLINE_S, or 3 s more than the ramp limits alone need from the batteries' state at `start_s`."""
    absent = run.list_disconnected_sites(start_s)
    sites = [
        (p, run.get_states(start_s)[id, POWER])
        for id, p in enumerate(run.parameters)
        if str(id) not in absent
    ]
    sign = 1 if expected_w > sum(power_w for _, power_w in sites) else -1
    for ramp_s in np.arange(DEADLINE_S - 3, 20, 0.1):
        reachable_w = sum(
            min(
                sign * p.compute_steady_power(sign * p.rating_w),
                sign * power_w + ramp_s * p.ramp_fraction_per_s * p.rating_w,
            )
            for p, power_w in sites
        )
        if reachable_w >= sign * expected_w - tolerance_w:
            break
    return float(ramp_s + 3)


def check_power(run: Recording) -> Cases:
    """Between consecutive setpoints or fault edges, the power is within tolerance after the deadline."""
    times_s = sorted(
        {
            *(time_s for time_s, _ in run.commands),
            *run.fault_edges_s,
            run.plan.end_s - 2,
        }
    )
    for start_s, end_s in pairwise(times_s):
        if (
            end_s - start_s > 2
            and end_s < run.plan.end_s
            and run.has_gateway_majority(start_s)
        ):
            expected_w = compute_expected_power(run, start_s)
            tolerance_w = compute_tolerance(run, expected_w)
            errors_w = (
                run.total_power_w[round(start_s / STEP_S) : round(end_s / STEP_S) - 5]
                - expected_w
            )
            settling_s = (
                np.flatnonzero(abs(errors_w) > tolerance_w).max(initial=-1) + 1
            ) * STEP_S
            deadline_s = compute_deadline(run, start_s, expected_w, tolerance_w)
            late_error_w = abs(errors_w[round(deadline_s / STEP_S) :]).max(initial=0)
            yield (
                settling_s <= deadline_s,
                (
                    f"{start_s:.0f} to {end_s:.0f} s: settles at {expected_w / 1e3:.0f} kW after {settling_s:.2f} of {deadline_s:.1f} s; "
                    f"late error {late_error_w / 1e3:.0f} kW, tolerance {tolerance_w / 1e3:.0f} kW"
                ),
            )


def check_limits(run: Recording) -> Cases:
    count = max(event["violation_count"] for event in run.get_events("batteries"))
    yield count == 0, f"{count} setpoints beyond a rating in one shard"


def check_processes(run: Recording) -> Cases:
    yield not run.get_events("unplanned_exit"), str(run.get_events("unplanned_exit"))


def check_status(run: Recording) -> Cases:
    """Fresh figures match the meters and the outages, once nothing has changed for DEADLINE_S."""
    changes_s = [0, *run.fault_edges_s, *(time_s for time_s, _ in run.commands)]
    for status in run.get_events("status"):
        time_s = status["time_s"]
        if any(-0.2 <= time_s - change_s <= DEADLINE_S for change_s in changes_s):
            continue
        prefix = f"{time_s:.1f} s, {status['gateway']}"
        is_expected = run.has_gateway_majority(time_s) and status[
            "gateway"
        ] not in run.list_absent_nodes(time_s)
        yield (
            status["holds_command"] == is_expected,
            f"{prefix}: holds_command is {status['holds_command']}",
        )
        if status["is_fresh"] and status["holds_command"]:
            true_w = run.total_power_w[round((time_s - status["age_s"]) / STEP_S)]
            shortfall_w = run.get_command(time_s) - true_w
            yield (
                abs(status["shortfall_w"] - shortfall_w)
                <= compute_tolerance(run, true_w),
                f"{prefix}: shortfall_w is {status['shortfall_w']}, the meters give {shortfall_w:.0f}",
            )
            lowest = len(run.list_absent_nodes(time_s) & set(run.plan.sites))
            count = status["unreachable_site_count"]
            yield (
                lowest <= count <= len(run.list_disconnected_sites(time_s)),
                f"{prefix}: unreachable_site_count is {count}, and {lowest} sites are absent",
            )


def check_balance(run: Recording) -> Cases:
    """The plan's initial spread needs under 50 s, so the band holds from the deadline to the first disturbance."""
    start_s = run.commands[0][0] + BALANCE_DEADLINE_S
    overloads_s = [
        time_s
        for time_s, power_w in run.commands
        if abs(power_w) > 0.3 * run.plan.rating_w
    ]
    end_s = max(start_s + 1, min([*run.fault_edges_s, *overloads_s, run.plan.stop_s]))
    for index in range(round(start_s / STATE_PERIOD_S), round(end_s / STATE_PERIOD_S)):
        levels = run.states[index, :, CHARGE_PERCENT]
        deviation = abs(
            levels - np.average(levels, weights=[p.capacity_wh for p in run.parameters])
        ).max()
        yield (
            deviation <= 2,
            f"{index * STATE_PERIOD_S} s: a site is {deviation:.2f} points from the mean",
        )
