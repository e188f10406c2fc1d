"""P2: the time to the band, staying in it, and circulation."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from recording import Floats, Mask, Recording, Result

BAND_PERCENT = 2.0


@dataclass
class Group:
    """One component during one phase of at least 60 s, with the samples of that phase."""

    members: Mask
    is_connected: bool
    times_s: Floats
    commands_w: Floats
    levels: Floats
    powers_w: Floats
    spreads: Floats
    # Whether every member's capacity share of the command is within its limits.
    is_share_feasible: Mask

    def find_entry_time(self) -> float:
        return float(self.times_s[self.spreads <= BAND_PERCENT].min(initial=np.inf))


def compute_spread(levels: Floats, capacity_wh: Floats) -> Any:
    """Returns the largest distance from the capacity-weighted mean, along the last axis."""
    mean = (levels * capacity_wh).sum(axis=-1, keepdims=True) / capacity_wh.sum()
    return np.abs(levels - mean).max(axis=-1)


def list_groups(run: Recording) -> Iterator[Group]:
    for phase in run.phases:
        if phase.end_s - phase.start_s < 60:
            continue
        rows = (run.sample_times_s >= phase.start_s) & (
            run.sample_times_s < phase.end_s
        )
        for members in filter(np.any, [phase.connected, *phase.islands]):
            is_connected = members is phase.connected
            times_s, capacity = run.sample_times_s[rows], run.capacity_wh[members]
            commands = run.get_commands_w(times_s) * is_connected
            rates = commands / capacity.sum()
            is_feasible = (rates <= (run.max_discharge_w[members] / capacity).min()) & (
                -rates <= (run.max_charge_w[members] / capacity).min()
            )
            levels, powers = (
                run.soc_percent[rows][:, members],
                run.power_w[rows][:, members],
            )
            yield Group(
                members,
                is_connected,
                times_s,
                commands,
                levels,
                powers,
                compute_spread(levels, capacity),
                is_feasible,
            )


def simulate_central_dispatcher(run: Recording, group: Group) -> float:
    """Returns the time in which water-filling reaches the band, or infinity.

    The optimal dispatcher is at least as fast, so a deadline from this time is never too early.
    """
    capacity, efficiency = run.capacity_wh[group.members], run.efficiency[group.members]
    limits = -run.max_charge_w[group.members], run.max_discharge_w[group.members]
    levels = group.levels[0].copy()
    for time_s, step_s, command_w in zip(
        group.times_s, np.diff(group.times_s), group.commands_w, strict=False
    ):
        if compute_spread(levels, capacity) <= BAND_PERCENT:
            return float(time_s - group.times_s[0])
        watts_per_point = capacity * 36 / step_s
        low, high = -100.0, 200.0
        for _ in range(35):
            target = (low + high) / 2
            powers = np.clip((levels - target) * watts_per_point, *limits)
            low, high = (target, high) if powers.sum() > command_w else (low, target)
        levels -= (
            np.where(powers > 0, powers / efficiency, powers * efficiency)
            / watts_per_point
        )
    return np.inf


def check_balance_time(run: Recording) -> Result:
    result = Result()
    for group in list_groups(run):
        central_s = simulate_central_dispatcher(run, group)
        deadline_s = group.times_s[0] + (
            60 if central_s <= 50 else 1.05 * central_s + 10
        )
        if deadline_s <= group.times_s[-1]:
            entry_s = group.find_entry_time()
            result.require(
                entry_s <= deadline_s,
                f"{group.members.sum()} sites enter the band at {entry_s} s, deadline {deadline_s} s",
            )
    return result


def check_band(run: Recording) -> Result:
    """A group that is in the band stays there until a share exceeds a limit."""
    result = Result()
    for group in list_groups(run):
        has_entered = False
        for time_s, spread, is_feasible in zip(
            group.times_s, group.spreads, group.is_share_feasible, strict=True
        ):
            has_entered = is_feasible and (has_entered or spread <= BAND_PERCENT)
            if has_entered:
                result.require(
                    spread <= BAND_PERCENT,
                    f"{time_s} s: {group.members.sum()} sites left the band, spread {spread:.3f}",
                )
    return result


def check_circulation(run: Recording) -> Result:
    result = Result()
    for group in list_groups(run):
        throughput_w = np.abs(group.powers_w).sum(axis=1)
        for start_s in group.times_s[group.times_s >= group.find_entry_time() + 600]:
            rows = (group.times_s >= start_s) & (group.times_s <= start_s + 300)
            if (
                start_s + 300 <= group.times_s[-1]
                and group.is_share_feasible[group.times_s <= start_s + 300].all()
            ):
                # The batteries' own net power is sampled at the same instants as their throughput.
                allowed_w = (
                    1.02 * np.abs(group.powers_w[rows].sum(axis=1)).mean() + run.floor_w
                )
                mean_w = throughput_w[rows].mean()
                result.require(
                    mean_w <= allowed_w,
                    f"from {start_s} s: throughput {mean_w:.0f} W, limit {allowed_w:.0f} W",
                )
    return result


def check_power_limited_status(run: Recording) -> Result:
    """Status names the power limit while the fleet is outside the band after 60 s."""
    result = Result()
    for group in list_groups(run):
        end_s = min(group.find_entry_time() - 10, group.times_s[-1])
        for status in run.statuses:
            if group.is_connected and group.times_s[0] + 60 < status["time_s"] < end_s:
                result.require(
                    status["is_balancing_power_limited"],
                    f"{status['time_s']} s: status does not name the power limit",
                )
    return result
