"""P3 and P4: statements, and their agreement with the records and the battery models."""

import math
from collections import Counter
from itertools import pairwise

import numpy as np

from check_records import SAVE_DEADLINE_S
from recording import Floats, Mask, Recording, Result
from scenario_files import METER_ACTIONS, STOP_ACTIONS, Fault, find_permanent_stops

ROLLOVER_WH = 65_536


def check_position_identity(run: Recording) -> Result:
    """After every statement, exactly: positions = saved + pending + carried."""
    result = Result()
    paid_wh: Counter[tuple[int, int]] = Counter()
    for key, energy_wh in run.records.items():
        paid_wh[key.holder, key.interval] += (
            energy_wh if key.holder == key.site_a else -energy_wh
        )
    for site_id in run.site_ids:
        balance_wh = 0
        for interval in range(-run.interval_offset, run.interval_count):
            balance_wh -= paid_wh[site_id, interval]
            if statement := run.statements.get((site_id, interval)):
                balance_wh += statement.metered_wh - statement.fair_share_wh
                result.require(
                    balance_wh == statement.carried_wh,
                    f"site {site_id}, interval {interval}: carried {statement.carried_wh} Wh, expected {balance_wh}",
                )
    return result


def sum_statements(run: Recording, column: str, interval_count: int) -> Floats:
    totals = dict.fromkeys(run.site_ids, 0)
    for (site_id, interval), statement in run.statements.items():
        totals[site_id] += getattr(statement, column) * (interval < interval_count)
    return np.array(list(totals.values()), dtype=np.float64)


def find_sites_without_time(run: Recording, time_s: float) -> Mask:
    """Returns the sites that have not been connected for 2 s since they were last stopped."""
    mask = np.zeros(len(run.site_ids), dtype=np.bool_)
    for phase in (phase for phase in run.phases if phase.start_s <= time_s):
        mask = (mask | phase.stopped) & ~(
            phase.connected & (min(phase.end_s, time_s) - phase.start_s >= 2)
        )
    return mask


def compute_reset_allowance(run: Recording, fault: Fault, site_id: str) -> float:
    """Returns the energy in Wh that the resets or wraps of `fault` hide from one site.

    Each hides 1.5 s of the site's peak power. If the site is stopped around it, that is
    the 8 s since its last checkpoint, which include a poll and the battery's revert timer.
    """
    index = run.site_ids.index(int(site_id))
    last_s = fault.start_s if fault.action == "meter_reset" else fault.end_s
    stop_times_s = [
        stop.start_s
        for stop in run.faults
        if stop.action in STOP_ACTIONS
        and site_id in stop.node_ids
        and stop.start_s < last_s + 6
        and stop.end_s > fault.start_s - 2
    ]
    period_s = min([fault.start_s, *stop_times_s]) - 8, last_s + 3
    reset_count = 1
    if fault.action == "meter_rollover":
        reset_count += math.ceil(
            run.compute_moved_energy(*period_s)[index] / ROLLOVER_WH
        )
    peak_w = np.abs(
        run.power_w[slice(*map(run.find_sample_index, period_s)), index]
    ).max()
    return reset_count * (2 + (8 if stop_times_s else 1.5) * float(peak_w) / 3600)


def compute_meter_allowances(run: Recording, time_s: float) -> Floats:
    """Returns the energy in Wh that each site's statements may lack at `time_s`.

    During a meter fault, a full disk or the 6 s after either, energy may be booked
    to a later interval, so the allowance is infinite.
    """
    allowances = np.zeros(len(run.site_ids))
    for fault in run.faults:
        if (
            fault.action in (*METER_ACTIONS, "disk_full")
            and fault.start_s - 2 <= time_s
        ):
            for index in np.flatnonzero(run.build_mask(set(fault.node_ids))):
                if time_s < fault.end_s + 6:
                    allowances[index] = np.inf
                elif fault.action in ("meter_reset", "meter_rollover"):
                    allowances[index] += compute_reset_allowance(
                        run, fault, str(run.site_ids[index])
                    )
    return allowances


