"""DEV-7: SIGTERM first drains the site.

The owner runs `site limits --min-charge 10` one second after the site has received SIGTERM.

Expected: the site hands over its power before it exits, so the fleet stays near 4.2 MW.
Got: the command cancels the drain. The site delivers for 60 s more, and exits at full power.
Control: no `site limits`.
"""

import time

from harness import Fleet, HarnessError, run_script

COMMAND_W = 4_200_000


def check_product(is_control):
    with Fleet() as fleet:
        fleet.start_nodes()
        fleet.follow_setpoint(COMMAND_W)
        time.sleep(5)
        fleet.sites[0].terminate()
        start_time = time.monotonic()
        samples = fleet.sample_power(1)
        if not is_control:
            fleet.run_command(
                "site", "limits", "--data", "data/0", "--min-charge", 10, check=False
            )
        while fleet.sites[0].poll() is None:
            if time.monotonic() > start_time + 90:
                raise HarnessError("site 0 has not exited 90 s after SIGTERM")
            samples += fleet.sample_power(0.2)
        duration_s = time.monotonic() - start_time
        samples += fleet.sample_power(5)
        return (
            min(samples) < 0.95 * COMMAND_W,
            f"exit after {duration_s:.0f} s; lowest fleet power {min(samples):.0f} W",
        )


run_script(check_product)
