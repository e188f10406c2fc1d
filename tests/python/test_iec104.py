"""Tests the IEC 60870-5-104 station against lib60870, through its c104 binding."""

import datetime
import re
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import c104
import pytest

from running_fleet import HOST, PORT_COUNT, Fleet, run_fleet, wait_until

GLOBAL_COMMON_ADDRESS = 0xFFFF
SETPOINT, OFFSET, UNKNOWN_SETPOINT, STOP = 1, 2, 3, 11
DELIVERED, AVAILABLE_DISCHARGE, AVAILABLE_CHARGE, COMMANDED, SHORTFALL, UNREACHABLE = (
    range(101, 107)
)
CIRCULATING, DISCHARGE_15_MIN, OUTCOME = 107, 108, 112
MIN_AGE, MAX_AGE, BASELINE, OFFSET_IN_FORCE, STORED = range(113, 118)
HOLDS_COMMAND, IS_STOPPED, IS_REMOTE = 201, 202, 203
OUTCOME_DELIVERED, OUTCOME_REFUSED, OUTCOME_UNKNOWN = 1, 2, 3
FRAME_DELAY_S = 0.5
MEASUREMENT_TYPE, INTERROGATION_TYPE, CLOCK_TYPE = 13, 100, 103
SPONTANEOUS, NEGATIVE_FLAG = 3, 0x40
# Beyond the station's t3 of 20 s, so that it tests the connection.
STANDBY_DURATION_S = 22


@dataclass
class Master:
    connection: Any
    points: dict[int, Any]
    # The type and the cause, with its flags, of each ASDU that the station has sent.
    replies: list[tuple[int, int]]

    def list_causes(self, type_id: int) -> list[int]:
        return [
            cause
            for kind, cause in self.replies
            if kind == type_id and cause != SPONTANEOUS
        ]

    def send_request(self, type_id: int, send: Callable[[], object]) -> bool:
        """Returns whether the station has confirmed the request positively.

        On a loaded machine c104 can miss a confirmation and time out, so the frames decide.
        """
        while True:
            self.replies.clear()
            if send():
                return True
            # c104 passes the frames on from another thread.
            wait_until("the station has answered", lambda: self.list_causes(type_id))
            time.sleep(FRAME_DELAY_S)
            if any(cause & NEGATIVE_FLAG for cause in self.list_causes(type_id)):
                return False

    def start_transfer(self) -> None:
        self.connection.unmute()
        wait_until("the client is unmuted", lambda: not self.connection.is_muted)

    def stop_transfer(self) -> None:
        self.connection.mute()
        wait_until("the client is muted", lambda: self.connection.is_muted)

    def send_command(self, address: int, value: float) -> bool:
        point = self.points[address]

        def send() -> object:
            point.value = value
            return point.transmit(cause=c104.Cot.ACTIVATION)

        return self.send_request(point.type.value, send)

    def wait_for_values(self, expected_values: dict[int, float]) -> None:
        wait_until(
            f"the points are {expected_values}",
            lambda: all(
                self.points[address].quality.is_good()
                and abs(self.points[address].value - value) < 0.02
                for address, value in expected_values.items()
            ),
        )


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


def get_station_port(fleet: Fleet) -> int:
    return fleet.first_port + PORT_COUNT - 1


@contextmanager
def run_station(fleet: Fleet, options: str) -> Iterator[None]:
    port = get_station_port(fleet)
    addresses = f"--listen {HOST}:{port} --metrics {HOST}:{port - 1}"
    with fleet.start_command(f"iec104 {addresses} {options}"):
        # The client backs off for many seconds after a refused connection.
        wait_until("the station listens", lambda: is_listening(port))
        yield


@pytest.fixture
def fleet(tmp_path: Path) -> Iterator[Fleet]:
    with run_fleet(tmp_path) as fleet, run_station(fleet, "--hold 10min"):
        yield fleet


@contextmanager
def connect_master(
    fleet: Fleet,
    setpoint_type: c104.Type,
    measurement_type: c104.Type = c104.Type.M_ME_NC_1,
) -> Iterator[Master]:
    """The connection is on standby until `start_transfer`."""
    client = c104.Client(command_timeout_ms=10_000)
    connection = client.add_connection(
        ip=HOST, port=get_station_port(fleet), init=c104.Init.MUTED
    )
    assert connection is not None
    # Only the station then tests an idle connection.
    connection.protocol_parameters.keep_alive_interval = 200
    station = connection.add_station(common_address=1)
    assert station is not None
    types = {
        **dict.fromkeys([SETPOINT, OFFSET, UNKNOWN_SETPOINT], setpoint_type),
        STOP: c104.Type.C_SC_NA_1,
        **dict.fromkeys(range(DELIVERED, STORED + 1), measurement_type),
        OUTCOME: c104.Type.M_ME_NC_1,
        **dict.fromkeys([HOLDS_COMMAND, IS_STOPPED, IS_REMOTE], c104.Type.M_SP_NA_1),
    }
    points = {
        address: station.add_point(io_address=address, type=kind)
        for address, kind in types.items()
    }
    replies: list[tuple[int, int]] = []

    def record_frame(connection: c104.Connection, data: bytes) -> None:
        if len(data) > 8:
            replies.append((data[6], data[8]))

    connection.on_receive_raw(record_frame)
    client.start()
    try:
        wait_until("the client is connected", lambda: connection.is_connected)
        yield Master(connection, points, replies)
    finally:
        client.stop()


