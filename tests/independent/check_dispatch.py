"""Checks P1 and P2. Each check yields a verdict and a description per case."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from battery import STEP_S
from recording import (
    CHARGE_PERCENT,
    CHARGED,
    DISCHARGED,
    POWER,
    STATE_PERIOD_S,
    Recording,
)

Cases = Iterator[tuple[bool, str]]
DEADLINE_S = 10
BALANCE_DEADLINE_S = 80
# From a client's `setpoint` event until a gateway has the request.
SUBMISSION_DELAY_S = 0.5
# From the first gateway's acceptance of a removal until `fleet retire` exits.
PUBLICATION_TIME_S = 3


def compute_tolerance(
    run: Recording, expected_w: float, has_balancing_floor: bool = True
) -> float:
    """Field inverters have higher floors."""
    if run.plan.has_ideal_inverters:
        return float(max(0.01 * abs(expected_w), 0.0001 * run.plan.rating_w))
    floor_w = max(0.0001, 0.0015 / run.plan.site_count**0.5) * run.plan.rating_w
    if has_balancing_floor:
        largest_w = max(parameters.rating_w for parameters in run.parameters)
        floor_w = max(floor_w, 0.0003 * run.plan.rating_w, 0.05 * largest_w)
    return float(max(0.01 * abs(expected_w), floor_w))


def compute_expected_power(run: Recording, time_s: float) -> float:
    """Without a gateway majority every component is an island."""
    if not run.has_gateway_majority(time_s):
        return 0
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


def check_power(run: Recording, has_balancing_floor: bool = True) -> Cases:
    """Between consecutive setpoints, fault edges or the stop, the power is within tolerance after the deadline."""
    times_s = sorted(
        {
            *(time_s for time_s, _ in run.commands),
            *run.fault_edges_s,
            run.plan.stop_s,
            run.plan.end_s - 2,
        }
    )
    for start_s, end_s in pairwise(times_s):
        if end_s - start_s > DEADLINE_S and end_s < run.plan.end_s:
            expected_w = compute_expected_power(run, start_s)
            tolerance_w = compute_tolerance(run, expected_w, has_balancing_floor)
            errors_w = (
                run.total_power_w[round(start_s / STEP_S) : round(end_s / STEP_S) - 5]
                - expected_w
            )
            settling_s = (
                np.flatnonzero(abs(errors_w) > tolerance_w).max(initial=-1) + 1
            ) * STEP_S
            deadline_s = max(
                compute_deadline(run, start_s, expected_w, tolerance_w),
                run.compute_audit_time_left_s(start_s),
            )
            if end_s - start_s <= deadline_s:
                continue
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
        removals_s = run.removal_times_s.values()
        is_removing = any(
            0 <= end_s - time_s <= PUBLICATION_TIME_S for end_s in removals_s
        )
        if is_removing or run.compute_audit_time_left_s(time_s):
            continue
        prefix = f"{time_s:.1f} s, {status['gateway']}"
        is_expected = run.has_gateway_majority(time_s) and status[
            "gateway"
        ] not in run.list_absent_nodes(time_s)
        yield (
            status["holds_command"] == is_expected,
            f"{prefix}: holds_command is {status['holds_command']}",
        )
        if status["holds_command"]:
            yield status["is_fresh"], f"{prefix}: the figures are not fresh"
        if status["is_fresh"] and status["holds_command"]:
            true_w = run.total_power_w[round((time_s - status["age_s"]) / STEP_S)]
            shortfall_w = run.get_command(time_s) - true_w
            yield (
                abs(status["shortfall_w"] - shortfall_w)
                <= compute_tolerance(run, true_w),
                f"{prefix}: shortfall_w is {status['shortfall_w']}, the meters give {shortfall_w:.0f}",
            )
            absent = run.list_absent_nodes(time_s) & run.list_members(time_s)
            disconnected = run.list_disconnected_sites(time_s) & run.list_members(
                time_s
            )
            count = status["unreachable_site_count"]
            yield (
                len(absent)
                <= count
                <= len(disconnected) + status["pending_site_count"],
                f"{prefix}: unreachable_site_count is {count}, and {len(absent)} sites are absent",
            )
            lowest_wh, highest_wh = (
                sum(run.parameters[int(site)].capacity_wh for site in sites)
                for sites in (absent, disconnected)
            )
            capacity_wh = status["unreachable_capacity_wh"]
            yield (
                lowest_wh <= capacity_wh <= highest_wh + status["pending_capacity_wh"],
                f"{prefix}: unreachable_capacity_wh is {capacity_wh}, expected {lowest_wh}",
            )
            commands_w = {
                status["commanded_w"],
                status["delivered_w"] + status["shortfall_w"],
            }
            # IEC 104 carries a setpoint as a 32-bit float.
            yield (
                all(
                    abs(power_w - run.get_command(time_s)) <= 1e-6 * run.plan.rating_w
                    for power_w in commands_w
                ),
                f"{prefix}: the figures imply the commands {commands_w}, expected {run.get_command(time_s)}",
            )


def check_status_age(run: Recording) -> Cases:
    """During transients and outages too, `delivered_w` is a sum of values that the power registers have held between the stated ages."""
    refreshes_s = np.array([p.refresh_s for p in run.parameters])
    times_s = STATE_PERIOD_S * np.arange(len(run.states))[:, None]
    outages = [
        (start_s, end_s, list(map(int, run.list_disconnected_sites(start_s))))
        for start_s, end_s in pairwise(run.fault_edges_s)
    ]
    for status in run.get_events("status"):
        time_s = status["time_s"]
        if not status["holds_command"] or run.compute_audit_time_left_s(time_s):
            continue
        measured_s = time_s - status["age_s"]
        is_readable = (times_s > measured_s - refreshes_s - STATE_PERIOD_S) & (
            times_s < time_s - status.get("min_age_s", 0) + STATE_PERIOD_S
        )
        powers_w = np.ma.masked_where(~is_readable, run.states[:, :, POWER])
        lowest_w, highest_w = powers_w.min(axis=0), powers_w.max(axis=0)
        # The sum may omit a site that is disconnected, or has returned within DEADLINE_S.
        for start_s, end_s, ids in outages:
            if start_s <= time_s <= end_s + DEADLINE_S:
                lowest_w[ids] = np.minimum(lowest_w[ids], 0)
                highest_w[ids] = np.maximum(highest_w[ids], 0)
        lowest_w, highest_w = lowest_w.sum(), highest_w.sum()
        tolerance_w = compute_tolerance(run, max(-lowest_w, highest_w))
        yield (
            lowest_w - tolerance_w <= status["delivered_w"] <= highest_w + tolerance_w,
            (
                f"{time_s:.1f} s, {status['gateway']}: delivered_w is {status['delivered_w']} with age_s "
                f"{status['age_s']}, the meters give {lowest_w:.0f} to {highest_w:.0f}"
            ),
        )


def check_status_command(run: Recording) -> Cases:
    """During transients too, the shortfall refers to a command that has been in force since the stated age."""
    for status in run.get_events("status"):
        if not status["holds_command"]:
            continue
        time_s = status["time_s"]
        start_s = time_s - status["age_s"] - SUBMISSION_DELAY_S
        commands_w = [run.get_command(start_s)]
        commands_w += [w for sent_s, w in run.commands if start_s < sent_s <= time_s]
        implied_w = status["delivered_w"] + status["shortfall_w"]
        yield (
            any(abs(implied_w - w) <= 1e-6 * run.plan.rating_w for w in commands_w),
            (
                f"{time_s:.1f} s, {status['gateway']}: the figures of age_s {status['age_s']} "
                f"imply the command {implied_w}, expected one of {commands_w}"
            ),
        )


def check_stop(run: Recording) -> Cases:
    """Every battery is idle from DEADLINE_S after the stop, or 3 s after its ramp to 0 W."""
    for id, parameters in enumerate(run.parameters):
        fraction = abs(run.get_states(run.plan.stop_s)[id, POWER]) / parameters.rating_w
        deadline_s = max(DEADLINE_S, fraction / parameters.ramp_fraction_per_s + 3)
        first_index = round((run.plan.stop_s + deadline_s) / STATE_PERIOD_S)
        power_w = float(np.nanmax(abs(run.states[first_index:, id, POWER])))
        yield (
            power_w <= 0.01 * parameters.rating_w,
            f"site {id} delivers {power_w:.0f} of {parameters.rating_w} W after the stop",
        )


def check_refusals(run: Recording) -> Cases:
    """No gateway accepts an invalid setpoint. Each is sent after a deadline, so `power` shows a delivery."""
    for reply in run.get_events("invalid_setpoint_reply"):
        yield reply["code"] // 100 != 2, str(reply)


def check_exclusions(run: Recording) -> Cases:
    """Audits cut off every dishonest site, and no honest site or link between honest sites."""
    dishonest_ids = {int(site) for lie in run.lies for site in lie.nodes}
    exclusions = {
        (exclusion["kind"], exclusion["site_id"], exclusion["peer_site_id"])
        for status in run.get_events("status")
        for exclusion in status["exclusions"]
    }
    excluded_ids = {site_id for kind, site_id, _ in exclusions if kind != "link_cut"}
    yield (
        excluded_ids == dishonest_ids
        and all(dishonest_ids & set(ids) for _, *ids in exclusions),
        f"the exclusions are {exclusions}, and the dishonest sites {dishonest_ids}",
    )


def check_islands(run: Recording) -> Cases:
    """The absent sites have zero net power, from DEADLINE_S after a fault or 3 s after their ramps to 0 W."""
    for start_s, end_s in pairwise(
        [0, *(t for t in run.fault_edges_s if t < run.plan.end_s), run.plan.end_s - 2]
    ):
        ids = [
            int(site) for site in run.list_absent_nodes(start_s) & set(run.plan.sites)
        ]
        rates_w_per_s = [
            run.parameters[id].ramp_fraction_per_s * run.parameters[id].rating_w
            for id in ids
        ]
        ramp_s = (abs(run.get_states(start_s)[ids, POWER]) / rates_w_per_s).max(
            initial=0
        )
        deadline_s = max(DEADLINE_S, ramp_s + 3, run.compute_audit_time_left_s(start_s))
        for time_s in map(
            float,
            np.arange(start_s + deadline_s, end_s - STATE_PERIOD_S, STATE_PERIOD_S),
        ):
            power_w = run.get_states(time_s)[ids, POWER].sum()
            yield (
                abs(power_w) <= compute_tolerance(run, run.get_command(time_s)),
                f"{time_s:.1f} s: {len(ids)} absent sites deliver {power_w:.0f} W",
            )


def check_circulation(run: Recording) -> Cases:
    """From 600 s after entering the band, 5 minutes of throughput are at most 1.02 times the command's, plus the floor."""
    levels = run.states[:, :, CHARGE_PERCENT]
    means = np.average(levels, axis=1, weights=[p.capacity_wh for p in run.parameters])
    entry_s = STATE_PERIOD_S * np.argmax(abs(levels - means[:, None]).max(axis=1) <= 2)
    floor_w = compute_tolerance(run, 0, has_balancing_floor=False)
    for start_s in range(int(entry_s) + 600, run.plan.stop_s - 300, 5):
        energies_wh = run.get_states(start_s + 300) - run.get_states(start_s)
        throughput_wh = energies_wh[:, [DISCHARGED, CHARGED]].sum()
        times_s = map(float, np.arange(start_s, start_s + 300, 0.1))
        limit_wh = (
            sum(1.02 * abs(run.get_command(t)) + floor_w for t in times_s) / 36_000
        )
        yield (
            throughput_wh <= limit_wh,
            f"from {start_s} s: the throughput is {throughput_wh:.0f} Wh, and the limit {limit_wh:.0f} Wh",
        )


def check_balance(run: Recording) -> Cases:
    """The initial spread of field inverters needs under 50 s, so the band holds from the deadline to the first disturbance."""
    if run.plan.has_ideal_inverters:
        return
    start_s = (
        max([run.commands[0][0], *run.plan.join_times_s.values()]) + BALANCE_DEADLINE_S
    )
    ids = list(map(int, run.list_members(run.plan.end_s)))
    overloads_s = [
        time_s
        for time_s, power_w in run.commands
        if abs(power_w) > 0.3 * run.plan.rating_w
    ]
    end_s = max(start_s + 1, min([*run.fault_edges_s, *overloads_s, run.plan.stop_s]))
    for index in range(round(start_s / STATE_PERIOD_S), round(end_s / STATE_PERIOD_S)):
        levels = run.states[index, ids, CHARGE_PERCENT]
        weights = [run.parameters[id].capacity_wh for id in ids]
        deviation = abs(levels - np.average(levels, weights=weights)).max()
        yield (
            deviation <= 2,
            f"{index * STATE_PERIOD_S} s: a site is {deviation:.2f} points from the mean",
        )
