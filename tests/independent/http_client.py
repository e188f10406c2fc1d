"""Signs setpoints, stops, releases and prices as docs/http-api.md and docs/prices.md describe."""

import json
import ssl
import time
import urllib.request
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey


def encode_varint(value: int) -> bytes:
    return (
        bytes([value])
        if value < 128
        else bytes([value % 128 + 128]) + encode_varint(value // 128)
    )


def encode_zigzag(value: int) -> bytes:
    return encode_varint(2 * value if value >= 0 else -2 * value - 1)


class HttpClient:
    def __init__(self, directory: Path) -> None:
        self.key = Ed25519PrivateKey.from_private_bytes(
            (directory / "client.key").read_bytes()
        )
        self.public_key = self.key.public_key().public_bytes_raw()
        self.token = (directory / "token").read_text()
        context = ssl.create_default_context(cafile=directory / "tls.pem")
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=context),
        )
        self.fleet_id = ""
        self.gateway_mask = 7
        # The mesh time minus the monotonic clock.
        self.mesh_offset_ms = 0

    def store_status(self, status: dict[str, Any]) -> None:
        """The status of release 0.1.0 has neither a mask nor a ticket."""
        self.fleet_id = status["fleet_id"]
        self.gateway_mask = status.get("gateway_mask", self.gateway_mask)
        if status["holds_command"] and "ticket" in status:
            monotonic_ms = time.monotonic_ns() // 10**6
            self.mesh_offset_ms = status["ticket"]["mesh_time_ms"] - monotonic_ms

    def get_mesh_time_ms(self) -> int:
        return self.mesh_offset_ms + time.monotonic_ns() // 10**6

    def send_request(
        self, url: str, body: object = None, timeout_s: float = 2
    ) -> tuple[int, Any]:
        """Returns the status code, which is 0 without a response, and the body."""
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": "application/json",
        }
        request = urllib.request.Request(
            url, json.dumps(body).encode() if body else None, headers
        )
        try:
            with self.opener.open(request, timeout=timeout_s) as response:
                return response.status, json.load(response)
        except HTTPError as error:
            return error.code, error.read().decode()
        except (OSError, HTTPException) as error:
            return 0, str(error)

    def sign_body(
        self, kind: str, payload: bytes, sequence: int = 0, **fields: object
    ) -> dict[str, object]:
        sequence = sequence or time.time_ns() // 1000
        prefix = (
            f"nexbridge {kind}\0".encode()
            + bytes.fromhex(self.fleet_id)
            + encode_varint(sequence)
        )
        return {
            "fleet_id": self.fleet_id,
            "sequence": sequence,
            "operator_key": self.public_key.hex(),
            "signature": self.key.sign(prefix + payload).hex(),
            **fields,
        }

    def sign_setpoint(
        self,
        power_w: int,
        lifetime_ms: int,
        is_remote: bool = False,
        uses_ticket: bool = False,
    ) -> dict[str, object]:
        """With `is_remote`, it does not lock the station out. Without `uses_ticket`, it is signed in fleet time."""
        now_us = (
            1000 * self.get_mesh_time_ms() if uses_ticket else time.time_ns() // 1000
        )
        fields = {
            "issued_at_ms": now_us // 1000,
            "lifetime_ms": lifetime_ms,
            "gateway_mask": self.gateway_mask,
        }
        payload = (
            encode_zigzag(power_w)
            + b"".join(map(encode_varint, fields.values()))
            + self.public_key
        )
        if is_remote:
            fields["is_remote"] = True
            payload += b"\1"
        return self.sign_body("setpoint v1", payload, now_us, power_w=power_w, **fields)

    def sign_stop(self) -> dict[str, object]:
        now_ms = time.time_ns() // 10**6
        payload = b"\1" + encode_varint(now_ms) + self.public_key
        return self.sign_body("stop v1", payload, is_stopped=True, issued_at_ms=now_ms)

    def sign_release(self, status: dict[str, Any]) -> dict[str, object]:
        ids = [stop["id"] for stop in status["stops"]]
        payload = (
            encode_varint(len(ids)) + bytes.fromhex("".join(ids)) + self.public_key
        )
        rank = 1000 * status["ticket"]["mesh_time_ms"]
        return self.sign_body("release v1", payload, rank, stop_ids=ids)

    def sign_prices(
        self, interval: int, energy_micros: int, throughput_micros: int
    ) -> dict[str, object]:
        payload = self.public_key + b"\1" + encode_varint(interval)
        payload += (
            b"\1"
            + encode_zigzag(energy_micros)
            + b"\1"
            + encode_zigzag(throughput_micros)
        )
        change = {
            "first_interval": interval,
            "energy_price_micros_per_kwh": energy_micros,
            "throughput_price_micros_per_kwh": throughput_micros,
        }
        return self.sign_body("price list v2", payload, changes=[change])
