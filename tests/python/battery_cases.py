"""One case per deviation of real devices: the fleet's power is right, or a message names the cause."""

import json
import math
import re
import shutil
import signal
import socket
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from battery_fleet import BatteryFleet
from inverter_model import RATING_W, Deviation
from modbus_devices import (
    Device,
    Fems,
    Points,
    SunSpec124,
    SunSpec704,
    SunSpec704Percent,
    SunSpecMeter,
)
from running_fleet import SITE_COUNT, TIMEOUT_S, wait_until

IDEAL = Deviation()
BALANCE_TIMEOUT_S = 180
WINDOW_S = 5


def serve_equal_devices(
    fleet: BatteryFleet, deviation: Deviation, points: Points | None = None
) -> list[SunSpec704]:
    devices = [SunSpec704(deviation, points) for _ in range(SITE_COUNT)]
    fleet.serve_batteries(devices)
    return devices


def serve_one_faulty_device(fleet: BatteryFleet, device: Device) -> None:
    fleet.serve_batteries([device, *(SunSpec704(IDEAL) for _ in range(SITE_COUNT - 1))])


def follow_reversal(
    fleet: BatteryFleet, meter_gain: float = 1, meter_offset_w: float = 0
) -> None:
    """The sites' meters define the delivered power. No site may leave service."""
    fleet.start_nodes()
    for index in range(SITE_COUNT):
        fleet.wait_for_text(index, ": in service")
    log_lengths = [len(fleet.read_log(index)) for index in range(SITE_COUNT)]
    for power_w in (2_000_000, -1_000_000):
        fleet.follow_setpoint(
            power_w, (power_w - SITE_COUNT * meter_offset_w) / meter_gain
        )
    for index, device in enumerate(fleet.devices):
        # A gain of 0.97 does limit a device to 970 kW.
        log = fleet.read_log(index)[log_lengths[index] :]
        assert not re.search(
            r"out of service|latched|derated(?! to 9[5-9]\d\.)", log
        ), log
        assert max(abs(power_w) for _, power_w in device.inverter.setpoints) <= RATING_W


def check_deviation(
    deviation: Deviation, fleet: BatteryFleet, points: Points | None = None
) -> None:
    serve_equal_devices(fleet, deviation, points)
    follow_reversal(fleet, deviation.meter_gain, deviation.meter_offset_w)


def check_commissioned_deviation(deviation: Deviation, fleet: BatteryFleet) -> None:
    serve_equal_devices(fleet, deviation)
    fleet.commission_fleet()
    follow_reversal(fleet, deviation.meter_gain, deviation.meter_offset_w)
    assert "no profile" not in fleet.fetch_status(0)


def check_device_file(
    create_device: Callable[[Deviation], Device], fleet: BatteryFleet
) -> None:
    fleet.serve_batteries([create_device(IDEAL) for _ in range(SITE_COUNT)])
    follow_reversal(fleet)


def check_separate_meter(fleet: BatteryFleet) -> None:
    """The devices' own readings are useless, so only the meters can give the right power."""
    devices = [SunSpec124(Deviation(meter_gain=0), 103) for _ in range(SITE_COUNT)]
    fleet.serve_batteries(devices)
    fleet.serve_meters(
        [
            SunSpecMeter(device.inverter, 201 + index % 4)
            for index, device in enumerate(devices)
        ]
    )
    fleet.commission_fleet()
    follow_reversal(fleet)
    status = fleet.fetch_status(0)
    assert "warning" not in status, status


def check_write_rate_and_heartbeat(fleet: BatteryFleet) -> None:
    devices = serve_equal_devices(fleet, IDEAL, {"715.ControllerHb": 0})
    (fleet.directory / "slow.toml").write_text(
        'extends = "sunspec-704"\nwatchdog_s = 10\nmin_write_interval_ms = 1000\n'
    )
    fleet.options[0] += " --battery-device slow.toml"
    follow_reversal(fleet)
    # The sites first balance their secret offsets, and write more often while they ramp.
    deadline = time.monotonic() + BALANCE_TIMEOUT_S
    counts = [math.inf]
    while max(counts) > 3 * WINDOW_S:
        start_time = time.monotonic()
        assert start_time < deadline, counts
        time.sleep(WINDOW_S)
        counts = [
            sum(
                0 <= write_time - start_time < WINDOW_S
                for write_time, _ in device.inverter.setpoints
            )
            for device in devices
        ]
        assert 0 < counts[0] <= WINDOW_S + 1, counts
    assert devices[0].get_point("704.WSetRvrtTms") == 10
    assert all(device.get_point("715.ControllerHb") >= 10 for device in devices)