def fetch_metrics(fleet: Fleet) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(
        f"http://{HOST}:{get_station_port(fleet) - 1}/metrics"
    ) as response:
        return str(response.read().decode())


def test_commands_are_delivered_measured_refused_and_stopped(fleet: Fleet) -> None:
    with connect_master(fleet, c104.Type.C_SE_NC_1) as master:
        master.start_transfer()
        assert master.send_request(
            INTERROGATION_TYPE, lambda: master.connection.interrogation(1)
        )
        master.connection.interrogation(GLOBAL_COMMON_ADDRESS, wait_for_response=False)
        master.wait_for_values(
            {HOLDS_COMMAND: True, AVAILABLE_DISCHARGE: 6, AVAILABLE_CHARGE: 3}
        )
        assert master.send_command(SETPOINT, 2.5)
        master.wait_for_values({COMMANDED: 2.5, DELIVERED: 2.5, CIRCULATING: 0})
        wait_until(
            "the sustainable power is the rating",
            lambda: master.points[DISCHARGE_15_MIN].value > 5.8,
        )
        wait_until(
            "the ages span the reading timeout",
            lambda: master.points[MAX_AGE].value > master.points[MIN_AGE].value + 2,
        )
        assert master.send_request(MEASUREMENT_TYPE, master.points[DELIVERED].read)
        master.points[SETPOINT].command_mode = c104.CommandMode.SELECT_AND_EXECUTE
        assert master.send_command(SETPOINT, -4.0)
        master.wait_for_values({COMMANDED: -4, DELIVERED: -3, SHORTFALL: -1})

        assert not master.send_command(UNKNOWN_SETPOINT, 1.0)
        for power_mw in [1e30, 180_000.0]:
            assert not master.send_command(SETPOINT, power_mw)
        assert fleet.fetch_status()["commanded_w"] == -4_000_000

        fleet.send_signal("2", signal.SIGSTOP)
        master.wait_for_values({UNREACHABLE: 1, DELIVERED: -2.5})
        fleet.send_signal("2", signal.SIGCONT)

        fleet.send_signal("g0", signal.SIGSTOP)
        assert not master.send_command(SETPOINT, 1.0)
        master.wait_for_values({HOLDS_COMMAND: False, OUTCOME: OUTCOME_UNKNOWN})
        outdated = c104.Quality.Invalid.value | c104.Quality.NonTopical.value
        assert master.points[DELIVERED].quality.value == outdated
        fleet.send_signal("g0", signal.SIGCONT)
        assert fleet.fetch_status()["commanded_w"] != 1_000_000
        master.wait_for_values({COMMANDED: 0, DELIVERED: 0, UNREACHABLE: 0})

        assert master.send_command(STOP, True)
        master.wait_for_values({IS_STOPPED: True, DELIVERED: 0})
        assert not master.send_command(SETPOINT, 1.0)
        assert not master.send_command(STOP, False)
    metrics = fetch_metrics(fleet)
    subprocess.run(["promtool", "check", "metrics"], input=metrics.encode(), check=True)
    counts = dict(re.findall(r'commands_total{outcome="(\w+)"} (\d+)', metrics))
    assert int(counts["delivered"]) >= 3
    assert (counts["refused"], counts["unknown"]) == ("2", "1")


def test_manual_setpoint_locks_the_station_out_until_the_hand_back(
    fleet: Fleet,
) -> None:
    with connect_master(fleet, c104.Type.C_SE_NC_1) as master:
        master.start_transfer()
        master.wait_for_values({HOLDS_COMMAND: True, IS_REMOTE: True})
        assert master.send_command(SETPOINT, 2.0)
        master.wait_for_values({DELIVERED: 2, IS_REMOTE: True})

        fleet.run_command("setpoint -1MW --once")
        assert not master.send_command(SETPOINT, 3.0)
        master.wait_for_values(
            {
                DELIVERED: -1,
                IS_REMOTE: False,
                HOLDS_COMMAND: False,
                OUTCOME: OUTCOME_REFUSED,
            }
        )
        assert fleet.fetch_status()["control"] == "manual"

        # The lock keeps out no stop, and outlasts a release and a restart of every node.
        assert master.send_command(STOP, True)
        fleet.run_command("stop --release")
        fleet.run_command("fleet down")
        fleet.run_command("fleet up")
        master.wait_for_values({IS_STOPPED: False, IS_REMOTE: False})
        assert not master.send_command(SETPOINT, 3.0)

        fleet.run_command("hand-back")
        assert master.send_command(SETPOINT, 3.0)
        master.wait_for_values({DELIVERED: 3, IS_REMOTE: True, HOLDS_COMMAND: True})
        wait_until(
            "the events list the hand-back",
            lambda: "handed back" in str(fleet.fetch_path("/v1/events/history")),
        )


