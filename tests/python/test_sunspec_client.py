"""Tests `site probe` and `site commission` against pymodbus."""

import subprocess

import pytest

from inverter_model import Deviation
from modbus_devices import (
    UNIT_ID,
    Device,
    Points,
    SunSpec704,
    SunSpec704Percent,
    serve_devices,
)
from running_fleet import BINARY, TIMEOUT_S


def run_site_command(device: Device, command: str) -> subprocess.CompletedProcess[str]:
    with serve_devices([device]) as [address]:
        arguments = f"site {command} --battery {address} --battery-unit {UNIT_ID}"
        return subprocess.run(
            [BINARY, *arguments.split()],
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
            check=False,
        )


@pytest.mark.parametrize("base_address", [40000, 0, 50000])
def test_probe_decodes_an_independent_device(base_address: int) -> None:
    device = SunSpec704(
        Deviation(meter_offset_w=-12_300),
        {"702.WChaRteMaxRtg": 0, "715.ControllerHb": 0},
    )
    device.base_address = base_address
    device.inverter.discharged_wh = 2**31
    device.inverter.charged_wh = 2**31 + 268_000
    result = run_site_command(device, "probe")
    assert result.returncode == 0, result.stderr
    fields = (line.split(":", 1) for line in result.stdout.splitlines())
    assert {label: value.strip() for label, value in fields} == {
        "Manufacturer": "Example Power",
        "Model": "EP-1000",
        "Version": "not implemented",
        "Serial number": "A-17",
        "Capacity": "2000 kWh",
        "Max charge": "0 kW",
        "Max discharge": "1000 kW",
        "Operating": "yes",
        "State of charge": "63.4%",
        "Power": "-12.3 kW",
        "Discharged energy": "2147483.648 kWh",
        "Charged energy": "2147751.648 kWh",
    }
    assert (
        device.get_point("704.WSetRvrtTms") == device.get_point("715.ControllerHb") == 0
    )
    assert not device.inverter.setpoints


@pytest.mark.parametrize(
    ("points", "expected_error"),
    [
        (
            dict.fromkeys(["713.WHRtg", "713.WH_SF", "713.SoC", "713.Pct_SF"]),
            "model 713 is missing",
        ),
        ({"713.SoC": None}, "713.SoC is not implemented"),
        ({"701.W_SF": None}, "scale factor of 701.W is not implemented"),
        ({"701.TotWhAbs": None}, "701.TotWhAbs is not implemented"),
        ({"704.WSetRvrtTms": None}, "704.WSetRvrtTms is not implemented"),
    ],
)
def test_probe_names_a_missing_point(points: Points, expected_error: str) -> None:
    result = run_site_command(SunSpec704(Deviation(), points), "probe")
    assert result.returncode == 2
    assert expected_error in result.stderr


def test_probe_points_to_the_device_file_if_the_setpoint_differs() -> None:
    result = run_site_command(SunSpec704Percent(Deviation()), "probe")
    assert result.returncode == 2
    assert (
        "704.WSet is not implemented or out of range; check the device file"
        in result.stderr
    )


def test_commission_stops_a_device_that_delivers_ten_times_its_setpoint() -> None:
    device = SunSpec704(Deviation(gain=10))
    result = run_site_command(device, "commission")
    assert result.returncode == 1, result
    assert result.stdout.splitlines()[-1].startswith("FAIL scaling")
    assert device.inverter.setpoints[-1][1] == 0