def check_metered_energy(run: Recording) -> Result:
    """Cumulative statements equal the model's meter, within 2 Wh and 1.5 s of the site's power.

    A site that was stopped near a boundary, or that may have no fleet time,
    may book energy in a neighboring interval. It is compared at the other boundaries.
    """
    result = Result()
    for interval in range(run.interval_count):
        end_s = (interval + 1) * run.interval_s
        index = run.find_sample_index(end_s)
        booked = sum_statements(run, "metered_wh", interval + 1)
        peak_w = np.abs(run.power_w[max(0, index - 2) : index + 3]).max(axis=0)
        # The samples do not show the power between two setpoints that are less than 1 s apart,
        # or after the end of the run.
        if any(abs(time_s - end_s) < 1.5 for time_s, _ in run.setpoints):
            peak_w = np.maximum(run.max_charge_w, run.max_discharge_w)
        allowed = 2 + 1.5 * peak_w / 3600 + compute_meter_allowances(run, end_s)
        stopped = run.find_stopped_sites(end_s - 2, end_s + SAVE_DEADLINE_S)
        for site_index in np.flatnonzero(
            ~(stopped | find_sites_without_time(run, end_s) | np.isinf(allowed))
        ):
            site_id, expected = (
                run.site_ids[site_index],
                run.energy_wh[index, site_index] - run.energy_wh[0, site_index],
            )
            result.require(
                (site_id, interval) in run.statements
                and abs(booked[site_index] - expected) <= allowed[site_index],
                f"site {site_id}, {end_s} s: booked {booked[site_index]} Wh, metered {expected:.1f} ± {allowed[site_index]:.1f}",
            )
    return result


def check_meter_registers(run: Recording) -> Result:
    """The registers that sites read over Modbus agree with the traces that the checks use."""
    result = Result()
    for start_s, end_s, site_id, energy_wh in run.meter_readings:
        index = run.site_ids.index(site_id)
        traced_wh = run.energy_wh[
            run.find_sample_index(start_s) : run.find_sample_index(end_s) + 2, index
        ]
        # The power can reverse between two samples.
        allowed_wh = 2 + max(run.max_charge_w[index], run.max_discharge_w[index]) / 7200
        result.require(
            traced_wh.min() - allowed_wh <= energy_wh <= traced_wh.max() + allowed_wh,
            f"{start_s} s: site {site_id:.0f} reads {energy_wh} Wh, traced {traced_wh}",
        )
    return result


def is_last_interval_stable(run: Recording) -> bool:
    """Whether all running sites are connected, and no fault starts or ends."""
    phase = run.phases[-1]
    return (
        run.interval_count > 0
        and phase.start_s <= (run.interval_count - 1) * run.interval_s
        and bool((phase.connected | phase.stopped).all())
    )


def check_fair_share(run: Recording) -> Result:
    """The final cumulative share follows capacity and time in service.

    The allowance is 1% of the gross share, 1.5 s at the last boundary, its part of the energy
    that unconnected sites moved, and 5 s at each change of membership. For a site that stays,
    those 5 s are scaled by the fraction of the capacity that joins or leaves.
    """
    result = Result()
    if not is_last_interval_stable(run):
        return result
    end_index = run.find_sample_index(run.interval_count * run.interval_s)
    members = np.array(
        [
            run.find_phase(time_s + 0.5).connected
            for time_s in run.sample_times_s[:end_index]
        ]
    )
    steps_wh = np.diff(run.energy_wh[: end_index + 1], axis=0)
    rates = (steps_wh * members).sum(axis=1) / np.maximum(
        (run.capacity_wh * members).sum(axis=1), 1
    )
    expected = rates @ members * run.capacity_wh
    unassigned_wh = np.abs((steps_wh * ~members).sum(axis=1)).sum()
    allowed = np.full(
        len(run.site_ids),
        0.01 * np.abs(rates).sum()
        + 1.5 * np.abs(rates[-2:]).max()
        + unassigned_wh / run.capacity_wh.sum(),
    )
    for previous, phase in pairwise(run.phases):
        window = rates[
            run.find_sample_index(phase.start_s - 5) : run.find_sample_index(
                phase.start_s + 6
            )
        ]
        changed = previous.connected != phase.connected
        fraction = (run.capacity_wh @ changed) / max(
            1, run.capacity_wh @ (previous.connected | phase.connected)
        )
        allowed += 5 * np.abs(window).max() * np.maximum(changed, fraction)
    shares = sum_statements(run, "fair_share_wh", run.interval_count)
    allowed_wh = allowed * run.capacity_wh + 5
    for index in np.flatnonzero(run.phases[-1].connected):
        result.require(
            abs(shares[index] - expected[index]) <= allowed_wh[index],
            f"site {run.site_ids[index]}: fair share {shares[index]} Wh, expected {expected[index]:.0f} ± {allowed_wh[index]:.0f}",
        )
    return result


