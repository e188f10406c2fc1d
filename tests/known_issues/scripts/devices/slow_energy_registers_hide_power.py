"""DISP-1, STAT-2, DEV-11: the other sites cover a battery that ignores its setpoint.

The FENECON system reports whole percentages of charge, and refreshes its energy registers every 60 s.
Trigger (one fault): a local controller holds the battery at a constant 800 kW, which the power register shows correctly.

Expected: the fleet delivers its command.
Got: the site discards the correct reading as frozen until the next refresh, and nobody covers the 800 kW.
Control: the energy registers are current.
"""

import time

from harness import Fems, Fleet, compute_violation_share, run_script, wait_until

COMMAND_W = 1_200_000


class SlowEnergyDevice(Fems):
    refresh_period_s = 60
    refresh_time = float("-inf")

    def read_energy(self):
        if time.monotonic() - self.refresh_time >= self.refresh_period_s:
            self.refresh_time, self.energy_wh = time.monotonic(), super().read_energy()
        return self.energy_wh


def check_product(is_control):
    with Fleet() as fleet:
        battery = fleet.batteries[0]
        device = fleet.devices[0] = SlowEnergyDevice(battery)
        if is_control:
            device.refresh_period_s = 0
        fleet.start_nodes()
        fleet.follow_setpoint(COMMAND_W)
        time.sleep(5)
        # The override starts just after a refresh.
        device.refresh_time = float("-inf")
        wait_until("the energy registers refresh", lambda: device.refresh_time > 0)
        battery.get_power()
        battery.override_w = 800_000
        time.sleep(20)
        share = compute_violation_share(fleet.sample_power(25), COMMAND_W)
        print(
            fleet.run_command("status", check=False).stdout, fleet.fetch_site_status(0)
        )
        return share > 0.5, (
            f"{fleet.get_power():.0f} W for {COMMAND_W} W; over 1% off for {share:.0%} of seconds 20 to 45"
        )


run_script(check_product)
