"""Signs a setpoint with no project code, in the format of docs/http-api.md."""

from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from running_fleet import run_fleet, wait_until


def encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def test_independently_signed_setpoint_is_delivered(tmp_path: Path) -> None:
    key = Ed25519PrivateKey.generate()
    public_key = key.public_key().public_bytes_raw()
    with run_fleet(tmp_path) as fleet:
        fleet.run_command(f"fleet operator add {public_key.hex()}")
        wait_until(
            "the key is in use", lambda: fleet.fetch_status()["manifest_revision"] == 2
        )
        status = fleet.fetch_status()
        power_w = -1_500_000
        fields = {
            "sequence": status["highest_sequence"] + 1,
            "power_w": power_w,
            "issued_at_ms": status["fleet_time_ms"],
            "lifetime_ms": 30_000,
            "gateway_mask": 0b1,
        }
        unsigned_fields = {**fields, "power_w": power_w << 1 ^ power_w >> 63}
        signature = key.sign(
            b"nexbridge setpoint v1\0"
            + bytes.fromhex(status["fleet_id"])
            + b"".join(map(encode_varint, unsigned_fields.values()))
            + public_key
        )
        request = {
            "fleet_id": status["fleet_id"],
            **fields,
            "operator_key": public_key.hex(),
            "signature": signature.hex(),
        }
        fleet.fetch_path("/v1/setpoints", request)
        fleet.wait_for_power(power_w)