def check_changing_scale_factor(fleet: BatteryFleet) -> None:
    devices = serve_equal_devices(fleet, IDEAL)
    follow_reversal(fleet)
    # The change follows a write, because no client can guard the time between its read and its write.
    for exponent in (2, 0, 3):
        for device in devices:
            device.next_setpoint_scale = exponent
        fleet.wait_for_power(-1_000_000)
        assert all(device.get_point("704.WSet_SF") == exponent for device in devices)
    assert all(
        abs(power_w) <= RATING_W
        for device in devices
        for _, power_w in device.inverter.setpoints
    )


def check_latch(device: SunSpec704, options: str, fleet: BatteryFleet) -> None:
    serve_one_faulty_device(fleet, device)
    fleet.options[0] += options
    assert "FAIL sign" in fleet.commission_site(0, exit_code=1)
    fleet.start_nodes()
    fleet.hold_setpoint(3_000_000)
    fleet.wait_for_cause(0, "latched off: the metered power moves against the setpoint")
    fleet.wait_for_power(3_000_000)
    fleet.sites[0].send_signal(signal.SIGINT)
    fleet.sites[0].wait(TIMEOUT_S)
    fleet.options[0] = fleet.options[0].removesuffix(options)
    device.inverter.deviation = IDEAL
    fleet.start_site(0)
    fleet.wait_for_text(0, "latched off")
    assert device.inverter.setpoints[-1][1] == 0
    fleet.run_command("site clear-latch --data data/0")
    wait_until("site 0 discharges", lambda: device.inverter.update_power() > 100_000)
    fleet.wait_for_power(3_000_000)


def check_ignored_revert_timer(fleet: BatteryFleet) -> None:
    devices = serve_equal_devices(fleet, Deviation(ignores_revert_timer=True))
    assert "FAIL revert timer" in fleet.commission_site(0, exit_code=1)
    fleet.start_nodes()
    fleet.follow_setpoint(3_000_000)
    for index, signal_number in enumerate(
        [signal.SIGKILL, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM]
    ):
        fleet.sites[index].send_signal(signal_number)
        fleet.sites[index].wait(2 * TIMEOUT_S)
        assert (devices[index].inverter.setpoints[-1][1] == 0) == (
            signal_number != signal.SIGKILL
        )
    fleet.run_command(f"site idle {fleet.build_site_options(0)}")
    fleet.run_command(f"site idle {fleet.build_site_options(0)} --meter unresolvable")
    assert devices[0].inverter.setpoints[-1][1] == 0


def check_whole_second_timer(fleet: BatteryFleet) -> None:
    """Neither the default timeout of site 0 nor the commissioned one of the others expires."""
    devices = serve_equal_devices(fleet, Deviation(counts_whole_seconds=True))
    assert "an error from -1.00 to +0.00 s" in fleet.commission_fleet()
    (fleet.directory / "fleet/keys/0.inverter.json").unlink()
    follow_reversal(fleet)
    timeouts_s = [device.get_point("704.WSetRvrtTms") for device in devices]
    assert timeouts_s == [3, *[2] * (SITE_COUNT - 1)]


def check_timer_that_needs_its_own_write(fleet: BatteryFleet) -> None:
    """A crashed site's battery holds its power, which `ExecStopPost` leaves alone, and then reverts."""
    devices = serve_equal_devices(fleet, Deviation(needs_timer_write=True))
    follow_reversal(fleet)
    fleet.follow_setpoint(3_000_000)
    index = max(range(SITE_COUNT), key=lambda i: devices[i].inverter.update_power())
    inverter = devices[index].inverter
    fleet.sites[index].kill()
    fleet.sites[index].wait(TIMEOUT_S)
    fleet.run_command(f"site idle --after-crash {fleet.build_site_options(index)}")
    assert inverter.setpoints[-1][1] > 0
    wait_until("the battery reverts", lambda: abs(inverter.update_power()) < 1)


def check_long_watchdog_after_crash(fleet: BatteryFleet) -> None:
    devices = [SunSpec704(Deviation(min_watchdog_s=40)), Fems(IDEAL)]
    fleet.serve_batteries(devices)
    for options, device in zip(fleet.options, devices, strict=True):
        fleet.run_command(f"site idle {options}")
        device.inverter.set_power(RATING_W, 60)
        fleet.run_command(f"site idle --after-crash {options}")
        assert device.inverter.setpoints[-1][1] == 0


def check_request_gap(fleet: BatteryFleet) -> None:
    """No device file states the pause of site 0's battery."""
    device = SunSpec704(Deviation(min_request_gap_s=0.3))
    serve_one_faulty_device(fleet, device)
    assert "needs up to 0.33 s between requests" in fleet.commission_site(0)
    profile = json.loads((fleet.directory / "fleet/keys/0.inverter.json").read_text())
    assert profile["request_interval_s"] == 0.33
    fleet.start_nodes()
    fleet.wait_for_text(0, ": in service")
    log_length = len(fleet.read_log(0))
    # The other sites cannot deliver this power by themselves.
    power_w = SITE_COUNT * RATING_W - RATING_W // 2
    fleet.hold_setpoint(power_w)
    wait_until("site 0 discharges", lambda: device.inverter.update_power() > 450_000)
    fleet.wait_for_power(power_w)
    assert "WARN" not in fleet.read_log(0)[log_length:]


