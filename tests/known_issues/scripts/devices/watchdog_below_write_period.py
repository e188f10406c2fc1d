"""DISP-1, STAT-1, BRIEF-9, DEV-3: the watchdog is raised to nine response times; a shortfall is never hidden.

A SunSpec device starts to take 0.3 s per response after the site has connected. With `--address-file`, it is that slow
from the start, and its device file has plain addresses instead of SunSpec names.

Expected: from 15 s after the change, the fleet holds 4.8 MW.
Got: the revert timer stays at 1 s and expires between writes, so the site's power is missing 17 to 28% of the time.
The site is in service without a cause, and status shows no alarm.
Control: the SunSpec device is that slow from the start.
"""

import sys
import time

from harness import Fleet, run_script

COMMAND_W = 4_800_000


def build_device_file(device):
    def format_point(name, point_type, scale_name=None):
        scale_field = (
            f", scale_address = {device.get_address(scale_name)}" if scale_name else ""
        )
        return f'{{ address = {device.get_address(name)}, type = "{point_type}"{scale_field} }}'

    return f"""
        setpoint = [
            {{ point = {format_point("704.WSetEna", "uint16")}, value = 1 }},
            {{ point = {format_point("704.WSetMod", "uint16")}, value = 1 }},
            {{ point = {format_point("704.WSet", "int32", "704.WSet_SF")}, value = "power" }},
        ]
        start = [{{ point = {format_point("704.WSetRvrtTms", "uint32")}, value = "watchdog_s" }}]
        power = [{format_point("701.W", "int16", "701.W_SF")}]
        discharged_energy = [{format_point("701.TotWhInj", "uint64")}]
        charged_energy = [{format_point("701.TotWhAbs", "uint64")}]
        charge_percent = [{format_point("713.SoC", "uint16", "713.Pct_SF")}]
    """


def check_product(is_control):
    def delay_response(*_):
        time.sleep(0.3)

    has_address_file = "--address-file" in sys.argv and not is_control
    with Fleet() as fleet:
        device = fleet.devices[0]
        if has_address_file:
            (fleet.directory / "device.toml").write_text(build_device_file(device))
            fleet.extra_options[0] = ["--battery-device", "device.toml"]
        if is_control or has_address_file:
            device.filter_request = delay_response
        fleet.start_nodes()
        fleet.follow_setpoint(COMMAND_W)
        device.filter_request = delay_response
        time.sleep(15)
        samples, statuses = [], []
        for _ in range(40):
            samples += fleet.sample_power(1)
            statuses.append(fleet.fetch_fleet_status())
        share = sum(power_w < 0.95 * COMMAND_W for power_w in samples) / len(samples)
        print(fleet.fetch_site_status(0), fleet.read_log(0))
        return share > 0.02, (
            f"{share:.0%} of 40 s over 5% short; mean true power {sum(samples) / len(samples):.0f} W, "
            f"mean delivered_w {sum(status['delivered_w'] for status in statuses) / len(statuses):.0f}, "
            f"{sum(bool(status['alarms']) for status in statuses)} samples with an alarm; "
            f"revert timer {device.get_point('704.WSetRvrtTms')} s"
        )


run_script(check_product)
