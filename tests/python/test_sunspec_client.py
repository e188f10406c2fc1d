"""Tests the SunSpec client against a pymodbus server with pysunspec2's register layout."""

import asyncio
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pytest
from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice
from sunspec2.device import Model  # type: ignore[import-untyped]

from running_fleet import BINARY, HOST, SITES_HEADER, TIMEOUT_S

UNIT_ID = 9


def build_models() -> dict[int, Any]:
    """A discharge-only battery with other scale factors and model order than the simulator."""
    points: dict[int, dict[str, int | str]] = {
        1: {"Mn": "Example Power", "Md": "EP-900", "SN": "A-17"},
        713: {"WHRtg": 1800, "WH_SF": 3, "SoC": 634, "Pct_SF": -1},
        703: {},
        704: {"WSet": 0, "WSet_SF": 1, "WSetRvrtTms": 0},
        702: {"WMaxRtg": 900, "WChaRteMaxRtg": 0, "W_SF": 3},
        701: {
            "W": -123,
            "W_SF": 2,
            "TotWhInj": 5 * 2**32,
            "TotWhAbs": 70,
            "TotWh_SF": -1,
        },
    }
    models = {model_id: Model(model_id) for model_id in points}
    for model_id, model in models.items():
        for name, value in {
            "ID": model_id,
            "L": model.len - 2,
            **points[model_id],
        }.items():
            model.points[name].value = value
    return models


@dataclass
class Inverter:
    """A device without lag. The defaults conform to SunSpec; other values are defects."""

    models: dict[int, Any] = field(default_factory=build_models)
    base_address: int = 40000
    power_gain: float = 1.0
    meter_gain: float = 1.0
    has_revert_timer: bool = True
    setpoints_w: list[float] = field(default_factory=list)
    revert_time: float = 0.0
    update_time: float = 0.0
    energy_wh: float = 0.0

    def encode_registers(self) -> list[int]:
        body = b"".join(model.get_mb() for model in self.models.values())
        data = b"SunS" + body + b"\xff\xff\x00\x00"
        return list(struct.unpack(f">{len(data) // 2}H", data))

    def update_measurements(self) -> None:
        now = time.monotonic()
        if self.setpoints_w:
            power_w = self.power_gain * self.setpoints_w[-1]
            end_time = min(now, self.revert_time) if self.has_revert_timer else now
            self.energy_wh += power_w * max(0.0, end_time - self.update_time) / 3600
            self.models[701].W.cvalue = power_w if end_time == now else 0
            self.models[701].TotWhInj.cvalue = 1000 + self.meter_gain * abs(
                self.energy_wh
            )
        self.update_time = now

    def write_controls(self, index: int, values: list[int]) -> ExcCodes | None:
        registers = self.encode_registers()
        registers[index : index + len(values)] = values
        start = 2 + sum(self.models[model_id].len for model_id in (1, 713, 703))
        controls = self.models[704]
        controls.set_mb(
            struct.pack(f">{controls.len}H", *registers[start : start + controls.len])
        )
        names = ("WSetEna", "WSetMod", "WSetRvrt", "WSetEnaRvrt")
        if [controls.points[name].value for name in names] != [1, 1, 0, 1]:
            return ExcCodes.ILLEGAL_VALUE
        self.setpoints_w.append(controls.WSet.cvalue)
        self.revert_time = time.monotonic() + controls.WSetRvrtTms.value
        return None

    async def handle_request(
        self,
        _function_code: int,
        start_address: int,
        address: int,
        _count: int,
        registers: list[int],
        values: list[int] | list[bool] | None,
    ) -> ExcCodes | None:
        self.update_measurements()
        if values is not None:
            return self.write_controls(address - self.base_address, list(values))
        encoded = self.encode_registers()
        index = self.base_address - start_address
        registers[index : index + len(encoded)] = encoded
        return None


@contextmanager
def serve_inverter(inverter: Inverter) -> Iterator[int]:
    """Yields the port of a pymodbus server for `inverter`."""

    async def start_server() -> ModbusTcpServer:
        values = inverter.encode_registers()
        data = SimData(
            inverter.base_address, values=values, datatype=DataType.REGISTERS
        )
        device = SimDevice(UNIT_ID, simdata=[data], action=inverter.handle_request)
        server = ModbusTcpServer(device, address=(HOST, 0))
        await server.serve_forever(background=True)
        return server

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(start_server())
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        assert isinstance(server.transport, asyncio.Server)
        yield server.transport.sockets[0].getsockname()[1]
    finally:
        asyncio.run_coroutine_threadsafe(server.shutdown(), loop).result(TIMEOUT_S)
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


def run_site_command(
    inverter: Inverter, *arguments: str
) -> subprocess.CompletedProcess[str]:
    with serve_inverter(inverter) as port:
        device = ["--battery", f"{HOST}:{port}", "--battery-unit", str(UNIT_ID)]
        command = [BINARY, "site", *arguments, *device]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False
        )