def check_cause(device: Device, cause: str, fleet: BatteryFleet) -> None:
    """The other sites cover for the device."""
    serve_one_faulty_device(fleet, device)
    fleet.start_nodes()
    fleet.hold_setpoint(3_000_000)
    fleet.wait_for_cause(0, cause)
    fleet.wait_for_power(3_000_000)


def check_live_limit_and_standby(fleet: BatteryFleet) -> None:
    device = SunSpec704(IDEAL, {"702.WMax": RATING_W // 1000})
    serve_one_faulty_device(fleet, device)
    fleet.start_nodes()
    fleet.follow_setpoint(3_000_000)
    device.set_point("702.WMax", 200)
    fleet.wait_for_cause(
        0, "discharging derated to 200.0 kW: the device reports a limit"
    )
    write_count = len(device.inverter.setpoints)
    fleet.wait_for_power(3_000_000)
    # Balancing the secret offsets can make the site charge, so there is no lower bound.
    setpoints_w = [power_w for _, power_w in device.inverter.setpoints[write_count:]]
    assert any(setpoints_w) and max(setpoints_w) <= 200_000, setpoints_w
    device.set_point("701.InvSt", 7)
    device.inverter.deviation = replace(IDEAL, override_w=0)
    fleet.wait_for_cause(0, "the inverter is in standby")
    fleet.wait_for_power(3_000_000)


def check_start_sequence(fleet: BatteryFleet) -> None:
    device = SunSpec704(IDEAL, {"701.InvSt": 7, "715.OpCtl": 2})
    serve_one_faulty_device(fleet, device)
    (fleet.directory / "start.toml").write_text(
        """extends = "sunspec-704"
        start = [
            { point = "704.WSetRvrt", value = 0 },
            { point = "704.WSetEnaRvrt", value = 1 },
            { point = "704.WSetRvrtTms", value = "watchdog_s" },
            { point = "715.OpCtl", value = 3, when = { point = "701.InvSt", value = 7 } },
        ]"""
    )
    fleet.options[0] += " --battery-device start.toml"
    fleet.start_site(0)
    wait_until("the site ends the standby", lambda: device.get_point("715.OpCtl") == 3)


def check_emptied_disk(fleet: BatteryFleet) -> None:
    devices = serve_equal_devices(fleet, IDEAL)
    fleet.start_nodes()
    fleet.wait_for_text(0, "limits:")
    fleet.run_command("site limits --data data/0 --min-charge 60")
    fleet.sites[0].kill()
    fleet.sites[0].wait(TIMEOUT_S)
    shutil.rmtree(fleet.directory / "data/0")
    fleet.start_site(0)
    fleet.wait_for_text(0, "limits:   60% to 100%")
    fleet.wait_for_text(0, ": in service")
    fleet.follow_setpoint(3_000_000)
    assert max(power_w for _, power_w in devices[0].inverter.setpoints) <= 0


def check_own_control(fleet: BatteryFleet) -> None:
    """Without writes the device returns to its own mode, so its power is unknown even after a drain."""
    serve_one_faulty_device(fleet, SunSpec124(IDEAL, 103))
    fleet.start_nodes()
    fleet.wait_for_text(0, ": in service")
    wait_until("status is current", lambda: fleet.fetch_uncontrolled_power() == 0)
    time.sleep(WINDOW_S)
    fleet.sites[0].terminate()
    fleet.sites[0].wait(2 * TIMEOUT_S)
    time.sleep(2 * WINDOW_S)
    wait_until(
        "status counts the rating", lambda: fleet.fetch_uncontrolled_power() == RATING_W
    )


def check_commission_beside_site(fleet: BatteryFleet) -> None:
    serve_equal_devices(fleet, IDEAL)
    fleet.start_site(0)
    fleet.wait_for_text(0, "limits:")
    process = fleet.start_command(
        f"site commission {fleet.options[0]}",
        "commission",
        {"NEXBRIDGE_SITE_DATA": "data/0"},
    )
    assert process.wait(TIMEOUT_S) == 2
    assert "data/0" in (fleet.directory / "commission.log").read_text()


def check_service_manager(fleet: BatteryFleet) -> None:
    serve_equal_devices(fleet, IDEAL)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as listener:
        listener.bind(str(fleet.directory / "notify"))
        listener.settimeout(TIMEOUT_S)
        fleet.start_site(0, {"NOTIFY_SOCKET": "notify", "WATCHDOG_USEC": "300000"})
        messages = [listener.recv(64).strip() for _ in range(4)]
        assert messages == [b"READY=1", *3 * [b"WATCHDOG=1"]]
        fleet.sites[0].send_signal(signal.SIGINT)
        wait_until("the site stops", lambda: listener.recv(64).strip() == b"STOPPING=1")


# The slowest come first.
CASES: dict[str, Callable[[BatteryFleet], None]] = {
    "slow_replies": partial(
        check_commissioned_deviation, Deviation(response_delay_s=0.3)
    ),
    "request_gap": check_request_gap,
    "whole_second_timer": check_whole_second_timer,
    "write_rate_and_heartbeat": check_write_rate_and_heartbeat,
    "slow_refresh": partial(check_commissioned_deviation, Deviation(refresh_s=1)),
    "dead_time": partial(check_commissioned_deviation, Deviation(dead_time_s=1.2)),
    "ramp_limit": partial(
        check_commissioned_deviation, Deviation(ramp_w_per_s=0.1 * RATING_W)
    ),
    "meter_offset": partial(
        check_commissioned_deviation, Deviation(meter_offset_w=3000)
    ),
    "standby_draw_and_busy_replies": partial(
        check_commissioned_deviation, Deviation(standby_w=3000, busy_share=0.03)
    ),
    "separate_meter": check_separate_meter,
    "ignored_revert_timer": check_ignored_revert_timer,
    "reversed_meter": lambda fleet: check_latch(
        SunSpec704(Deviation(meter_gain=-1)), "", fleet
    ),
    "wrapping_meter": lambda fleet: check_cause(
        SunSpec704(IDEAL, {"701.W_SF": 1}), "would wrap at 327.7 kW", fleet
    ),
    "narrow_power_register": lambda fleet: check_cause(
        SunSpec704(IDEAL, {"701.W_SF": 0}), "would wrap at 32.8 kW", fleet
    ),
    "wrong_battery_sign": lambda fleet: check_latch(
        SunSpec704(IDEAL), " --battery-sign charge-positive", fleet
    ),
    "low_gain": partial(check_deviation, Deviation(gain=0.97)),
    "low_meter": partial(check_deviation, Deviation(meter_gain=0.97)),
    "lost_first_requests": partial(check_deviation, Deviation(lost_start_s=1)),
    "short_reads_and_long_watchdog": partial(
        check_deviation, Deviation(max_read_count=60, min_watchdog_s=40)
    ),
    "whole_kilowatt_hours": partial(check_deviation, IDEAL, points={"701.TotWh_SF": 3}),
    "changing_scale_factor": check_changing_scale_factor,
    "ignored_setpoints": lambda fleet: check_cause(
        SunSpec704(Deviation(override_w=0)), "does not follow the setpoint", fleet
    ),
    # Below its assignment, an overridden device could not be told from one with a hidden limit.
    "overridden": lambda fleet: check_cause(
        SunSpec704(Deviation(override_w=700_000)), "does not follow the setpoint", fleet
    ),
    "hidden_limit": lambda fleet: check_cause(
        SunSpec704(Deviation(hidden_limit_w=200_000)), "reports no such limit", fleet
    ),
    "wrong_capacity": lambda fleet: check_cause(
        SunSpec704(IDEAL, {"713.WHRtg": 200}),
        "capacity of 200 kWh, but 2000 kWh are enrolled",
        fleet,
    ),
    "no_revert_timer": lambda fleet: check_cause(
        SunSpec704(IDEAL, {"704.WSetRvrtTms": None}),
        "704.WSetRvrtTms is not implemented",
        fleet,
    ),
    "limit_of_model_802": lambda fleet: check_cause(
        SunSpec704(IDEAL, {"802.WDisChaRteMax": 200, "802.WChaDisChaMax_SF": 3}),
        "discharging derated to 200.0 kW: the device reports a limit",
        fleet,
    ),
    "timer_that_needs_its_own_write": check_timer_that_needs_its_own_write,
    "long_watchdog_after_crash": check_long_watchdog_after_crash,
    "own_control": check_own_control,
    "live_limit_and_standby": check_live_limit_and_standby,
    "emptied_disk": check_emptied_disk,
    "sunspec_704_percent": partial(check_device_file, SunSpec704Percent),
    "sunspec_124_with_103": partial(
        check_device_file, partial(SunSpec124, model_id=103)
    ),
    "sunspec_124_with_802": partial(
        check_device_file, partial(SunSpec124, model_id=802)
    ),
    "fenecon_fems": partial(check_device_file, Fems),
    "start_sequence": check_start_sequence,
    "commission_beside_site": check_commission_beside_site,
    "service_manager": check_service_manager,
}
