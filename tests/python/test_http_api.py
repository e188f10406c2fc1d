"""Signs every kind of command with no project code, in the format of docs/http-api.md."""

import json
import urllib.error
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from running_fleet import run_fleet, wait_until


def encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def sign_command(
    key: Ed25519PrivateKey,
    kind: str,
    fleet_id: str,
    fields: dict[str, int],
    is_remote: bool = False,
    is_offset: bool = False,
) -> dict[str, object]:
    public_key = key.public_key().public_bytes_raw()
    flags = is_remote + 2 * is_offset
    unsigned_values = [
        value << 1 ^ value >> 63 if name == "power_w" else value
        for name, value in fields.items()
    ]
    signature = key.sign(
        f"nexbridge {kind} v1\0".encode()
        + bytes.fromhex(fleet_id)
        + b"".join(map(encode_varint, unsigned_values))
        + public_key
        + (bytes([flags]) if flags else b"")
    )
    return {
        "fleet_id": fleet_id,
        **fields,
        **({"is_remote": True} if is_remote else {}),
        **({"is_offset": True} if is_offset else {}),
        "operator_key": public_key.hex(),
        "signature": signature.hex(),
    }


def sign_release(
    key: Ed25519PrivateKey, fleet_id: str, sequence: int, stop_ids: list[str]
) -> dict[str, object]:
    public_key = key.public_key().public_bytes_raw()
    signature = key.sign(
        b"nexbridge release v1\0"
        + bytes.fromhex(fleet_id)
        + encode_varint(sequence)
        + encode_varint(len(stop_ids))
        + b"".join(map(bytes.fromhex, stop_ids))
        + public_key
    )
    return {
        "fleet_id": fleet_id,
        "sequence": sequence,
        "stop_ids": stop_ids,
        "operator_key": public_key.hex(),
        "signature": signature.hex(),
    }


def sign_limit(
    key: Ed25519PrivateKey, fleet_id: str, nonce: int, power_w: int, ends_at_ms: int
) -> dict[str, object]:
    public_key = key.public_key().public_bytes_raw()
    kind, no_start, has_end = b"\0", b"\0", b"\1"
    signature = key.sign(
        b"nexbridge limit v1\0"
        + bytes.fromhex(fleet_id)
        + encode_varint(nonce)
        + (kind + encode_varint(power_w << 1))
        + (no_start + has_end + encode_varint(ends_at_ms))
        + public_key
    )
    return {
        "fleet_id": fleet_id,
        "nonce": nonce,
        "limit": {"kind": "circulating", "power_w": power_w, "ends_at_ms": ends_at_ms},
        "operator_key": public_key.hex(),
        "signature": signature.hex(),
    }


def sign_limit_release(
    key: Ed25519PrivateKey, fleet_id: str, limit_ids: list[str]
) -> dict[str, object]:
    public_key = key.public_key().public_bytes_raw()
    signature = key.sign(
        b"nexbridge limit release v1\0"
        + bytes.fromhex(fleet_id)
        + encode_varint(len(limit_ids))
        + b"".join(map(bytes.fromhex, limit_ids))
        + public_key
    )
    return {
        "fleet_id": fleet_id,
        "limit_ids": limit_ids,
        "operator_key": public_key.hex(),
        "signature": signature.hex(),
    }


def sign_baseline(
    key: Ed25519PrivateKey,
    fleet_id: str,
    ranks: dict[str, int],
    steps: list[dict[str, int]],
    target: dict[str, int],
) -> dict[str, object]:
    def encode_fields(fields: dict[str, int]) -> bytes:
        return b"".join(
            encode_varint(value << 1 ^ value >> 63 if "_w" in name else value)
            for name, value in fields.items()
        )

    public_key = key.public_key().public_bytes_raw()
    signature = key.sign(
        b"nexbridge baseline v1\0"
        + bytes.fromhex(fleet_id)
        + encode_fields(ranks)
        + encode_varint(len(steps))
        + b"".join(map(encode_fields, steps))
        + (b"\1" + encode_fields(target))
        + public_key
    )
    return {
        "fleet_id": fleet_id,
        **ranks,
        "steps": steps,
        "charge_target": target,
        "operator_key": public_key.hex(),
        "signature": signature.hex(),
    }


def test_independently_signed_baseline_and_offset_add_up(tmp_path: Path) -> None:
    key = Ed25519PrivateKey.generate()
    with run_fleet(tmp_path) as fleet:
        fleet.run_command(
            f"fleet operator add {key.public_key().public_bytes_raw().hex()}"
        )
        wait_until(
            "the key is in use", lambda: fleet.fetch_status()["manifest_revision"] == 2
        )
        held, status = (
            json.loads(fleet.fetch_path("/v1/baseline")),
            fleet.fetch_status(),
        )
        ranks = {
            "sequence": status["ticket"]["mesh_time_ms"] * 1000,
            "replaced_sequence": held["highest_sequence"],
            "release_rank": held["release_rank"],
        }
        steps = [
            {
                "starts_at_ms": status["fleet_time_ms"] + delay_ms,
                "power_w": power_w,
                "ramp_w_per_min": 30_000_000,
            }
            for delay_ms, power_w in [(0, -1_000_000), (3_600_000, 0)]
        ]
        target = {"stored_permille": 100, "max_power_w": 300_000, "lead_s": 10}
        order = sign_baseline(key, status["fleet_id"], ranks, steps, target)
        assert json.loads(fleet.fetch_path("/v1/baseline", order))["holds_command"]
        fleet.wait_for_power(-700_000)
        assert json.loads(fleet.fetch_path("/v1/baseline"))["order"] == order

        time_ms = fleet.fetch_status()["ticket"]["mesh_time_ms"]
        ranks["sequence"] = time_ms * 1000
        with pytest.raises(urllib.error.HTTPError, match="409") as refusal:
            fleet.fetch_path(
                "/v1/baseline",
                sign_baseline(key, status["fleet_id"], ranks, [], target),
            )
        assert "another client has changed" in json.load(refusal.value)["message"]
        offset = {
            "sequence": time_ms * 1000,
            "power_w": 2_000_000,
            "issued_at_ms": time_ms,
            "lifetime_ms": 30_000,
            "gateway_mask": 0b1,
        }
        request = sign_command(
            key, "setpoint", status["fleet_id"], offset, is_offset=True
        )
        fleet.fetch_path("/v1/setpoints", request)
        fleet.wait_for_power(1_300_000)
        assert b"recovery_power_watts 300000" in fleet.fetch_path("/metrics")