def test_master_switches_over_and_back_with_time_tagged_commands(fleet: Fleet) -> None:
    with (
        connect_master(fleet, c104.Type.C_SE_TC_1) as main,
        connect_master(fleet, c104.Type.C_SE_TC_1) as standby,
    ):
        main.start_transfer()
        main.wait_for_values({HOLDS_COMMAND: True})
        assert main.send_command(SETPOINT, 1.0)
        time.sleep(STANDBY_DURATION_S)
        for previous, current, power_mw in [(main, standby, 2.0), (standby, main, 3.0)]:
            previous.stop_transfer()
            current.start_transfer()
            current.wait_for_values({DELIVERED: power_mw - 1})
            assert current.send_request(
                CLOCK_TYPE, partial(current.connection.clock_sync, 1)
            )
            assert current.send_command(SETPOINT, power_mw)
            current.wait_for_values({DELIVERED: power_mw})

        issued_at = datetime.datetime.now().astimezone() - datetime.timedelta(
            seconds=42
        )
        main.points[SETPOINT].info = c104.ShortCmd(target=5.0, recorded_at=issued_at)
        assert not main.points[SETPOINT].transmit(cause=c104.Cot.ACTIVATION)
        assert fleet.fetch_status()["commanded_w"] == 3_000_000
        main.wait_for_values({OUTCOME: OUTCOME_REFUSED})
        wait_until(
            "the metrics show the refusal",
            lambda: "nexbridge_iec104_newest_command_refused 1" in fetch_metrics(fleet),
        )
        metrics = fetch_metrics(fleet)
        assert "nexbridge_iec104_connections 2" in metrics
        assert "nexbridge_iec104_failed_connections_total 0" in metrics

        # A master sends no execution after a refused selection.
        assert main.send_command(SETPOINT, 1.0)
        main.wait_for_values({OUTCOME: OUTCOME_DELIVERED})
        main.points[SETPOINT].command_mode = c104.CommandMode.SELECT_AND_EXECUTE
        main.points[SETPOINT].info = c104.ShortCmd(target=5.0, recorded_at=issued_at)
        assert not main.points[SETPOINT].transmit(cause=c104.Cot.ACTIVATION)
        main.wait_for_values({OUTCOME: OUTCOME_REFUSED})


def test_offset_adds_to_the_schedule_and_measurements_have_their_time(
    tmp_path: Path,
) -> None:
    with (
        run_fleet(tmp_path) as fleet,
        run_station(fleet, "--time-tags --hold 20s"),
        connect_master(fleet, c104.Type.C_SE_TC_1, c104.Type.M_ME_TF_1) as master,
    ):
        fleet.import_schedule(power_mw=2)
        master.start_transfer()
        assert master.send_request(
            INTERROGATION_TYPE, lambda: master.connection.interrogation(1)
        )
        master.wait_for_values({BASELINE: 2, DELIVERED: 2, OFFSET_IN_FORCE: 0})
        # Among 6 sites the figure has steps of 8 points.
        assert abs(master.points[STORED].value - 6) < 1.2
        sent_at = datetime.datetime.now(datetime.UTC)
        assert master.send_command(OFFSET, 0.5)
        master.wait_for_values(
            {BASELINE: 2, OFFSET_IN_FORCE: 0.5, COMMANDED: 2.5, DELIVERED: 2.5}
        )
        commanded_at, measured_at = (
            master.points[address].recorded_at.astimezone(datetime.UTC)
            for address in [COMMANDED, DELIVERED]
        )
        margin = datetime.timedelta(seconds=0.5)
        assert (
            sent_at - margin
            < commanded_at
            < datetime.datetime.now(datetime.UTC) + margin
        )
        # The tag is that of the oldest meter reading, which is over a second old.
        assert (
            sent_at - 10 * margin
            < measured_at
            < datetime.datetime.now(datetime.UTC) - margin
        )
        master.wait_for_values({OFFSET_IN_FORCE: 0, DELIVERED: 2})

        assert master.send_command(SETPOINT, -1.0)
        assert not master.send_command(OFFSET, 0.5)
        master.wait_for_values({BASELINE: 2, DELIVERED: -1, OUTCOME: OUTCOME_REFUSED})
