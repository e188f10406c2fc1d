"""Signs every kind of command with no project code, in the format of docs/http-api.md."""

from pathlib import Path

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
) -> dict[str, object]:
    public_key = key.public_key().public_bytes_raw()
    unsigned_values = [
        value << 1 ^ value >> 63 if name == "power_w" else value
        for name, value in fields.items()
    ]
    signature = key.sign(
        f"nexbridge {kind} v1\0".encode()
        + bytes.fromhex(fleet_id)
        + b"".join(map(encode_varint, unsigned_values))
        + public_key
        + (b"\1" if is_remote else b"")
    )
    return {
        "fleet_id": fleet_id,
        **fields,
        **({"is_remote": True} if is_remote else {}),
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
