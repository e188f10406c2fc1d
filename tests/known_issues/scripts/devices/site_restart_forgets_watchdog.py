"""A site's restart makes an idle battery count as uncontrolled power for the rest of its outage (STAT-6).

The battery of site 0 stops answering, its watchdog idles it, and status has no uncontrolled power. The site's process
then crashes and restarts at once. The battery stays idle, so `uncontrolled_w` must stay 0.
With --control, the site does not restart.
"""

import signal
import time

from harness import NO_RESPONSE, Fleet, run_script, wait_until


def check_product(is_control):
    with Fleet() as fleet:
        fleet.start_nodes()
        fleet.follow_setpoint(3_000_000)
        time.sleep(10)
        fleet.devices[0].filter_request = lambda *_: NO_RESPONSE
        time.sleep(15)
        wait_until(
            "status has no uncontrolled power",
            lambda: fleet.fetch_fleet_status()["uncontrolled_w"] == 0,
        )
        if not is_control:
            fleet.stop_site(0, signal.SIGKILL)
            fleet.start_site(0)
        time.sleep(45)
        status = fleet.fetch_fleet_status()
        return status["uncontrolled_w"] != 0, (
            f"the battery delivers {fleet.batteries[0].get_power():.0f} W; "
            f"uncontrolled_w is {status['uncontrolled_w']}; alarms: {status.get('alarms')}"
        )


run_script(check_product)