def test_independently_signed_commands_are_delivered(tmp_path: Path) -> None:
    key = Ed25519PrivateKey.generate()
    public_key = key.public_key().public_bytes_raw()
    with run_fleet(tmp_path) as fleet:
        fleet.run_command(f"fleet operator add {public_key.hex()}")
        wait_until(
            "the key is in use", lambda: fleet.fetch_status()["manifest_revision"] == 2
        )
        power_w = -1_500_000
        status = fleet.fetch_status()
        setpoint = {
            "sequence": status["highest_sequence"] + 1,
            "power_w": power_w,
            "issued_at_ms": status["fleet_time_ms"],
            "lifetime_ms": 30_000,
            "gateway_mask": 0b1,
        }
        fleet.fetch_path(
            "/v1/setpoints", sign_command(key, "setpoint", status["fleet_id"], setpoint)
        )
        fleet.wait_for_power(power_w)
        status = fleet.fetch_status()
        stop = {
            "sequence": status["highest_sequence"] + 1,
            "is_stopped": True,
            "issued_at_ms": status["fleet_time_ms"],
        }
        fleet.fetch_path(
            "/v1/stop", sign_command(key, "stop", status["fleet_id"], stop)
        )
        fleet.wait_for_power(0)
        status = fleet.fetch_status()
        assert status["stop"]["operator_key"] == public_key.hex()
        ticket = status["ticket"]
        sequence = max(ticket["highest_rank"] + 1, ticket["mesh_time_ms"] * 1000)
        stop_ids = [held_stop["id"] for held_stop in status["stops"]]
        fleet.fetch_path(
            "/v1/stop/release",
            sign_release(key, status["fleet_id"], sequence, stop_ids),
        )
        status = fleet.fetch_status()
        assert (status["stop"], status["stops"]) == (None, [])

        # The first setpoint was signed in fleet time, as for release 0.3.0.
        ticket = status["ticket"]
        setpoint["sequence"] = max(sequence + 1, ticket["mesh_time_ms"] * 1000)
        setpoint["issued_at_ms"] = ticket["mesh_time_ms"]
        fleet.fetch_path(
            "/v1/setpoints", sign_command(key, "setpoint", status["fleet_id"], setpoint)
        )
        status = fleet.fetch_status()
        anchor = {
            "mesh_time_ms": status["ticket"]["mesh_time_ms"],
            "fleet_time_ms": status["fleet_time_ms"] - 3_600_000,
        }
        fleet.fetch_path(
            "/v1/time", sign_command(key, "time", status["fleet_id"], anchor)
        )
        wait_until(
            "an alarm shows that the fleet time is an hour slow",
            lambda: "clocks are 3600 s ahead" in str(fleet.fetch_status()["alarms"]),
        )
        fleet.wait_for_power(power_w)
        fleet.run_command("fleet set-time")
        assert abs(fleet.fetch_status()["clocks"]["agreed_error_ms"]) < 1000
        assert fleet.fetch_status()["commanded_w"] == power_w
        wait_until(
            "the events list a step",
            lambda: b"fleet_time_changed" in fleet.fetch_path("/v1/events/history"),
        )
        fleet_id, ends_at_ms = status["fleet_id"], status["fleet_time_ms"] + 3_600_000
        fleet.fetch_path(
            "/v1/limits", sign_limit(key, fleet_id, 1, 200_000, ends_at_ms)
        )
        wait_until(
            "the limit binds",
            lambda: fleet.fetch_status()["limits"][0]["state"] == "delivered",
        )
        assert b"circulating_limit_watts 200000" in fleet.fetch_path("/metrics")
        limit_ids = [held_limit["id"] for held_limit in fleet.fetch_status()["limits"]]
        fleet.fetch_path(
            "/v1/limits/release", sign_limit_release(key, fleet_id, limit_ids)
        )
        assert fleet.fetch_status()["limits"] == []

        status = fleet.fetch_status()
        assert status["control"] == "manual"
        hand_back = {"sequence": status["ticket"]["mesh_time_ms"] * 1000}
        fleet.fetch_path(
            "/v1/hand-back",
            sign_command(key, "hand-back", status["fleet_id"], hand_back),
        )
        wait_until(
            "control is remote", lambda: fleet.fetch_status()["control"] == "remote"
        )
        status = fleet.fetch_status()
        setpoint["issued_at_ms"] = status["ticket"]["mesh_time_ms"]
        setpoint["sequence"] = setpoint["issued_at_ms"] * 1000
        setpoint["power_w"] = -power_w
        request = sign_command(
            key, "setpoint", status["fleet_id"], setpoint, is_remote=True
        )
        fleet.fetch_path("/v1/setpoints", request)
        fleet.wait_for_power(-power_w)
        assert fleet.fetch_status()["control"] == "remote"
