"""Each check passes on a correct recording, and fails once a defect is planted in it."""

import copy
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import receipts
from check_run import CHECKS
from generate_workload import CANARY_PERCENT
from recording import Recording, RecordKey
from scenario_files import Fault, write_rows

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
                for interval in range(4)
                for row in [
                    (0, interval, 3000, 2100, 0),
                    (1, interval, 3000, 2100, 0),
                    (2, interval, 0, 2100, 0),
                ]
            ],
        ),
        "records": (
            "holder,site_a,site_b,interval,energy_wh,state,clearing",
            [
                (holder, site_a, site_b, interval, energy_wh, "saved", 0)
                for interval in range(4)
                for holder, site_a, site_b, energy_wh in [
                    (0, 0, 1, -900),
                    (1, 0, 1, -900),
                    (0, 0, 2, 1800.5),
                    (2, 0, 2, 1800.5),
                    (0, 0, "pool", -0.5),
                    (2, 2, "pool", -299.5),
                ]
            ],
        ),
        "saves": (
            "time_s,holder,site_a,site_b,interval,energy_wh,state",
            [(305, *RECORD_KEY, -900, "saved")],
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


def add_signed_receipt(run: Recording) -> None:
    """The opening receipt of site 0, which gateway g0 has acknowledged."""
    key = Ed25519PrivateKey.from_private_bytes(bytes(32))
    node_ids = ["0", str(receipts.FIRST_GATEWAY_ID)]
    run.signing_keys = dict.fromkeys(
        node_ids, key.public_key().public_bytes_raw().hex()
    )
    row = dict.fromkeys(["holder", "sequence", "money_picos"], "0") | {
        "peer": "",
        "counterparty": "pool",
        "energy_mwh": "-900",
        "blinding_seed": "00" * 16,
        "is_saved": "true",
    }
    receipt = bytes(21) + receipts.commit_to_row(row)
    message = receipts.RECEIPT_DOMAIN + receipt
    acknowledgement = bytes(18) + blake3(message).digest() + bytes(36)
    signature = key.sign(receipts.ACKNOWLEDGEMENT_DOMAIN + acknowledgement)
    row["receipt"] = (receipt + key.sign(message)).hex()
    row["acknowledgement"] = (acknowledgement + bytes([1, 0]) + signature).hex()
    run.signed_records = [row]


def alter_signed_column(run: Recording, column: str) -> None:
    row = run.signed_records[0]
    row[column] = "01" + row[column][2:]


def remove_saved_records(run: Recording, holder: int, interval: int) -> None:
    run.saved_keys = {
        key
        for key in run.saved_keys
        if (key.holder, key.interval) != (holder, interval)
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
    add_signed_receipt(run)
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
    ("P3 signatures", lambda run: run.signed_records[0].update(energy_mwh="-901")),
    ("P3 signatures", lambda run: alter_signed_column(run, "receipt")),
    ("P3 signatures", lambda run: alter_signed_column(run, "acknowledgement")),
    ("P3 signatures", lambda run: run.signed_records[0].update(counterparty="1")),
    ("P3 signatures", lambda run: run.signed_records.append(run.signed_records[0])),
    ("P3 save_time", lambda run: remove_saved_records(run, 0, 3)),
    ("P3 save_time", lambda run: setattr(run, "saves", [(330.5, RECORD_KEY, -900)])),
    ("P3 save_time", lambda run: run.snapshots[1].update(saved=[])),
    (
        "P3 position_identity",
        lambda run: add_to_statement(run, (0, 1), "carried_wh", 1),
    ),
    ("P3 fair_share", lambda run: add_to_statement(run, (2, 0), "fair_share_wh", 200)),
    ("P3 carried_balance", lambda run: add_to_statement(run, (0, 3), "carried_wh", 25)),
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
    (
        "P4 incomplete_marker",
        lambda run: run.snapshots[1].update(saved=[[0, 1, 1, -900]]),
    ),
    ("P5 disclosures", lambda run: run.disclosures.update(metrics="nexbridge_soc 0.5")),
    (
        "P5 disclosures",
        lambda run: run.disclosures.update(log=f"level {CANARY_PERCENT}"),
    ),
    ("P5 disclosures", lambda run: set_status_field(run, "mean", 0.5)),
]


@pytest.mark.parametrize("name", CHECKS)
def test_check_passes_on_correct_run(correct_run: Recording, name: str) -> None:
    result = CHECKS[name](copy.deepcopy(correct_run))
    assert result.case_count > 0
    assert result.violations == []


@pytest.mark.parametrize(("name", "plant_defect"), DEFECTS)
def test_check_fails_on_planted_defect(
    correct_run: Recording, name: str, plant_defect: Callable[[Recording], object]
) -> None:
    run = copy.deepcopy(correct_run)
    plant_defect(run)
    assert CHECKS[name](run).violations


def test_every_check_has_a_planted_defect() -> None:
    assert {name for name, _ in DEFECTS} == set(CHECKS)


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
