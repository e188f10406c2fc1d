"""Each check passes on an ideal recording, and fails on a planted defect."""

from collections.abc import Callable

import pytest

import check_features
from battery import draw_parameters
from check_run import CHECKS
from event_log import Event
from plan import INTERVAL_S, OPERATOR_PAYMENT, Plan
from recording import Recording, Row
from run_host import RECORD_COLUMNS
from timeline import Fault

PLAN = Plan("steady", 1, 2, "127.0.0.1", ["127.0.0.1"], 13000)
INTERVALS = range(1, 7)


def build_records(site: str) -> list[Row]:
    peer, amount = ("1", 5) if site == "0" else ("0", -5)
    return [
        dict(
            zip(
                RECORD_COLUMNS,
                map(str, (n, link, n, link or "pool", value, value)),
                strict=True,
            ),
            is_saved="true",
        )
        for n in INTERVALS
        for link, value in ((peer, amount), ("", -amount))
    ]


def build_idle_recording() -> Recording:
    """Two balanced sites follow a command of 0 W."""
    records = {site: build_records(site) for site in PLAN.sites}
    position = {
        "is_saved": "true",
        "discharged_wh": "0",
        "charged_wh": "0",
        "filed_discharged_wh": "0",
        "filed_charged_wh": "0",
        "money_picos": "0",
    }
    positions = {
        site: [position | {"interval": str(n)} for n in INTERVALS]
        for site in PLAN.sites
    }
    header = {"period": 0, "share_mwh_per_kwh": 0, "throughput_mwh_per_kwh": 0}
    header |= {
        "energy_price_micros_per_kwh": 100_000,
        "throughput_price_micros_per_kwh": 30_000,
    }
    headers = [
        header | {"interval": n, "start_ms": 1000 * INTERVAL_S * (n - 1)}
        for n in INTERVALS
    ]
    weights = [draw_parameters(id).capacity_wh for id in range(2)]
    close = "site_id,amount,status\n" + "".join(
        f"{id},{OPERATOR_PAYMENT * weight / sum(weights)},final\n"
        for id, weight in enumerate(weights)
    )
    status = {"gateway": "g0", "holds_command": True, "is_fresh": True, "age_s": 1}
    status |= {
        "commanded_w": 0,
        "delivered_w": 0,
        "unreachable_capacity_wh": 0,
        "pending_site_count": 0,
        "pending_capacity_wh": 0,
        "exclusions": [],
    }
    events: dict[str, list[Event]] = {
        "origin": [{"unix_s": 0}],
        "setpoint": [{"time_s": 15, "power_w": 0}],
        "status": [
            status | {"time_s": 50, "shortfall_w": 0, "unreachable_site_count": 0}
        ],
        "invalid_setpoint_reply": [{"code": 403}],
        "headers": [{"code": 200, "headers": headers}],
        "prices": [
            {
                "code": 200,
                "response": {"first_interval": 2},
                "prices": [100_000, 30_000],
            }
        ],
        "command": [
            {"arguments": ["fleet", "end-period"], "code": 0, "stderr": ""},
            {"arguments": ["--final"], "stdout": close, "stderr": ""},
        ],
        "batteries": [
            {
                "time_s": index / 2,
                "totals_w": [0] * 50,
                "site_ids": [0, 1],
                "states": [[0, 0, 50, 0], [0, 0, 50, 0]],
                "violation_count": 0,
                "max_lateness_s": 0,
            }
            for index in range(2 * PLAN.end_s)
        ],
        "saved": [
            {
                "time_s": INTERVAL_S * int(row["interval"]) + 5,
                "site": site,
                "records": [[row[c] for c in RECORD_COLUMNS]],
            }
            for site, rows in records.items()
            for row in rows
        ],
    }
    return Recording(PLAN, events, {"records": records, "positions": positions})


def add_unbilled_energy(run: Recording) -> None:
    for event in run.events["batteries"][100:]:
        event["states"][0][0] = 1000


def add_circulation(run: Recording) -> None:
    for event in run.events["batteries"][1600:]:
        event["states"][0][0] = event["states"][1][1] = 1000


def add_power_of_stopped_site(run: Recording) -> None:
    run.events["heartbeat"] = [{"host": 0, "time_s": 200}]
    run.events["host_start"] = [{"host": 0, "time_s": 230}]
    run.events["batteries"][430]["states"][0][3] = 10**6


