"""A fleet of real processes on free loopback ports, for the control room's tests."""

import json
import os
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BINARY = str(Path(os.environ["NEXBRIDGE_BINARY"]).resolve())
HOST = "127.0.0.1"
TIMEOUT_S = 60
SITE_COUNT = 6
PORT_COUNT = 16
SITES_HEADER = (
    "site_id,capacity_kwh,max_charge_kw,max_discharge_kw,"
    "initial_soc_percent,round_trip_efficiency_percent\n"
)


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.1)


def reserve_ports(stack: ExitStack) -> int:
    """Returns the first of PORT_COUNT consecutive ports below the ephemeral range.

    No node uses the last UDP port, so holding it until `stack` exits excludes other tests.
    """
    for attempt in range(150):
        first_port = 30_000 + (os.getpid() + attempt) % 150 * PORT_COUNT
        ports = range(first_port, first_port + PORT_COUNT)
        with suppress(OSError), ExitStack() as reservation:
            lock = reservation.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            lock.bind((HOST, ports[-1]))
            for kind, free_ports in [
                (socket.SOCK_STREAM, ports),
                (socket.SOCK_DGRAM, ports[:-1]),
            ]:
                for port in free_ports:
                    with socket.socket(type=kind) as probe:
                        probe.bind((HOST, port))
            stack.enter_context(reservation.pop_all())
            return first_port
    raise OSError(f"no range of {PORT_COUNT} ports is free")


@dataclass
class Fleet:
    """SITE_COUNT sites of 2 MWh, 1 MW discharge and 0.5 MW charge, and their gateways."""

    directory: Path
    first_port: int

    @property
    def url(self) -> str:
        return f"http://{HOST}:{self.first_port}"

    def run_command(self, arguments: str) -> None:
        command = [BINARY, *arguments.split()]
        subprocess.run(
            command, cwd=self.directory, env={}, timeout=TIMEOUT_S, check=True
        )

    @contextmanager
    def start_command(self, arguments: str) -> Iterator[None]:
        command = [BINARY, *arguments.split()]
        with subprocess.Popen(command, cwd=self.directory, env={}) as process:
            try:
                yield
            finally:
                process.kill()

    def fetch_path(self, path: str, body: object = None) -> bytes:
        """Sends a GET request, or a POST request with `body` as JSON."""
        request = urllib.request.Request(
            self.url + path,
            None if body is None else json.dumps(body).encode(),
            {"Content-Type": "application/json"},
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=TIMEOUT_S) as response:
            return bytes(response.read())

    def fetch_status(self) -> Any:
        return json.loads(self.fetch_path("/v1/status"))

    def wait_for_power(self, expected_w: int) -> None:
        wait_until(
            f"the fleet delivers {expected_w} W",
            lambda: abs(self.fetch_status()["delivered_w"] - expected_w) < 10_000,
        )

    def import_schedule(self, power_mw: float) -> None:
        """The schedule has started, and lasts for years."""
        wait_until(
            "the fleet has the time",
            lambda: self.fetch_status()["clocks"]["is_anchored"],
        )
        rows = f"2025-01-01T00:00Z,{power_mw}\n2099-01-01T00:00Z,0\n"
        (self.directory / "schedule.csv").write_text("start_time,power_mw\n" + rows)
        self.run_command("schedule import schedule.csv")

    def send_signal(self, node_id: str, signal_number: int) -> None:
        table = (self.directory / "fleet/run/processes.json").read_text()
        os.kill(json.loads(table)[node_id], signal_number)


@contextmanager
def run_fleet(directory: Path, gateway_count: int = 1) -> Iterator[Fleet]:
    rows = (f"{site_id},2000,500,1000,50,90\n" for site_id in range(SITE_COUNT))
    (directory / "sites.csv").write_text(SITES_HEADER + "".join(rows))
    with ExitStack() as stack:
        port = reserve_ports(stack)
        fleet = Fleet(directory, port)
        fleet.run_command(
            f"fleet init --sites sites.csv --gateways {gateway_count} --mesh-port {port} "
            f"--http-port {port} --battery-port {port + gateway_count}"
        )
        stack.callback(fleet.run_command, "fleet down")
        fleet.run_command("fleet up")
        yield fleet
