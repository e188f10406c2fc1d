"""Tests the battery simulator against the pysunspec2 and pymodbus clients."""

import csv
import json
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from pymodbus.client import ModbusTcpClient
from sunspec2.modbus.client import (  # type: ignore[import-untyped]
    SunSpecModbusClientDeviceTCP,
)

from running_fleet import BINARY, HOST, SITES_HEADER, TIMEOUT_S

SITES_CSV = SITES_HEADER + "3,1000,500,500,50,90\n70,4000,2000,4000,20,81\n"


class Simulator:
    """A running `nexbridge battery --control`."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdout is not None
        self.process = process
        self.devices = json.loads(process.stdout.readline())["devices"]
        self.port = int(self.devices[0]["address"].rsplit(":", 1)[1])

    def send_command(self, **command: object) -> None:
        assert self.process.stdin is not None
        print(json.dumps(command), file=self.process.stdin, flush=True)

    def scan_models(self, unit_id: int) -> dict[int, Any]:
        device = SunSpecModbusClientDeviceTCP(
            unit_id, HOST, self.port, timeout=TIMEOUT_S
        )
        device.scan()
        return {model.model_id: model for model in device.model_list}

    def finish_run(self) -> Any:
        """Closes standard input and returns the violation counts."""
        output, _ = self.process.communicate(timeout=TIMEOUT_S)
        assert self.process.returncode == 0
        return json.loads(output)["violations"]


@contextmanager
def start_simulator(directory: Path) -> Iterator[Simulator]:
    (directory / "sites.csv").write_text(SITES_CSV)
    arguments = "battery --sites sites.csv --output . --state state.json --trace-interval 2 --control"
    with subprocess.Popen(
        [BINARY, *arguments.split()],
        cwd=directory,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            yield Simulator(process)
        finally:
            process.kill()


def wait_until(model: Any, condition: Callable[[], bool]) -> None:
    """Reads `model` until `condition` holds."""
    deadline = time.monotonic() + TIMEOUT_S
    model.read()
    while not condition():
        assert time.monotonic() < deadline, model
        time.sleep(0.02)
        model.read()


def write_setpoint(controls: Any, power_w: int, revert_timeout_s: int) -> None:
    controls.WSet.cvalue = power_w
    controls.WSetRvrtTms.value = revert_timeout_s
    controls.write()
    controls.WSetEna.value = 1
    controls.write()


def read_trace(path: Path) -> list[dict[str, float]]:
    with path.open() as file:
        return [
            {name: float(value) for name, value in row.items()}
            for row in csv.DictReader(file)
        ]


def test_simulator_implements_exactly_the_documented_points(tmp_path: Path) -> None:
    with start_simulator(tmp_path) as simulator:
        models = simulator.scan_models(unit_id=2)
    assert list(models) == [1, 701, 702, 704, 713]
    assert (models[1].SN.value, models[1].DA.value) == ("site-70", 2)
    values = {
        name: point.cvalue
        for model_id in (701, 702, 704, 713)
        for name, point in models[model_id].points.items()
        if point.value is not None
        and name not in ("ID", "L")
        and not name.endswith("_SF")
    }
    zero_points = "W TotWhInj TotWhAbs WSetEna WSet WSetRvrt WSetEnaRvrt WSetRvrtTms WSetRvrtRem Sta"
    assert values == dict.fromkeys(zero_points.split(), 0) | {
        "ACType": 2,
        "St": 1,
        "InvSt": 3,
        "ConnSt": 1,
        "WMaxRtg": 4_000_000,
        "WChaRteMaxRtg": 2_000_000,
        "WDisChaRteMaxRtg": 4_000_000,
        "CtrlModes": 2,
        "WSetMod": 1,
        "WHRtg": 4_000_000,
        "SoC": 20,
    }


def test_simulator_reverts_and_its_traces_match_its_meter(tmp_path: Path) -> None:
    with start_simulator(tmp_path) as simulator:
        models = simulator.scan_models(unit_id=2)
        meter, controls = models[701], models[704]
        simulator.send_command(
            command="start",
            origin_unix_us=time.time_ns() // 1000,
            settlement_interval_s=1.5,
        )
        time.sleep(0.3)
        write_setpoint(controls, -1_800_000, revert_timeout_s=2)
        wait_until(meter, lambda: meter.W.cvalue == -1_800_000)
        wait_until(meter, lambda: meter.W.cvalue == 0)
        controls.read()
        assert (controls.WSetEna.value, controls.WSetRvrtRem.value) == (0, 0)
        assert (meter.TotWhInj.cvalue, meter.TotWhAbs.cvalue) == pytest.approx(
            (0, 1000), abs=1
        )
        assert simulator.finish_run() == {"power_count": 0, "charge_count": 0}

    power = read_trace(tmp_path / "power.csv")
    assert [row["time_s"] for row in power] == [
        tick / 100 for tick in range(len(power))
    ]
    assert sum(row["total_power_w"] for row in power) / 360_000 == pytest.approx(
        -1000, abs=0.5
    )
    rows = [
        row for row in read_trace(tmp_path / "batteries.csv") if row["site_id"] == 70
    ]
    assert [row["time_s"] for row in rows[:3]] == [0, 1.5, 2]
    assert rows[-1]["time_s"] == power[-1]["time_s"]
    assert rows[-1]["soc_percent"] == pytest.approx(20 + 100 * 900 / 4e6, abs=1e-5)
    for row in rows:
        assert row["power_w"] == pytest.approx(
            power[round(row["time_s"] * 100)]["total_power_w"], abs=1
        )


def test_simulator_resumes_its_meters_and_violation_counts(tmp_path: Path) -> None:
    with start_simulator(tmp_path) as simulator:
        models = simulator.scan_models(unit_id=1)
        meter = models[701]
        write_setpoint(models[704], 600_000, revert_timeout_s=0)
        wait_until(meter, lambda: meter.W.cvalue == 500_000)
        simulator.send_command(
            command="set_misbehavior", site_id=3, misbehavior="trip", is_active=True
        )
        wait_until(meter, lambda: meter.InvSt.value == 6)
        assert meter.TotWhInj.cvalue > 0
        assert simulator.finish_run() == {"power_count": 1, "charge_count": 0}
    with start_simulator(tmp_path) as simulator:
        origin_unix_us = time.time_ns() // 1000 - 3_600_000_000
        simulator.send_command(command="start", origin_unix_us=origin_unix_us)
        assert (
            simulator.scan_models(unit_id=1)[701].TotWhInj.cvalue
            == meter.TotWhInj.cvalue
        )
        assert simulator.finish_run()["power_count"] == 1
    assert 3600 <= read_trace(tmp_path / "power.csv")[0]["time_s"] < 3600 + TIMEOUT_S


def test_simulator_rejects_invalid_requests(tmp_path: Path) -> None:
    with (
        start_simulator(tmp_path) as simulator,
        ModbusTcpClient(HOST, port=simulator.port) as client,
    ):
        setpoint_mode_address = 40300
        responses = [
            client.read_coils(0),
            client.read_holding_registers(39999, count=2),
            client.write_register(40000, 1),
            client.write_register(setpoint_mode_address, 0),
            client.read_holding_registers(40000, device_id=3),
            client.write_register(setpoint_mode_address, 1),
        ]
    codes = [getattr(response, "exception_code", None) for response in responses]
    assert codes == [1, 2, 2, 3, 11, None]


def test_commission_passes_on_the_simulator_and_stores_a_profile(
    tmp_path: Path,
) -> None:
    with start_simulator(tmp_path) as simulator:
        for arguments in (
            "site init . --id 3 --capacity-kwh 1000 --max-charge-kw 500 --max-discharge-kw 500",
            f"site commission --key 3.key --battery {HOST}:{simulator.port}",
        ):
            subprocess.run(
                [BINARY, *arguments.split()],
                cwd=tmp_path,
                timeout=5 * TIMEOUT_S,
                check=True,
            )
        assert simulator.finish_run() == {"power_count": 0, "charge_count": 0}
    profile = json.loads((tmp_path / "3.inverter.json").read_text())
    assert profile["gain"] == pytest.approx(1, abs=0.005)


def test_simulator_applies_transport_faults(tmp_path: Path) -> None:
    with start_simulator(tmp_path) as simulator:
        controls = simulator.scan_models(unit_id=1)[704]
        simulator.send_command(
            command="set_transport_faults", site_id=3, faults={"setpoint_scale": 2}
        )
        wait_until(controls, lambda: controls.WSet_SF.value == 2)


@pytest.mark.parametrize(
    ("line", "expected_error"),
    [
        ('{"command":"stop"}', "line 1: invalid command"),
        (
            '{"command":"start","origin_unix_us":0,"duration_s":-1}',
            "duration_s must be from",
        ),
        (
            '{"command":"set_misbehavior","site_id":4,"misbehavior":"trip","is_active":true}',
            "site 4 is not served",
        ),
    ],
)
def test_simulator_exits_on_an_invalid_command(
    tmp_path: Path, line: str, expected_error: str
) -> None:
    sites_path = tmp_path / "sites.csv"
    sites_path.write_text(SITES_CSV)
    command = [BINARY, "battery", "--sites", str(sites_path), "--control"]
    result = subprocess.run(
        command,
        input=line,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
        check=False,
    )
    assert result.returncode == 2
    assert expected_error in result.stderr
