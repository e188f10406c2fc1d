"""Verifies the exported records of a running fleet with no project code.

The checks follow the format in docs/auditor.md.
"""

import csv
import io
import os
import struct
import subprocess
from collections import Counter
from pathlib import Path

import pytest
from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

BINARY = os.environ["NEXBRIDGE_BINARY"]
SITE_COUNT = 5
Row = dict[str, str]


def run_binary(*arguments: object, accepted_codes: tuple[int, ...] = (0,)) -> str:
    command = [BINARY, *map(str, arguments)]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=180, check=False
    )
    assert result.returncode in accepted_codes, result.stderr
    return result.stdout


def read_rows(*arguments: object) -> list[Row]:
    return list(csv.DictReader(io.StringIO(run_binary("ledger", *arguments))))


def build_signed_bytes(row: Row) -> bytes:
    columns = ("site_a", "site_b", "interval", "energy_wh", "tariff_micros_per_kwh")
    return (
        b"nexbridge flow record v1\0"
        + bytes.fromhex(row["fleet_id"])
        + struct.pack("<IIIqq", *(int(row[column]) for column in columns))
        + bytes.fromhex(row["previous_hash"])
    )


def verify_records(rows: list[Row], keys: dict[str, Ed25519PublicKey]) -> None:
    """Checks one holder's records, which an export lists in order of interval."""
    heads: dict[tuple[str, str], bytes] = {}
    for row in rows:
        link, signed_bytes = (row["site_a"], row["site_b"]), build_signed_bytes(row)
        keys[link[0]].verify(bytes.fromhex(row["signature_a"]), signed_bytes)
        keys[link[1]].verify(bytes.fromhex(row["signature_b"]), signed_bytes)
        assert bytes.fromhex(row["previous_hash"]) == heads.get(link, bytes(32))
        heads[link] = blake3(signed_bytes).digest()


def test_export_verifies_and_pays_each_position(tmp_path: Path) -> None:
    scenario, fleet = tmp_path / "scenario", tmp_path / "output" / "fleet"
    options = f"--sites {SITE_COUNT} --duration 28 --settlement-interval 10".split()
    run_binary("scenario", "generate", scenario, *options)
    # Exit code 1 reports a broken promise, such as late dispatch on a slow machine.
    run_binary(
        "scenario", "run", scenario, "--output", fleet.parent, accepted_codes=(0, 1)
    )
    keys = {
        row["site_id"]: Ed25519PublicKey.from_public_bytes(
            bytes.fromhex(row["signing_key"])
        )
        for row in read_rows("keys", "--manifest", fleet / "fleet.manifest")
    }
    copy_counts: Counter[bytes] = Counter()
    paid_wh = []
    for site in map(str, range(SITE_COUNT)):
        export = ("export", "--data", fleet / "data" / site, "--content")
        rows = read_rows(*export, "records")
        verify_records(rows, keys)
        first_rows = [row for row in rows if row["interval"] == "0"]
        copy_counts.update(map(build_signed_bytes, first_rows))
        paid_wh.append(
            sum(
                int(row["energy_wh"]) * (1 if row["site_a"] == site else -1)
                for row in first_rows
            )
        )
        statement = read_rows(*export, "intervals")[0]
        position_wh = int(statement["metered_wh"]) - int(statement["fair_share_wh"])
        assert position_wh == paid_wh[-1] + int(statement["carried_wh"])
    assert set(copy_counts.values()) == {2}
    assert sum(paid_wh) == 0
    assert any(paid_wh)

    with pytest.raises(InvalidSignature):
        altered = {**rows[0], "energy_wh": str(int(rows[0]["energy_wh"]) + 1)}
        verify_records([altered], keys)
    with pytest.raises(AssertionError):
        verify_records(rows[1:], keys)
