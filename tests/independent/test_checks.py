"""Each check passes on a correct recording, and fails once a defect is planted in it."""

import copy
import math
from collections.abc import Callable
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from check_records import encode_record
from check_run import CHECKS
from generate_workload import CANARY_PERCENT
from recording import Recording, RecordKey
from scenario_files import Fault, find_permanent_stops, write_rows

DURATION_S = 1200
INTERVAL_S = 300
SITE_POWER_W = 36_000
RECORD_KEY = RecordKey(0, 0, 1, 0)


def write_correct_run(directory: Path) -> None:
    """Sites 0 and 1 share a constant command. Site 2 is an idle island from 10 to 40 s.

    Site 2 delivers nothing and pays its share. It is 10 points too high until 200 s.
    """
    (directory / "scenario.toml").write_text(
        f"duration_s = {DURATION_S}\nsettlement_interval_s = {INTERVAL_S}\n"
    )
    (directory / "run.json").write_text('{"limit_violation_count": 0}')
    (directory / "status.jsonl").touch()
    times_s = range(DURATION_S + 1)
    tables: dict[str, tuple[str, Any]] = {
        "sites": (
            "id,kwh,charge,discharge,soc,efficiency",
            [(site_id, 1000, 1000, 1000, 50, 100) for site_id in range(3)],
        ),
        "links": ("site_a,site_b", [(0, 1), (0, 2)]),
        "gateway_links": ("gateway_id,site_id", [("g0", 0)]),
        "setpoints": ("time_s,power_mw", [(0, 2 * SITE_POWER_W / 1e6)]),
        "faults": (
            "time_s,action,sites,duration_s,value",
            [(10, "partition", 2, 30, "")],
        ),
        "power": (
            "time_s,total_power_w",
            [(step / 20, 2 * SITE_POWER_W) for step in range(20 * DURATION_S + 1)],
        ),
        "batteries": (
            "time_s,site_id,power_w,soc_percent,net_energy_wh",
            [
                (
                    time_s,
                    site_id,
                    power_w,
                    50 + 10 * (site_id == 2 and time_s < 200),
                    power_w * time_s / 3600,
                )
                for time_s in times_s
                for site_id, power_w in enumerate([SITE_POWER_W, SITE_POWER_W, 0])
            ],
        ),
        "statements": (
            "site_id,interval,metered_wh,fair_share_wh,carried_wh",
            [
                row
                for interval, share_wh in enumerate([2100, 2000, 2000, 2000])
                for row in [
                    (0, interval, 3000, share_wh, 0),
                    (1, interval, 3000, share_wh, 0),
                    (2, interval, 0, 6000 - 2 * share_wh, 0),
                ]
            ],
        ),
        "records": (
            "holder,site_a,site_b,interval,energy_wh,state",
            [
                (holder, 0, site_b, interval, factor * position_wh, "saved")
                for interval, position_wh in enumerate([900, 1000, 1000, 1000])
                for site_b, factor in [(1, -1), (2, 2)]
                for holder in (0, site_b)
            ],
        ),
        "saves": (
            "time_s,holder,site_a,site_b,interval,energy_wh",
            [(305, *RECORD_KEY, -900)],
        ),
        "meters": ("start_s,end_s,site_id,net_energy_wh", [(100.2, 100.3, 0, 1002)]),
    }
    for name, (header, rows) in tables.items():
        write_rows(directory / f"{name}.csv", header, rows)


def build_status(time_s: int) -> dict[str, Any]:
    missing_count = int(10 <= time_s < 40)
    return {
        "time_s": time_s,
        "gateway": "g0",
        "holds_command": True,
        "is_fresh": True,
        "age_s": 1,
        "commanded_w": 2 * SITE_POWER_W,
        "delivered_w": 2 * SITE_POWER_W,
        "shortfall_w": 0,
        "reachable_site_count": 3 - missing_count,
        "unreachable_site_count": missing_count,
        "unreachable_capacity_wh": 1e6 * missing_count,
        "is_balancing_power_limited": time_s < 200,
    }


@pytest.fixture(scope="module")
def correct_run(tmp_path_factory: pytest.TempPathFactory) -> Recording:
    directory = tmp_path_factory.mktemp("run")
    write_correct_run(directory)
    run = Recording(directory, directory)
    run.statuses = run.gateway_statuses = [
        build_status(time_s) for time_s in range(DURATION_S)
    ]
    run.snapshots = [
        {
            "time_s": time_s,
            "site_id": 1,
            "is_complete": True,
            "saved": [[0, 1, 0, -900]],
        }
        for time_s in (310, 340)
    ]
    run.crash_images = [
        {"time_s": 320, "site_id": 0, "saved": [], "signed": [[0, 1, 0, -900]]}
    ]
    run.disclosures = {"0.log": "the control socket is open after 61.371 s"}
    key = Ed25519PrivateKey.from_private_bytes(bytes(32))
    run.signing_keys = dict.fromkeys("01", key.public_key().public_bytes_raw().hex())
    row = dict.fromkeys(["holder", "site_a", "interval", "tariff_micros_per_kwh"], "0")
    row |= {
        "site_b": "1",
        "energy_wh": "-900",
        "is_saved": "true",
        "fleet_id": "00" * 16,
        "previous_hash": "00" * 32,
    }
    run.signed_records = [
        row
        | dict.fromkeys(
            ["signature_a", "signature_b"], key.sign(encode_record(row)).hex()
        )
    ]
    return run