@pytest.mark.parametrize("base_address", [40000, 0, 50000])
def test_probe_decodes_an_independent_device(base_address: int) -> None:
    inverter = Inverter(base_address=base_address)
    result = run_site_command(inverter, "probe")
    assert result.returncode == 0, result.stderr
    fields = (line.split(":", 1) for line in result.stdout.splitlines())
    assert {label: value.strip() for label, value in fields} == {
        "Manufacturer": "Example Power",
        "Model": "EP-900",
        "Version": "not implemented",
        "Serial number": "A-17",
        "Capacity": "1800 kWh",
        "Max charge": "0 kW",
        "Max discharge": "900 kW",
        "Operating": "yes",
        "State of charge": "63.4%",
        "Power": "-12.3 kW",
        "Discharged energy": "2147483.648 kWh",
        "Charged energy": "0.007 kWh",
    }
    assert not inverter.setpoints_w


@pytest.mark.parametrize(
    ("model_id", "point", "expected_error"),
    [
        (713, None, "model 713 is missing"),
        (713, "SoC", "713.SoC is not implemented"),
        (701, "W_SF", "701.W is not implemented"),
        (701, "TotWhAbs", "701.TotWhAbs is not implemented"),
        (704, "WSetRvrtTms", "704.WSetRvrtTms is not implemented"),
    ],
)
def test_probe_names_a_missing_point(
    model_id: int, point: str | None, expected_error: str
) -> None:
    inverter = Inverter()
    if point is None:
        del inverter.models[model_id]
    else:
        inverter.models[model_id].points[point].value = None
    result = run_site_command(inverter, "probe")
    assert result.returncode == 2
    assert expected_error in result.stderr


def test_commission_detects_each_defect() -> None:
    cases = [
        (Inverter(), "discharge-positive", "PASS meter"),
        (Inverter(power_gain=-1), "charge-positive", "PASS meter"),
        (Inverter(power_gain=-1), "discharge-positive", "FAIL sign"),
        (Inverter(power_gain=0), "discharge-positive", "FAIL sign"),
        (Inverter(power_gain=10), "discharge-positive", "FAIL scaling"),
        (Inverter(power_gain=0.9), "discharge-positive", "FAIL scaling"),
        (Inverter(has_revert_timer=False), "discharge-positive", "FAIL revert timer"),
        (Inverter(meter_gain=2), "discharge-positive", "FAIL meter"),
    ]
    with ThreadPoolExecutor(len(cases)) as executor:
        futures = [
            executor.submit(
                run_site_command, inverter, "commission", "--battery-sign", sign
            )
            for inverter, sign, _ in cases
        ]
    for (inverter, _, expected), future in zip(cases, futures, strict=True):
        result = future.result()
        assert result.returncode == int(expected.startswith("FAIL")), result
        assert result.stdout.splitlines()[-1].startswith(expected), result
        assert max(map(abs, inverter.setpoints_w)) == 18_000
        assert inverter.setpoints_w[-1] == 0


def find_free_udp_port_pair() -> int:
    """Returns the first of two consecutive free ports."""
    while True:
        with (
            socket.socket(type=socket.SOCK_DGRAM) as first,
            socket.socket(type=socket.SOCK_DGRAM) as second,
            suppress(OSError, OverflowError),
        ):
            first.bind((HOST, 0))
            port: int = first.getsockname()[1]
            second.bind((HOST, port + 1))
            return port


def test_site_drives_an_independent_device(tmp_path: Path) -> None:
    (tmp_path / "sites.csv").write_text(SITES_HEADER + "3,1800,0,900,50,90\n")
    mesh_port = find_free_udp_port_pair()
    with socket.create_server((HOST, 0)) as listener:
        http_address = f"{HOST}:{listener.getsockname()[1]}"
    inverter = Inverter(power_gain=-1)
    with serve_inverter(inverter) as battery_port, ExitStack() as stack:

        def start_process(arguments: str) -> subprocess.Popen[bytes]:
            process = subprocess.Popen([BINARY, *arguments.split()], cwd=tmp_path)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        initialization = start_process(
            f"fleet init fleet --sites sites.csv --gateways 1 --mesh-port {mesh_port}"
        )
        assert initialization.wait(TIMEOUT_S) == 0
        start_process(
            "site --key fleet/keys/3.key --manifest fleet/manifests/3.manifest --data site "
            f"--listen {HOST}:{mesh_port} --battery {HOST}:{battery_port} "
            f"--battery-unit {UNIT_ID} --battery-sign charge-positive"
        )
        start_process(
            "gateway --key fleet/keys/g0.key --manifest fleet/fleet.manifest --data gateway "
            f"--listen {HOST}:{mesh_port + 1} --http {http_address}"
        )
        deadline = time.monotonic() + TIMEOUT_S
        while inverter.models[701].W.cvalue != pytest.approx(250_000, abs=100):
            assert time.monotonic() < deadline, inverter.setpoints_w
            start_process(f"setpoint 250kW --once --url http://{http_address}").wait(
                TIMEOUT_S
            )
            time.sleep(0.5)
    assert inverter.setpoints_w[-1] == pytest.approx(-250_000, abs=100)
