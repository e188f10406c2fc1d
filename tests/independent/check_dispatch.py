"""P1: summed power, islands, battery limits and status."""

from itertools import pairwise
from typing import Any

import numpy as np

from recording import DEADLINE_S, Floats, Phase, Recording, Result

RESERVE_PERCENT = 1.8
# A status figure sums readings that are up to this much older than its stated age.
READING_AGE_S = 2.0


def compute_expected_range(run: Recording) -> tuple[Floats, Floats]:
    """Returns the lowest and highest expected power for each sample of `power.csv`.

    They differ only for a command near the capability, because a site within
    RESERVE_PERCENT of empty or full may deliver but need not.
    """
    commands = run.get_commands_w(run.power_times_s)
    lowest, highest = np.zeros_like(commands), np.zeros_like(commands)
    edges = sorted({*run.sample_times_s, *run.fault_event_times_s, np.inf})
    for start_s, end_s in pairwise(edges):
        span = slice(*np.searchsorted(run.power_times_s, [start_s, end_s]))
        index = run.find_sample_index(start_s)
        levels = run.soc_percent[index : index + 2]
        connected = run.find_phase(start_s).connected
        bounds = [
            np.clip(
                commands[span],
                -run.max_charge_w[
                    connected & (levels.max(axis=0) < 100 - reserve)
                ].sum(),
                run.max_discharge_w[connected & (levels.min(axis=0) > reserve)].sum(),
            )
            for reserve in (-1, RESERVE_PERCENT)
        ]
        lowest[span], highest[span] = np.minimum(*bounds), np.maximum(*bounds)
    return lowest, highest


def compute_errors(run: Recording) -> tuple[Floats, Floats]:
    """Returns each sample's distance from the expected power, and that expected power."""
    expected = np.clip(run.total_power_w, *compute_expected_range(run))
    return np.abs(run.total_power_w - expected), expected


def find_excursions(run: Recording) -> list[tuple[float, float, float]]:
    """Returns (start, end, peak error in tolerances) of each period out of tolerance."""
    errors, expected = compute_errors(run)
    ratios = errors / np.maximum(0.01 * np.abs(expected), run.floor_w)
    edges = np.flatnonzero(np.diff(np.concatenate([[0], ratios > 1, [0]])))
    return [
        (run.power_times_s[first], run.power_times_s[end - 1], ratios[first:end].max())
        for first, end in edges.reshape(-1, 2)
    ]


def check_power_tolerance(run: Recording) -> Result:
    """Every excursion ends within 10 s of the last setpoint change or fault event before it."""
    result = Result()
    events = np.array(
        sorted([time_s for time_s, _ in run.setpoints] + run.fault_event_times_s)
    )
    result.require(
        np.diff([0, *run.power_times_s, run.duration_s]).max() < 0.1,
        "power.csv has a gap",
    )
    for start_s, end_s, peak in find_excursions(run):
        cause_s = events[events <= start_s + 0.011].max(initial=0)
        later_events = [
            round(float(time_s), 2) for time_s in events if cause_s < time_s <= end_s
        ]
        result.require(
            end_s <= cause_s + DEADLINE_S,
            f"out of tolerance from {start_s} to {end_s} s (peak {peak:.1f} tolerances); "
            f"event at {cause_s:.2f} s, later events {later_events}",
        )
    return result


def check_idle_islands(run: Recording) -> Result:
    """Each island, and the set of stopped sites, has zero net power."""
    result = Result()
    for time_s, powers in zip(run.sample_times_s, run.power_w, strict=True):
        if phase := run.find_stable_phase(time_s):
            for group in filter(np.any, [phase.stopped, *phase.islands]):
                net_w = powers[group].sum()
                result.require(
                    abs(net_w) <= run.floor_w,
                    f"{time_s} s: {group.sum()} unconnected sites deliver {net_w:.0f} W, limit {run.floor_w:.0f} W",
                )
    return result


def check_battery_limits(run: Recording) -> Result:
    result = Result()
    count = run.counters["limit_violation_count"]
    result.require(
        count == 0, f"the battery models received {count} setpoints beyond a limit"
    )
    is_valid = (
        (run.power_w <= run.max_discharge_w + 1)
        & (run.power_w >= -run.max_charge_w - 1)
        & (np.abs(run.soc_percent - 50) <= 50)
    )
    for site_id, is_site_valid in zip(run.site_ids, is_valid.T, strict=True):
        result.require(
            is_site_valid.all(), f"site {site_id} exceeded a power or charge limit"
        )
    return result