def add_to_statement(
    run: Recording, key: tuple[int, int], column: str, energy_wh: int
) -> None:
    statement = run.statements[key]
    run.statements[key] = statement._replace(
        **{column: getattr(statement, column) + energy_wh}
    )


def set_status_field(run: Recording, name: str, value: float) -> None:
    for status in run.statuses:
        status[name] = value


def add_fault(
    run: Recording, action: str, start_s: float, end_s: float, node_id: str
) -> None:
    run.faults.append(Fault(start_s, action, frozenset([node_id]), end_s))
    for name in ("phases", "fault_event_times_s"):
        vars(run).pop(name, None)


def stop_site_permanently(run: Recording) -> None:
    """Site 2 stops at 650 s. The others carry the 300 Wh that it owes for interval 2."""
    add_fault(run, "kill", 650, math.inf, "2")
    for key in [key for key in run.records if key.site_b == 2 and key.interval >= 2]:
        del run.records[key]
        run.saved_keys.remove(key)
    for site_id, interval in product((0, 1), (2, 3)):
        add_to_statement(run, (site_id, interval), "carried_wh", 150)
    run.final_statements = [
        {"site_id": 0, "open_links": [{"counterparty": 2, "exposure_wh": 0}]}
    ]


def raise_carried_balance(run: Recording) -> None:
    for interval in (2, 3):
        add_to_statement(run, (0, interval), "carried_wh", 1000)


DEFECTS: list[tuple[str, Callable[[Recording], object]]] = [
    ("P1 power_tolerance", lambda run: np.put(run.total_power_w, 10_000, 72_800)),
    ("P1 power_tolerance", lambda run: run.total_power_w[200:410].fill(0)),
    ("P1 idle_islands", lambda run: run.power_w[25:26, 2].fill(400)),
    ("P1 battery_limits", lambda run: run.power_w[5:6, 0].fill(-1_000_100)),
    ("P1 battery_limits", lambda run: run.soc_percent[5:6, 0].fill(100.1)),
    ("P1 battery_limits", lambda run: run.counters.update(limit_violation_count=1)),
    ("P1 status", lambda run: run.statuses[30].update(unreachable_site_count=0)),
    ("P1 status", lambda run: run.statuses[30].update(unreachable_capacity_wh=0)),
    ("P1 status", lambda run: run.statuses[30].update(shortfall_w=1)),
    ("P1 status", lambda run: run.statuses[30].update(age_s=11)),
    (
        "P1 status",
        lambda run: run.statuses[30].update(delivered_w=73_000, shortfall_w=-1000),
    ),
    (
        "P1 status",
        lambda run: run.statuses[30].update(commanded_w=73_000, shortfall_w=1000),
    ),
    ("P1 status", lambda run: run.statuses.clear()),
    (
        "P1 command_holder",
        lambda run: run.gateway_statuses[30].update(holds_command=False),
    ),
    ("P2 balance_time", lambda run: run.soc_percent[:400, 2].fill(60)),
    ("P2 band", lambda run: run.soc_percent[500:501, 2].fill(53.1)),
    ("P2 circulation", lambda run: run.power_w[850:, 2].fill(-2000)),
    (
        "P2 power_limited_status",
        lambda run: set_status_field(run, "is_balancing_power_limited", False),
    ),
    ("P3 matching_copies", lambda run: run.records.update({RECORD_KEY: -901})),
    (
        "P3 matching_copies",
        lambda run: run.records.update({RECORD_KEY._replace(holder=1): 0}),
    ),
    ("P3 signatures", lambda run: run.signed_records[0].update(energy_wh="-901")),
    ("P3 signatures", lambda run: run.signed_records.append(run.signed_records[0])),
    ("P3 save_time", lambda run: run.saved_keys.remove(RECORD_KEY)),
    ("P3 save_time", lambda run: setattr(run, "saves", [(330.5, RECORD_KEY, -900)])),
    ("P3 save_time", lambda run: run.snapshots[1].update(saved=[])),
    (
        "P3 position_identity",
        lambda run: add_to_statement(run, (0, 1), "carried_wh", 1),
    ),
    ("P3 fair_share", lambda run: add_to_statement(run, (2, 0), "fair_share_wh", 200)),
    ("P3 carried_balance", lambda run: add_to_statement(run, (0, 3), "carried_wh", 25)),
    ("P3 exposure", lambda run: run.records.update({RecordKey(0, 0, 2, 2): 1})),
    ("P3 exposure", lambda run: add_to_statement(run, (0, 3), "carried_wh", 25)),
    ("P3 exposure", raise_carried_balance),
    ("P3 exposure_report", lambda run: run.final_statements[0].update(open_links=[])),
    ("P3 exposure_report", lambda run: run.records.update({RecordKey(0, 0, 2, 2): 1})),
    ("P4 durability", lambda run: run.crash_images[0].update(signed=[])),
    ("P4 durability", lambda run: run.crash_images[0].update(signed=[[0, 1, 0, -901]])),
    (
        "P4 durability",
        lambda run: run.crash_images.append(
            {
                "time_s": 321,
                "site_id": 2,
                "saved": [[0, 2, 0, 1800]],
                "signed": [[0, 2, 0, 1800]],
            }
        ),
    ),
    ("P4 permanence", lambda run: run.snapshots[0].update(saved=[[0, 1, 0, -901]])),
    ("P4 permanence", lambda run: run.saved_keys.remove(RECORD_KEY)),
    ("P4 metered_energy", lambda run: add_to_statement(run, (0, 1), "metered_wh", 20)),
    ("P4 meter_registers", lambda run: np.put(run.meter_readings[0], 3, 1200)),
    ("P4 incomplete_marker", lambda run: run.snapshots[1].update(saved=[])),
    ("P5 disclosures", lambda run: run.disclosures.update(metrics="nexbridge_soc 0.5")),
    (
        "P5 disclosures",
        lambda run: run.disclosures.update(log=f"level {CANARY_PERCENT}"),
    ),
    ("P5 disclosures", lambda run: set_status_field(run, "mean", 0.5)),
]