def check_carried_balance(run: Recording) -> Result:
    result = Result()
    if is_last_interval_stable(run) and run.phases[-1].connected.all():
        last = run.interval_count - 1
        carried_wh = sum(
            abs(row.carried_wh)
            for (_, interval), row in run.statements.items()
            if interval == last
        )
        moved_wh = run.compute_moved_energy(0, run.duration_s).sum()
        result.require(
            carried_wh <= 1e-3 * moved_wh,
            f"{carried_wh} Wh are carried, of {moved_wh:.0f} Wh moved",
        )
    return result


def compute_exposure_bound(run: Recording, site_id: int, stop_s: float) -> float:
    """Returns the bound of docs/settlement.md in Wh, for a site that stops at `stop_s`.

    It adds the balance after the last interval that was due to be saved, the site's
    gross energy and gross share since then, and its later records.
    """
    settled_count = max(0, int((stop_s - SAVE_DEADLINE_S) // run.interval_s))
    statements = [
        statement
        for interval in range(settled_count)
        if (statement := run.statements.get((site_id, interval)))
    ]
    index = run.site_ids.index(site_id)
    moved_wh = run.compute_moved_energy(settled_count * run.interval_s, stop_s + 4)
    flows_wh = {
        key[1:]: abs(energy_wh)
        for key, energy_wh in run.records.items()
        if site_id in (key.site_a, key.site_b)
        and (key.interval >= settled_count or key not in run.saved_keys)
    }
    return float(
        sum(abs(statement.carried_wh) for statement in statements[-1:])
        + moved_wh[index]
        + moved_wh.sum() * run.capacity_wh[index] / run.capacity_wh.sum()
        + sum(flows_wh.values())
    )


def check_exposure(run: Recording) -> Result:
    """A site that never returns gets no further flow, and what the others carry is bounded.

    Their net is within the documented bound, and their total does not grow in the last interval.
    Both may be off by the 0.1% of the moved energy that P3 allows.
    """
    result = Result()
    stop_times_s = find_permanent_stops(run.faults)
    if not (stop_times_s and is_last_interval_stable(run)):
        return result
    for key, energy_wh in run.records.items():
        stop_s = min(stop_times_s.get(end, np.inf) for end in (key.site_a, key.site_b))
        if (key.interval + 1) * run.interval_s > stop_s:
            result.require(
                energy_wh == 0,
                f"{key} is {energy_wh} Wh, but an end stopped at {stop_s} s",
            )
    previous_wh, last_wh = (
        np.array(
            [
                statement.carried_wh
                for site_id in run.site_ids
                if site_id not in stop_times_s
                and (statement := run.statements.get((site_id, interval)))
            ]
        )
        for interval in (run.interval_count - 2, run.interval_count - 1)
    )
    allowed_wh = 1e-3 * run.compute_moved_energy(0, run.duration_s).sum()
    bound_wh = sum(compute_exposure_bound(run, *item) for item in stop_times_s.items())
    result.require(
        abs(last_wh.sum()) <= bound_wh + allowed_wh,
        f"the other sites carry a net of {last_wh.sum()} Wh, bound {bound_wh:.0f} Wh",
    )
    result.require(
        np.abs(last_wh).sum() <= np.abs(previous_wh).sum() + allowed_wh,
        f"the carried total grows from {np.abs(previous_wh).sum()} to {np.abs(last_wh).sum()} Wh",
    )
    return result


def check_exposure_report(run: Recording) -> Result:
    """Each neighbor of a site that never returns names that link, with at least its pending amount."""
    result = Result()
    absent_ids = find_permanent_stops(run.faults).keys()
    for statement in run.final_statements:
        site_id = statement["site_id"]
        reported_wh = {
            link["counterparty"]: abs(link["exposure_wh"])
            for link in statement["open_links"]
        }
        for absent_id in absent_ids:
            if {str(site_id), str(absent_id)} in map(set, run.site_links):
                pending_wh = sum(
                    energy_wh
                    for key, energy_wh in run.records.items()
                    if key.holder == site_id
                    and absent_id in (key.site_a, key.site_b)
                    and key not in run.saved_keys
                )
                result.require(
                    reported_wh.get(absent_id, -1) >= abs(pending_wh),
                    f"site {site_id} reports {reported_wh.get(absent_id)} Wh for site {absent_id}, pending {pending_wh} Wh",
                )
    return result
