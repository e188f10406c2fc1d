"""DEV-6, DISP-1, STAT-2: the other sites cover a tripped inverter, and status states the true power.

Trigger (one fault): a `sunspec-124` inverter trips and reports the fault. Its power register keeps its last value.
`--with-energy-registers` uses `sunspec-704` instead.

Expected: the fleet delivers its command again within 10 s.
Got: the site offers the old reading as uncontrolled power, so nobody covers it, and status shows no shortfall.
Control: the register reads 0 W after the trip.
"""

import sys
import time

from harness import Fleet, SunSpec124, run_script

COMMAND_W = 3_000_000


def check_product(is_control):
    with Fleet() as fleet:
        battery, fault = fleet.batteries[0], ("701.InvSt", 6)
        if "--with-energy-registers" not in sys.argv:
            fleet.devices[0], fault = SunSpec124(battery), ("103.St", 7)
        device = fleet.devices[0]
        fleet.start_nodes()
        fleet.follow_setpoint(COMMAND_W)
        time.sleep(8)
        last_power_w = battery.get_power()
        if not is_control:
            device.read_power = lambda: last_power_w
        battery.override_w = 0
        device.set_point(*fault)
        time.sleep(40)
        power_w = fleet.get_power()
        print(
            fleet.run_command("status", check=False).stdout, fleet.fetch_site_status(0)
        )
        fleet.stop_fleet()
        _, bill_summary = fleet.compare_billed_energy(0, 500)
        return (
            power_w < 0.99 * COMMAND_W,
            f"{power_w:.0f} of {COMMAND_W} W, 40 s after the trip; {bill_summary}",
        )


run_script(check_product)
