"""Tests the IEC 60870-5-104 station with the independent c104 client."""

import signal
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import c104
import pytest

from running_fleet import HOST, PORT_COUNT, Fleet, run_fleet, wait_until

GLOBAL_COMMON_ADDRESS = 0xFFFF
SETPOINT, UNKNOWN_SETPOINT = 1, 2
DELIVERED, AVAILABLE_DISCHARGE, AVAILABLE_CHARGE, COMMANDED, SHORTFALL, UNREACHABLE = (
    range(101, 107)
)
HOLDS_COMMAND = 201
Points = dict[int, Any]


@pytest.fixture
def fleet(tmp_path: Path) -> Iterator[Fleet]:
    with run_fleet(tmp_path) as fleet:
        yield fleet


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


@pytest.fixture
def points(fleet: Fleet) -> Iterator[Points]:
    port = fleet.first_port + PORT_COUNT - 1
    client = c104.Client(command_timeout_ms=10_000)
    connection = client.add_connection(ip=HOST, port=port, init=c104.Init.MUTED)
    assert connection is not None
    station = connection.add_station(common_address=1)
    assert station is not None
    types = {
        SETPOINT: c104.Type.C_SE_NC_1,
        UNKNOWN_SETPOINT: c104.Type.C_SE_NC_1,
        **dict.fromkeys(range(DELIVERED, UNREACHABLE + 1), c104.Type.M_ME_NC_1),
        HOLDS_COMMAND: c104.Type.M_SP_NA_1,
    }
    points: Points = {
        address: station.add_point(io_address=address, type=kind)
        for address, kind in types.items()
    }
    with fleet.start_command(f"iec104 --listen {HOST}:{port} --hold 10min"):
        try:
            # The client backs off for many seconds after a refused connection.
            wait_until("the station listens", lambda: is_listening(port))
            client.start()
            # The client's own initialization sometimes never sends STARTDT.
            wait_until("the client is connected", lambda: connection.is_connected)
            connection.unmute()
            wait_until("the client is unmuted", lambda: not connection.is_muted)
            connection.interrogation(GLOBAL_COMMON_ADDRESS, wait_for_response=False)
            wait_until(
                "the station holds the command", lambda: points[HOLDS_COMMAND].value
            )
            yield points
        finally:
            client.stop()


def send_setpoint(point: Any, power_mw: float) -> bool:
    point.value = power_mw
    return bool(point.transmit(cause=c104.Cot.ACTIVATION))


def wait_for_values(points: Points, expected_values: dict[int, float]) -> None:
    wait_until(
        f"the points are {expected_values}",
        lambda: all(
            points[address].quality.is_good()
            and abs(points[address].value - value) < 0.02
            for address, value in expected_values.items()
        ),
    )


def test_setpoints_are_delivered_and_measured(fleet: Fleet, points: Points) -> None:
    assert send_setpoint(points[SETPOINT], 2.5)
    wait_for_values(
        points,
        {COMMANDED: 2.5, DELIVERED: 2.5, AVAILABLE_DISCHARGE: 6, AVAILABLE_CHARGE: 3},
    )
    points[SETPOINT].command_mode = c104.CommandMode.SELECT_AND_EXECUTE
    assert send_setpoint(points[SETPOINT], -4.0)
    wait_for_values(points, {COMMANDED: -4, DELIVERED: -3, SHORTFALL: -1})

    assert not send_setpoint(points[UNKNOWN_SETPOINT], 1.0)
    assert not send_setpoint(points[SETPOINT], 1e30)
    assert fleet.fetch_status()["commanded_w"] == -4_000_000

    fleet.send_signal("2", signal.SIGSTOP)
    wait_for_values(points, {UNREACHABLE: 1, DELIVERED: -2.5})
    fleet.send_signal("2", signal.SIGCONT)

    fleet.send_signal("g0", signal.SIGSTOP)
    wait_until(
        "the values are invalid",
        lambda: (
            not (points[DELIVERED].quality.is_good() or points[HOLDS_COMMAND].value)
        ),
    )
    assert not send_setpoint(points[SETPOINT], 1.0)
    fleet.send_signal("g0", signal.SIGCONT)
