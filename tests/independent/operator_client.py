"""The control room of a run: the batteries, the setpoint stream, and HTTP and Modbus reads."""

import json
import random
import socket
import ssl
import struct
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from http.client import HTTPException
from io import BufferedIOBase
from pathlib import Path
from typing import Any

from product import build_command, sleep_until
from scenario_files import read_setpoints, read_settings, write_rows

DISCLOSURE_PATHS = (
    "v1/status",
    "metrics",
    "v1/outages",
    "v1/power/history",
    "v1/events/history?limit=10000&include_setpoints=true",
)


def start_batteries(
    scenario_directory: Path, output_directory: Path, listen_address: str
) -> tuple["subprocess.Popen[str]", list[Any]]:
    """Returns the battery simulator and its devices."""
    command = build_command(
        "battery",
        "--control",
        "--sites",
        scenario_directory / "sites.csv",
        "--listen",
        listen_address,
        "--output",
        output_directory,
    )
    process = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    assert process.stdout
    return process, json.loads(process.stdout.readline())["devices"]


def read_registers(
    stream: BufferedIOBase, unit_id: int, address: int, count: int
) -> bytes:
    stream.write(struct.pack(">HHHBBHH", 1, 0, 6, unit_id, 3, address, count))
    stream.flush()
    return stream.read(9 + 2 * count)[9:]


def read_net_energy_wh(device: dict[str, Any]) -> int:
    """Reads TotWhInj minus TotWhAbs of SunSpec model 701."""
    port = int(device["address"].rpartition(":")[2])
    with (
        socket.create_connection(("127.0.0.1", port), timeout=10) as connection,
        connection.makefile("rwb") as stream,
    ):
        address = 40002
        while (
            header := struct.unpack(
                ">HH", read_registers(stream, device["unit_id"], address, 2)
            )
        )[0] != 701:
            address += 2 + header[1]
        injected, absorbed = struct.unpack(
            ">QQ", read_registers(stream, device["unit_id"], address + 19, 8)
        )
    return int(injected - absorbed)


@dataclass
class OperatorClient:
    scenario_directory: Path
    output_directory: Path
    fleet_directory: Path
    urls: list[str]
    origin_unix_s: float
    # Holds `token` and `ca.pem` for gateways that do not listen on loopback.
    credential_directory: Path | None = None
    statuses: list[dict[str, Any]] = field(default_factory=list)

    def get_time(self) -> float:
        return round(time.time() - self.origin_unix_s, 4)

    @cached_property
    def opener(self) -> urllib.request.OpenerDirector:
        direct = urllib.request.ProxyHandler({})
        if not self.credential_directory:
            return urllib.request.build_opener(direct)
        context = ssl.create_default_context(
            cafile=self.credential_directory / "ca.pem"
        )
        opener = urllib.request.build_opener(
            direct, urllib.request.HTTPSHandler(context=context)
        )
        token = (self.credential_directory / "token").read_text().strip()
        opener.addheaders = [("Authorization", f"Bearer {token}")]
        return opener

    def fetch_text(self, url: str) -> str | None:
        with (
            suppress(OSError, HTTPException),
            self.opener.open(url, timeout=1) as response,
        ):
            return str(response.read().decode())
        return None

    def poll_gateway(self, url: str, duration_s: float) -> None:
        while self.get_time() < duration_s:
            if text := self.fetch_text(f"{url}/v1/status"):
                self.statuses.append({"time_s": self.get_time(), **json.loads(text)})
            time.sleep(0.5)
        for index, path in enumerate(DISCLOSURE_PATHS):
            name = f"{self.urls.index(url)}-{index}.txt"
            (self.output_directory / "responses" / name).write_text(
                self.fetch_text(f"{url}/{path}") or ""
            )

    def poll_meters(self, devices: list[Any], duration_s: float) -> None:
        rows = []
        while (start_s := self.get_time()) < duration_s:
            device = random.choice(devices)
            energy_wh = read_net_energy_wh(device)
            rows.append((start_s, self.get_time(), device["site_id"], energy_wh))
            time.sleep(0.2)
        write_rows(
            self.output_directory / "meters.csv",
            "start_s,end_s,site_id,net_energy_wh",
            rows,
        )

    def send_setpoints(self, duration_s: float) -> None:
        command = build_command(
            "setpoint",
            "-",
            "--hold",
            "1h",
            "--fleet",
            self.fleet_directory,
            *(f"--url={url}" for url in self.urls),
        )
        if self.credential_directory:
            command += [
                f"--token-file={self.credential_directory}/token",
                f"--ca-file={self.credential_directory}/ca.pem",
            ]
        rows = []
        with (
            (self.output_directory / "setpoint-client.log").open("w") as log,
            subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=log, stderr=log, text=True
            ) as client,
        ):
            for time_s, power_w in read_setpoints(
                self.scenario_directory / "setpoints.csv"
            ):
                sleep_until(self.origin_unix_s + time_s)
                rows.append((self.get_time(), power_w / 1e6))
                print(f"{power_w:.0f}W", file=client.stdin, flush=True)
            sleep_until(self.origin_unix_s + duration_s + 3)
            client.terminate()
        write_rows(self.output_directory / "setpoints.csv", "time_s,power_mw", rows)

    def write_statuses(self) -> None:
        """`status.jsonl` gets every response that claims the command with fresh figures."""
        with (
            (self.output_directory / "gateway-status.jsonl").open("w") as all_file,
            (self.output_directory / "status.jsonl").open("w") as holder_file,
        ):
            for status in sorted(self.statuses, key=lambda status: status["time_s"]):
                status["is_balancing_power_limited"] = (
                    status["balancing"] == "limited_by_power"
                )
                print(json.dumps(status), file=all_file)
                if status["holds_command"] and status["is_fresh"]:
                    print(json.dumps(status), file=holder_file)

    def record_run(self, batteries: "subprocess.Popen[str]", devices: list[Any]) -> int:
        """Returns the number of setpoints beyond a battery's limits, 25 s after the scenario's end."""
        duration_s, _ = read_settings(self.scenario_directory)
        (self.output_directory / "responses").mkdir(exist_ok=True)
        print(
            json.dumps(
                {"command": "start", "origin_unix_us": round(self.origin_unix_s * 1e6)}
            ),
            file=batteries.stdin,
            flush=True,
        )
        with ThreadPoolExecutor(len(self.urls) + 2) as pool:
            tasks = [pool.submit(self.send_setpoints, duration_s)]
            sleep_until(self.origin_unix_s)
            tasks += [
                pool.submit(self.poll_gateway, url, duration_s) for url in self.urls
            ]
            for task in [pool.submit(self.poll_meters, devices, duration_s), *tasks]:
                task.result()
        self.write_statuses()
        sleep_until(self.origin_unix_s + duration_s + 25)
        output, _ = batteries.communicate('{"command":"finish"}\n')
        return int(sum(json.loads(output)["violations"].values()))
