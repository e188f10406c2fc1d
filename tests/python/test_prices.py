"""Signs prices with no project code, in the format of docs/prices.md."""

import json
import time
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from running_fleet import run_fleet, wait_until
from test_http_api import encode_varint


def test_independently_signed_prices_are_listed(tmp_path: Path) -> None:
    key = Ed25519PrivateKey.generate()
    public_key = key.public_key().public_bytes_raw()
    with run_fleet(tmp_path) as fleet:
        fleet.run_command(f"fleet operator add {public_key.hex()}")
        wait_until(
            "the log is running",
            lambda: (
                json.loads(fleet.fetch_path("/v1/settlement"))["state"] == "running"
            ),
        )
        fleet_id = fleet.fetch_status()["fleet_id"]
        # The clock of this client is 50 s ahead.
        sequence = time.time_ns() // 1000 + 50_000_000
        interval, price = 1_000, -45_500
        signature = key.sign(
            b"nexbridge price list v2\0"
            + bytes.fromhex(fleet_id)
            + encode_varint(sequence)
            + public_key
            + encode_varint(1)
            + encode_varint(interval)
            + b"\1"
            + encode_varint(price << 1 ^ price >> 63)
            + b"\0"
        )
        change = {"first_interval": interval, "energy_price_micros_per_kwh": price}
        request = {
            "fleet_id": fleet_id,
            "sequence": sequence,
            "operator_key": public_key.hex(),
            "changes": [change],
            "signature": signature.hex(),
        }
        receipt = json.loads(fleet.fetch_path("/v1/prices", request))
        assert receipt == {"first_interval": interval}
        rows = json.loads(fleet.fetch_path("/v1/prices"))
        assert rows[1:] == [{**change, "throughput_price_micros_per_kwh": None}]
        fleet.run_command("prices set 0.37")
        rows = json.loads(fleet.fetch_path("/v1/prices"))
        assert 370_000 in [row["energy_price_micros_per_kwh"] for row in rows]
