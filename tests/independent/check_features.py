"""Checks the operator's commands, the limits and the cost of faults. Each check yields a verdict and a description per case."""

from collections.abc import Iterator
from functools import reduce

import numpy as np

from battery import STEP_S
from check_dispatch import DEADLINE_S, Cases, compute_tolerance
from feature_profiles import STEP_LEAD_S
from recording import SITE_POWER_PERIOD_S, Array, Recording
from timeline import Limit

SETTLING_TIME_S = 0.3
RESPONSE_TIME_S = 1
REVERT_TIMEOUT_S = 2
# A change of the zones binds within this time at the connected sites.
BINDING_TIME_S = 3
CLOCK_TOLERANCE_S = 2


def check_operations(run: Recording) -> Cases:
    """Each operation has run, and is confirmed or refused as the manual says."""
    events = {event["start_s"]: event for event in run.get_events("operation")}
    for operation in run.plan.timeline.operations:
        event = events.get(operation.time_s)
        yield (
            event is not None
            and operation.is_success in (None, event["is_success"])
            and operation.expected_text in event["text"],
            f"{operation.time_s} s, {operation.command}: {event and (event['is_success'], event['text'])}",
        )


def check_status_values(run: Recording) -> Cases:
    for expected in run.plan.timeline.status_values:
        values = {
            (status["time_s"], status["gateway"]): reduce(
                lambda value, key: value and value[key],
                expected.path.split("."),
                status,
            )
            for status in run.get_events("status")
            if expected.start_s <= status["time_s"] <= expected.end_s
            and status["holds_command"]
        }
        wrong = {key: value for key, value in values.items() if value != expected.value}
        yield (
            bool(values) and not wrong,
            f"{expected}: {len(values)} rows, wrong are {wrong}",
        )


def check_idle_windows(run: Recording) -> Cases:
    """During a stop, and from its release until the next command, no battery moves power."""
    for start_s, end_s in run.plan.timeline.idle_windows_s:
        peak_w = abs(run.get_site_powers(start_s, end_s - 0.1)).max()
        yield peak_w == 0, f"{start_s} to {end_s} s: a battery reaches {peak_w:.0f} W"


def check_fleet_time(run: Recording) -> Cases:
    """An anchored fleet time is UTC, whatever the sites' clocks say."""
    origin_s = run.get_events("origin")[0]["unix_s"]
    for status in run.get_events("status"):
        if status["clocks"]["is_anchored"]:
            error_s = status["fleet_time_ms"] / 1e3 - origin_s - status["time_s"]
            # A reply can wait in a paused gateway for up to the client's timeout of 2 s.
            yield (
                abs(error_s) <= CLOCK_TOLERANCE_S,
                f"{status['time_s']} s, {status['gateway']}: the fleet time is {error_s:.1f} s off",
            )


def check_schedule_steps(run: Recording) -> Cases:
    """A step starts no earlier than announced, and is within the response's tolerance 0.05 s after its time."""
    for time_s in run.plan.timeline.schedule_step_times_s:
        if run.is_stalled(time_s - STEP_LEAD_S, time_s):
            continue
        times_s = (time_s - STEP_LEAD_S - 0.05, time_s + 0.05)
        commands_w = [run.get_command(t) for t in times_s]
        powers_w = [round(run.total_power_w[round(t / STEP_S)]) for t in times_s]
        yield (
            np.allclose(
                powers_w,
                commands_w,
                0,
                compute_tolerance(run, max(map(abs, commands_w))),
            ),
            f"around {time_s} s the power is {powers_w}, expected {commands_w}",
        )


def list_binding_powers(run: Recording, limit: Limit) -> Iterator[tuple[float, Array]]:
    """Yields each sample's time and site powers, from the confirmation of `limit` until its end."""
    for event in run.get_events("operation"):
        if event["start_s"] == limit.time_s and event["is_success"]:
            start_s = event["time_s"] + BINDING_TIME_S * event["command"].startswith(
                "fleet"
            )
            for index, powers_w in enumerate(run.get_site_powers(start_s, limit.end_s)):
                yield start_s + index * SITE_POWER_PERIOD_S, powers_w


def report_peak(limit: Limit, samples: list[tuple[float, float]]) -> tuple[bool, str]:
    """A limit that the power stays far below has not been tested, and fails."""
    peak_w, time_s = max(samples, default=(0, 0))
    return (
        limit.power_w / 2 <= peak_w <= limit.power_w,
        f"the limit of {limit.power_w} W from {limit.time_s} s has a peak of {peak_w:.0f} W at {time_s:.2f} s",
    )