def copy_run(correct_run: Recording, name: str) -> Recording:
    """Returns a correct recording that exercises the check `name`."""
    run = copy.deepcopy(correct_run)
    if name.startswith("P3 exposure"):
        stop_site_permanently(run)
    return run


@pytest.mark.parametrize("name", CHECKS)
def test_check_passes_on_correct_run(correct_run: Recording, name: str) -> None:
    result = CHECKS[name](copy_run(correct_run, name))
    assert result.case_count > 0
    assert result.violations == []


@pytest.mark.parametrize(("name", "plant_defect"), DEFECTS)
def test_check_fails_on_planted_defect(
    correct_run: Recording, name: str, plant_defect: Callable[[Recording], object]
) -> None:
    run = copy_run(correct_run, name)
    plant_defect(run)
    assert CHECKS[name](run).violations


def test_every_check_has_a_planted_defect() -> None:
    assert {name for name, _ in DEFECTS} == set(CHECKS)


@pytest.mark.parametrize(
    ("node_ids", "start_s", "is_promised"),
    [("0", 311, True), ("01", 311, False), ("01", 310 + INTERVAL_S, True)],
)
def test_permanence_excuses_only_the_early_loss_of_both_disks(
    correct_run: Recording, node_ids: str, start_s: float, is_promised: bool
) -> None:
    run = copy.deepcopy(correct_run)
    run.faults.append(Fault(start_s, "wipe", frozenset(node_ids), start_s + 1))
    run.saved_keys.remove(RECORD_KEY)
    assert bool(CHECKS["P4 permanence"](run).violations) == is_promised


@pytest.mark.parametrize(
    ("action", "error_wh", "is_allowed"),
    [
        ("meter_reset", 30, True),
        ("meter_reset", 40, False),
        ("meter_rollover", 55, False),
        ("meter_zero", 20, False),
        ("disk_full", 20, False),
    ],
)
def test_metered_energy_allows_only_what_a_reset_hides(
    correct_run: Recording, action: str, error_wh: int, is_allowed: bool
) -> None:
    """A boundary and a reset each allow 2 Wh plus 1.5 s of SITE_POWER_W, which is 17 Wh."""
    run = copy.deepcopy(correct_run)
    add_fault(run, action, 280, 310, "0")
    add_to_statement(run, (0, 0), "metered_wh", -error_wh)
    assert (not CHECKS["P4 metered_energy"](run).violations) == is_allowed


@pytest.mark.parametrize(
    ("action", "end_s", "expected_stop_s"),
    [("kill", 90, 30), ("pause", 80, 30), ("kill", 79, 80), ("partition", 90, 80)],
)
def test_permanent_stop_includes_only_uninterrupted_downtime(
    action: str, end_s: float, expected_stop_s: float
) -> None:
    faults = [
        Fault(30, action, frozenset("01"), end_s),
        Fault(80, "kill", frozenset("1"), math.inf),
    ]
    assert find_permanent_stops(faults) == {1: expected_stop_s}
