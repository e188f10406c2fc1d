"""Each check of check_features.py passes on an ideal recording, and fails on a planted defect."""

from collections.abc import Callable

import numpy as np
import pytest

import check_features
from battery import STEP_S
from check_release import PROMISES, report_promises
from check_run import CHECKS
from feature_profiles import FEATURE_PROFILES, STEP_LEAD_S
from plan import Plan
from recording import SITE_POWER_PERIOD_S, Recording
from timeline import Fault, Limit, Operation, StatusValue, Timeline

SITE_COUNT = 10
COMMAND_W = 10**6
SITE_W = COMMAND_W / SITE_COUNT
FEATURE_CHECKS = [
    name
    for name, check in CHECKS.items()
    if check.__module__ == check_features.__name__
]


def add_power(
    run: Recording, start_s: float, end_s: float, powers_w: dict[int, float]
) -> None:
    for id, power_w in powers_w.items():
        run.get_site_powers(start_s, end_s)[:, id] += power_w
        run.total_power_w[round(start_s / STEP_S) : round(end_s / STEP_S)] += power_w


def build_recording(name: str) -> Recording:
    """The sites share a constant command equally, except that sites 0 and 1 exchange SITE_W beyond that."""
    plan = Plan("takeover", 1, SITE_COUNT, "127.0.0.1", ["127.0.0.1"], 13000)
    start_s = 20 - STEP_LEAD_S
    vars(plan)["timeline"] = Timeline(
        faults=[Fault("kill", ["9"], 100, 200)],
        operations=[Operation(30, "limit", True, "delivered")],
        setpoints=[(start_s, COMMAND_W)],
        schedule_step_times_s=[20],
        idle_windows_s=[(5, 15)],
        status_values=[StatusValue(40, 60, "clocks.is_anchored", True)],
        limits={
            "cap": [Limit(30, 90, 120_000)],
            "zones": [Limit(30, 90, 250_000, (2, 3))],
        }.get(name, []),
    )
    operation = {"start_s": 30, "time_s": 31, "command": "limit", "is_success": True}
    status = {"time_s": 50, "gateway": "g0", "holds_command": True}
    run = Recording(
        plan,
        {
            "origin": [{"unix_s": 1000}],
            "setpoint": [{"time_s": start_s, "power_w": COMMAND_W}],
            "operation": [operation | {"text": "Limit: delivered"}],
            "status": [
                status | {"clocks": {"is_anchored": True}, "fleet_time_ms": 1_050_000}
            ],
            "verification": [
                {"subject": "", "text": "", "is_altered": bool(code), "code": code}
                for code in (0, 1)
            ],
        },
        {},
    )
    add_power(run, start_s, plan.stop_s, dict.fromkeys(range(SITE_COUNT), SITE_W))
    add_power(run, start_s, plan.stop_s, {0: 2 * SITE_W, 1: -2 * SITE_W})
    # The takeover is a second late.
    add_power(run, 102, 200, {9: -SITE_W})
    add_power(run, 103, 200, {8: SITE_W})
    return run


def add_spike(time_s: float, powers_w: dict[int, float]) -> Callable[[Recording], None]:
    return lambda run: add_power(run, time_s, time_s + SITE_POWER_PERIOD_S, powers_w)


DEFECTS: list[tuple[str, Callable[[Recording], object]]] = [
    ("operations", lambda run: run.events["operation"].clear()),
    ("operations", lambda run: run.events["operation"][0].update(is_success=False)),
    ("operations", lambda run: run.events["operation"][0].update(text="REFUSED")),
    (
        "status_values",
        lambda run: run.events["status"][0]["clocks"].update(is_anchored=False),
    ),
    ("status_values", lambda run: run.events["status"][0].update(holds_command=False)),
    ("idle_windows", add_spike(10, {0: 1000, 1: -1000})),
    ("fleet_time", lambda run: run.events["status"][0].update(fleet_time_ms=1_053_000)),
    ("schedule_steps", add_spike(19.7, {0: SITE_W})),
    ("schedule_steps", add_spike(20.05, {0: -SITE_W})),
    ("cap", add_spike(40, {0: 30_000, 1: -30_000})),
    ("cap", lambda run: add_power(run, 30, 90, {0: -SITE_W, 1: SITE_W})),
    ("cap", lambda run: run.events["operation"][0].update(is_success=False)),
    ("zones", add_spike(40, {2: 60_000, 4: -60_000})),
    ("zones", add_spike(40, {2: -500_000, 4: 500_000})),
    ("settling", add_spike(20.1, {0: -0.02 * COMMAND_W})),
    ("lost_share", add_spike(50, {0: 0.02 * COMMAND_W})),
    ("lost_share", add_spike(102.5, {0: -0.02 * COMMAND_W})),
    ("lost_share", add_spike(111, {0: -SITE_W})),
    ("verification", lambda run: run.events["verification"][0].update(code=1)),
    ("verification", lambda run: run.events["verification"][1].update(code=0)),
]


@pytest.mark.parametrize("name", FEATURE_CHECKS)
def test_check_passes_an_ideal_recording(name: str) -> None:
    assert {is_kept for is_kept, _ in CHECKS[name](build_recording(name))} == {True}
    assert name in dict(DEFECTS)


@pytest.mark.parametrize(("name", "plant_defect"), DEFECTS)
def test_check_fails_on_a_planted_defect(
    name: str, plant_defect: Callable[[Recording], object]
) -> None:
    run = build_recording(name)
    plant_defect(run)
    assert not all(is_kept for is_kept, _ in CHECKS[name](run))


@pytest.mark.parametrize("profile", FEATURE_PROFILES)
def test_operations_have_distinct_times(profile: str) -> None:
    """The checks find an operation's result by its time."""
    plan = Plan(profile, 1, 48, "127.0.0.1", ["127.0.0.1"], 13000)
    times_s = [operation.time_s for operation in plan.timeline.operations]
    assert len(np.unique(times_s)) == len(times_s)


@pytest.mark.parametrize("name", CHECKS)
def test_each_check_can_break_a_promise(name: str) -> None:
    profiles = {profile for _, profiles in PROMISES.values() for profile in profiles}
    results = {
        profile: {check: [(True, "")] for check in CHECKS} for profile in profiles
    }
    assert report_promises(results)
    for cases in results.values():
        cases[name].append((False, ""))
    assert not report_promises(results)