def check_cap(run: Recording) -> Cases:
    """At a reversal, batteries may follow the previous command for their lag, and a lost site's for its revert timeout too."""

    def is_reversing(time_s: float) -> bool:
        has_fault = any(
            0 <= time_s - t <= REVERT_TIMEOUT_S + 0.5 for t in run.fault_edges_s
        )
        delay_s = RESPONSE_TIME_S + REVERT_TIMEOUT_S * has_fault
        return run.get_command(time_s) * run.get_command(time_s - delay_s) < 0

    for limit in run.plan.timeline.limits:
        if not limit.site_ids:
            samples = [
                (min(powers_w.clip(0).sum(), (-powers_w).clip(0).sum()), time_s)
                for time_s, powers_w in list_binding_powers(run, limit)
                if not is_reversing(time_s)
            ]
            yield report_peak(limit, samples)


def check_zones(run: Recording) -> Cases:
    for limit in run.plan.timeline.limits:
        if limit.site_ids:
            samples = [
                (abs(powers_w[list(limit.site_ids)].sum()), time_s)
                for time_s, powers_w in list_binding_powers(run, limit)
            ]
            yield report_peak(limit, samples)


def compute_fault_cost(run: Recording, time_s: float) -> float:
    """Returns the error that the sites may cause whose outage has started or ended within DEADLINE_S."""
    capacities_wh = np.array([p.capacity_wh for p in run.parameters])
    cost_w = 0.0
    for fault in run.faults:
        edges_s = [
            t for t in (fault.start_s, fault.end_s) if 0 <= time_s - t <= DEADLINE_S
        ]
        if edges_s:
            sites = run.list_disconnected_sites(
                fault.start_s
            ) - run.list_disconnected_sites(fault.start_s - 0.5)
            ids = [
                int(site) for site in (sites | set(fault.nodes)) & set(run.plan.sites)
            ]
            powers_w = run.get_site_powers(edges_s[0], time_s + 2 * SITE_POWER_PERIOD_S)
            cost_w += abs(powers_w[:, ids].sum(axis=1)).max()
            start_s = edges_s[0] - SETTLING_TIME_S
            if any(start_s <= t <= time_s for t, _ in run.commands):
                share = capacities_wh[ids].sum() / capacities_wh.sum()
                cost_w += 2 * share * abs(run.get_command(time_s))
    return cost_w


def compare_errors_with_cost(run: Recording, first_s: float, last_s: float) -> Cases:
    """From `first_s` to `last_s` after each setpoint, the error is at most the tolerance plus the cost of the lost sites.

    It applies to ideal inverters under HTTP setpoints without limits, and not during a stall.
    """
    if not run.plan.timeline.setpoints or run.plan.timeline.limits:
        return
    ends_s = [*(time_s for time_s, _ in run.commands[1:]), run.plan.stop_s]
    for (start_s, command_w), end_s in zip(run.commands, ends_s, strict=True):
        tolerance_w = compute_tolerance(run, command_w)
        excesses = [
            (error_w - tolerance_w - compute_fault_cost(run, time_s), time_s)
            for time_s in map(
                float,
                np.arange(
                    start_s + first_s, min(start_s + last_s, end_s - STEP_S), STEP_S
                ),
            )
            if (error_w := abs(run.total_power_w[round(time_s / STEP_S)] - command_w))
            > tolerance_w
            and not run.is_stalled(time_s, time_s)
        ]
        times_s = [time_s for excess_w, time_s in excesses if excess_w > 0] or [start_s]
        excess_w = max(excesses, default=(0, 0))[0]
        yield (
            excess_w <= 0,
            f"{command_w} W at {start_s:.2f} s: up to {excess_w:.0f} W beyond the bound, from {times_s[0]:.2f} to {times_s[-1]:.2f} s",
        )


def check_settling(run: Recording) -> Cases:
    """The part of the bound that depends most on the machine's load."""
    return compare_errors_with_cost(run, SETTLING_TIME_S, RESPONSE_TIME_S)


def check_lost_share(run: Recording) -> Cases:
    return compare_errors_with_cost(run, RESPONSE_TIME_S, run.plan.stop_s)


def check_verification(run: Recording) -> Cases:
    """`ledger verify` and receipts.py accept the ledgers and their exports, and reject an altered amount."""
    for event in run.get_events("verification"):
        yield (
            bool(event["code"]) == event["is_altered"],
            f"{event['subject']}: {event['text']}",
        )