def check_stable_status(
    run: Recording, phase: Phase, status: dict[str, Any], result: Result
) -> None:
    time_s, age_s = status["time_s"], status["age_s"]
    result.require(
        age_s <= DEADLINE_S, f"{time_s} s: age_s is {age_s} in a stable mesh"
    )
    missing = ~phase.connected
    for name, expected in (
        ("unreachable_site_count", missing.sum()),
        ("reachable_site_count", phase.connected.sum()),
        ("unreachable_capacity_wh", run.capacity_wh[missing].sum()),
    ):
        result.require(
            abs(status[name] - expected) <= 1e-3 * expected,
            f"{time_s} s: {name} is {status[name]}, expected {expected}",
        )
    commands = run.get_commands_w(np.arange(time_s - 1, time_s + 0.2, 0.05))
    result.require(
        np.abs(commands - status["commanded_w"]).min() <= 1,
        f"{time_s} s: commanded_w is {status['commanded_w']}, expected {commands[-1]}",
    )
    window = run.total_power_w[
        slice(
            *np.searchsorted(
                run.power_times_s, [time_s - age_s - READING_AGE_S, time_s]
            )
        )
    ]
    tolerance_w = max(0.01 * np.abs(window).max(), run.floor_w)
    result.require(
        window.min() - tolerance_w
        <= status["delivered_w"]
        <= window.max() + tolerance_w,
        f"{time_s} s: delivered_w is {status['delivered_w']}, metered {window.min():.0f} to {window.max():.0f} W",
    )


def check_status(run: Recording) -> Result:
    """The shortfall always adds up; in a stable mesh every figure matches the batteries."""
    result = Result()
    for status in run.statuses:
        if status["delivered_w"] is not None:
            shortfall_w = status["commanded_w"] - status["delivered_w"]
            result.require(
                status["shortfall_w"] == shortfall_w,
                f"{status['time_s']} s: shortfall_w is {status['shortfall_w']}, expected {shortfall_w}",
            )
        phase = run.find_stable_phase(status["time_s"])
        if phase and phase.connected_gateways:
            check_stable_status(run, phase, status, result)
    for phase in (phase for phase in run.phases if phase.connected_gateways):
        times_s = [
            status["time_s"]
            for status in run.statuses
            if phase.start_s < status["time_s"] < phase.end_s
        ]
        for start_s, end_s in pairwise([phase.start_s, *times_s, phase.end_s]):
            result.require(
                end_s - start_s <= DEADLINE_S, f"no status from {start_s} to {end_s} s"
            )
    return result


def check_command_holder(run: Recording) -> Result:
    """In a stable mesh exactly the gateways of the majority component claim the command."""
    result = Result()
    for status in run.gateway_statuses:
        if phase := run.find_stable_phase(status["time_s"]):
            expected = status["gateway"] in phase.connected_gateways
            result.require(
                status["holds_command"] == expected,
                f"{status['time_s']} s: holds_command of {status['gateway']} is not {expected}",
            )
    return result


def measure_response_times(run: Recording) -> list[float]:
    """Covers the setpoints that are held for 1 s and overlap no fault event's first 10 s."""
    errors, expected = compute_errors(run)
    response_times = []
    for start_s, end_s in pairwise(
        [*(time_s for time_s, _ in run.setpoints), run.duration_s]
    ):
        if end_s - start_s < 1 or any(
            start_s - DEADLINE_S < time_s < end_s for time_s in run.fault_event_times_s
        ):
            continue
        first, end = np.searchsorted(run.power_times_s, [start_s, end_s])
        scale = np.maximum(
            np.abs(expected[first:end]), abs(expected[max(0, first - 1)])
        )
        outside = run.power_times_s[first:end][
            errors[first:end] > np.maximum(0.01 * scale, run.floor_w)
        ]
        response_times.append(
            float(outside.max(initial=start_s - 0.01)) + 0.01 - start_s
        )
    return response_times


def measure_recovery_times(run: Recording) -> list[float]:
    """From each fault event to the end of the excursions that begin within 3 s of it.

    An excursion of less than 1 s that begins with a setpoint change is not counted.
    """
    excursions = [
        (start_s, end_s)
        for start_s, end_s, _ in find_excursions(run)
        if end_s - start_s >= 1
        or all(abs(start_s - time_s) > 0.02 for time_s, _ in run.setpoints)
    ]
    return [
        max(
            (
                end_s - time_s
                for start_s, end_s in excursions
                if start_s < time_s + 3 and end_s > time_s
            ),
            default=0.0,
        )
        for time_s in run.fault_event_times_s
    ]
