"""Real site processes and a gateway, on batteries that pymodbus serves."""

import json
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from inverter_model import CAPACITY_WH, RATING_W
from modbus_devices import UNIT_ID, Device, serve_devices
from running_fleet import BINARY, HOST, SITE_COUNT, SITES_HEADER, TIMEOUT_S, wait_until

COMMISSION_TIMEOUT_S = 600
# P1's deadline. No case has ramp limits that need more than 7 s.
DISPATCH_DEADLINE_S = 10
# The power counts as right once it has stayed within 1% for this time.
STEADY_TIME_S = 4


class BatteryFleet:
    """Its processes start only on request, and end with `stack`."""

    def __init__(self, directory: Path, first_port: int, stack: ExitStack) -> None:
        self.directory = directory
        self.devices: Sequence[Device] = []
        # Each site's options for its battery and meter.
        self.options: list[str] = []
        self.sites: dict[int, subprocess.Popen[bytes]] = {}
        self._first_port = first_port
        self._stack = stack
        self._operator: subprocess.Popen[bytes] | None = None
        row = f"{CAPACITY_WH // 1000},{RATING_W // 1000},{RATING_W // 1000},50,100"
        rows = (f"{index},{row}\n" for index in range(SITE_COUNT))
        (directory / "sites.csv").write_text(SITES_HEADER + "".join(rows))
        self.run_command(
            f"fleet init fleet --sites sites.csv --gateways 1 --mesh-port {first_port}"
        )

    def serve_batteries(self, devices: Sequence[Device]) -> None:
        self.devices = devices
        addresses = self._stack.enter_context(serve_devices(devices))
        self.options = [
            f"--battery {address} --battery-unit {UNIT_ID} {device.options}"
            for address, device in zip(addresses, devices, strict=True)
        ]

    def serve_meters(self, meters: Sequence[Device]) -> None:
        for index, address in enumerate(
            self._stack.enter_context(serve_devices(meters))
        ):
            self.options[index] += (
                f" --meter {address} --meter-unit {UNIT_ID} --meter-sign charge-positive"
            )

    def run_command(
        self, arguments: str, exit_code: int = 0, timeout_s: float = TIMEOUT_S
    ) -> str:
        result = subprocess.run(
            [BINARY, *arguments.split()],
            cwd=self.directory,
            env={},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout_s,
            check=False,
        )
        assert result.returncode == exit_code, f"{arguments}: {result.stdout}"
        return result.stdout

    def start_command(
        self, arguments: str, log_name: str, environment: dict[str, str] | None = None
    ) -> subprocess.Popen[bytes]:
        with (self.directory / f"{log_name}.log").open("ab") as log:
            process = subprocess.Popen(
                [BINARY, *arguments.split()],
                cwd=self.directory,
                env=environment or {},
                stdout=log,
                stderr=log,
            )
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def build_site_options(self, index: int) -> str:
        return (
            f"--key fleet/keys/{index}.key --manifest fleet/manifests/{index}.manifest "
            f"--data data/{index} --listen {HOST}:{self._first_port + index} {self.options[index]}"
        )

    def commission_site(self, index: int, exit_code: int = 0) -> str:
        arguments = f"site commission {self.build_site_options(index)}"
        return self.run_command(arguments, exit_code, COMMISSION_TIMEOUT_S)

    def commission_fleet(self) -> str:
        """The devices must be equal, because all get the first one's profile. Returns the output."""
        output = self.commission_site(0)
        print(output)
        keys = self.directory / "fleet/keys"
        for index in range(1, SITE_COUNT):
            shutil.copy(keys / "0.inverter.json", keys / f"{index}.inverter.json")
        return output

    def start_site(self, index: int, environment: dict[str, str] | None = None) -> None:
        arguments = f"site {self.build_site_options(index)}"
        self.sites[index] = self.start_command(arguments, str(index), environment)

    def start_nodes(self) -> None:
        for index in range(SITE_COUNT):
            self.start_site(index)
        self.start_command(
            "gateway --key fleet/keys/g0.key --manifest fleet/fleet.manifest --data fleet/data/g0 "
            f"--listen {HOST}:{self._first_port + SITE_COUNT} --http {HOST}:{self._first_port}",
            "g0",
        )
        self.wait_for_text(1, f"connected, {SITE_COUNT} of {SITE_COUNT} sites")

    def read_log(self, index: int) -> str:
        return (self.directory / f"{index}.log").read_text()

    def fetch_status(self, index: int) -> str:
        """Returns an empty string while the site does not answer."""
        command = [
            BINARY,
            "site",
            "status",
            "--data",
            str(self.directory / f"data/{index}"),
        ]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False
        ).stdout

    def fetch_uncontrolled_power(self) -> int | None:
        """Returns `uncontrolled_w` of the fleet's status."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = f"http://{HOST}:{self._first_port}/v1/status"
        with opener.open(url, timeout=TIMEOUT_S) as response:
            power_w: int | None = json.load(response)["uncontrolled_w"]
        return power_w

    def wait_for_text(self, index: int, text: str) -> None:
        def has_text() -> bool:
            time.sleep(0.4)
            return text in self.fetch_status(index)

        wait_until(f"the status of site {index} says `{text}`", has_text)

    def wait_for_cause(self, index: int, cause: str) -> None:
        self.wait_for_text(index, cause)
        wait_until(
            f"site {index} logs `{cause}`", lambda: cause in self.read_log(index)
        )

    def get_power(self) -> float:
        return sum(device.inverter.update_power() for device in self.devices)

    def hold_setpoint(self, power_w: int) -> None:
        if self._operator is not None:
            self._operator.kill()
        self._operator = self.start_command(
            f"setpoint {power_w}W --hold 10min", "operator"
        )

    def follow_setpoint(self, power_w: int, expected_w: float | None = None) -> None:
        self.hold_setpoint(power_w)
        self.wait_for_power(power_w if expected_w is None else expected_w)

    def wait_for_power(self, expected_w: float) -> None:
        """Judges the true power, and prints how long it took."""
        start_time = settled_time = time.monotonic()
        while (now := time.monotonic()) < settled_time + STEADY_TIME_S:
            power_w = self.get_power()
            if abs(power_w - expected_w) > 0.01 * abs(expected_w):
                settled_time = now
                assert now < start_time + DISPATCH_DEADLINE_S, (
                    f"expected {expected_w} W, not {power_w:.0f} W"
                )
            time.sleep(0.05)
        print(f"{expected_w:.0f} W after {settled_time - start_time:.1f} s")


@contextmanager
def create_fleet(directory: Path, first_port: int) -> Iterator[BatteryFleet]:
    with ExitStack() as stack:
        yield BatteryFleet(directory, first_port, stack)