def add_power_without_majority(run: Recording) -> None:
    run.faults.append(Fault("kill", ["g0", "g1"], 200, 230))
    run.events["batteries"][430].update(totals_w=[10**6] * 50)


def understate_age(run: Recording) -> None:
    """Status reports a power that ended 1 s before the oldest value that the register could hold."""
    time_s = 48 - run.parameters[0].refresh_s
    run.events["batteries"][round(2 * time_s)]["states"][0][3] = 10**6
    run.events["status"][0].update(delivered_w=10**6)


DEFECTS: list[tuple[str, Callable[[Recording], object]]] = [
    ("power", lambda run: run.events["batteries"][52].update(totals_w=[10**6] * 50)),
    ("limits", lambda run: run.events["batteries"][9].update(violation_count=1)),
    ("processes", lambda run: run.events.update(unplanned_exit=[{"node": "0"}])),
    ("status", lambda run: run.events["status"][0].update(shortfall_w=10**6)),
    ("status", lambda run: run.events["status"][0].update(unreachable_site_count=1)),
    ("status", lambda run: run.events["status"][0].update(holds_command=False)),
    (
        "balance",
        lambda run: run.events["batteries"][200].update(
            states=[[0, 0, 45, 0], [0, 0, 50, 0]]
        ),
    ),
    (
        "permanence",
        lambda run: run.exports["records"]["0"][0].update(counterparty="pool"),
    ),
    (
        "permanence",
        lambda run: run.events.update(
            crash_image=[{"site": "0", "time_s": 99, "records": []}]
        ),
    ),
    ("counterparties", lambda run: run.exports["records"]["1"].pop(0)),
    ("positions", lambda run: run.exports["positions"]["0"][0].update(charged_wh="1")),
    ("positions", lambda run: run.exports["records"]["0"][1].update(money_picos="0")),
    ("metered_energy", add_unbilled_energy),
    (
        "save_time",
        lambda run: [
            event.update(time_s=event["time_s"] + 30) for event in run.events["saved"]
        ],
    ),
    (
        "matching",
        lambda run: run.exports["records"]["0"][2].update(counterparty="pool"),
    ),
    (
        "matching",
        lambda run: run.exports["records"]["0"][3].update(energy_mwh="5000001"),
    ),
    ("prices", lambda run: run.events["prices"][0].update(prices=[1, 30_000])),
    ("status", lambda run: run.events["status"][0].update(unreachable_capacity_wh=1)),
    ("status", lambda run: run.events["status"][0].update(commanded_w=1000)),
    ("status", lambda run: run.events["status"][0].update(delivered_w=1000)),
    ("status", lambda run: run.events["status"][0].update(is_fresh=False)),
    ("status_age", lambda run: run.events["status"][0].update(delivered_w=10**6)),
    (
        "status_age",
        lambda run: run.events["status"][0].update(
            delivered_w=10**6, unreachable_site_count=1
        ),
    ),
    ("status_age", understate_age),
    ("status_command", lambda run: run.events["status"][0].update(shortfall_w=1000)),
    (
        "stop",
        lambda run: run.events["batteries"][-9].update(
            states=[[0, 0, 50, 10**5], [0, 0, 50, -(10**5)]]
        ),
    ),
    ("power", add_power_without_majority),
    ("refusals", lambda run: run.events["invalid_setpoint_reply"][0].update(code=200)),
    (
        "exclusions",
        lambda run: run.events["status"][0]["exclusions"].append(
            {"kind": "link_cut", "site_id": 0, "peer_site_id": 1}
        ),
    ),
    ("islands", add_power_of_stopped_site),
    ("circulation", add_circulation),
    ("membership", lambda run: run.events["command"][0].update(code=1)),
    ("close", add_unbilled_energy),
]


# test_check_features.py has the others.
@pytest.mark.parametrize(
    "name",
    [
        name
        for name, check in CHECKS.items()
        if check.__module__ != check_features.__name__
    ],
)
def test_check_passes_an_ideal_recording(name: str) -> None:
    assert {is_kept for is_kept, _ in CHECKS[name](build_idle_recording())} == {True}
    assert name in dict(DEFECTS)


@pytest.mark.parametrize(("name", "plant_defect"), DEFECTS)
def test_check_fails_on_a_planted_defect(
    name: str, plant_defect: Callable[[Recording], object]
) -> None:
    run = build_idle_recording()
    plant_defect(run)
    assert not all(is_kept for is_kept, _ in CHECKS[name](run))
