"""P3 and P4: statements, and their agreement with the records and the battery models."""

import math
from collections import defaultdict

import numpy as np

from check_records import SAVE_DEADLINE_S
from recording import Floats, Mask, Recording, Result
from scenario_files import METER_ACTIONS, STOP_ACTIONS, Fault

ROLLOVER_WH = 65_536
# Amounts are whole milliwatt-hours, so a smaller difference is the rounding of a float.
EXACTNESS_WH = 5e-4


def check_position_identity(run: Recording) -> Result:
    """After every statement, exactly: positions = saved + pending + carried."""
    result = Result()
    paid_wh: dict[tuple[int, int], float] = defaultdict(float)
    for key, energy_wh in run.records.items():
        paid_wh[key.holder, key.interval] += (
            energy_wh if key.holder == key.site_a else -energy_wh
        )
    for site_id in run.site_ids:
        balance_wh = 0.0
        for interval in range(-run.interval_offset, run.interval_count):
            balance_wh -= paid_wh[site_id, interval]
            if statement := run.statements.get((site_id, interval)):
                balance_wh += statement.metered_wh - statement.fair_share_wh
                result.require(
                    abs(balance_wh - statement.carried_wh) < EXACTNESS_WH,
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


def check_fair_share(run: Recording) -> Result:
    """In each interval, every site's share is the same multiple of its capacity, running or not."""
    result = Result()
    weights_kwh = dict(zip(run.site_ids, np.ceil(run.capacity_wh / 1000), strict=True))
    indexes: dict[int, float] = {}
    for (site_id, interval), statement in run.statements.items():
        weight_kwh = weights_kwh[site_id]
        index = indexes.setdefault(interval, statement.fair_share_wh / weight_kwh)
        result.require(
            abs(statement.fair_share_wh - index * weight_kwh) < EXACTNESS_WH,
            f"site {site_id}, interval {interval}: fair share {statement.fair_share_wh} Wh, expected {index * weight_kwh}",
        )
    return result


def check_carried_balance(run: Recording) -> Result:
    """A site carries nothing past a receipt, whoever else is absent."""
    result = Result()
    for site_id, interval in {(key.holder, key.interval) for key in run.records}:
        if statement := run.statements.get((site_id, interval)):
            result.require(
                statement.carried_wh == 0,
                f"site {site_id} carries {statement.carried_wh} Wh after interval {interval}",
            )
    return result
