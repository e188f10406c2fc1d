"""A plain setpoint overrides the offsets until its hold ends.

Trigger: no client reaches a gateway for 12 s, while one holds -2 MW and another sends 10 offsets a second.
Expected: the hold continues afterward. Got: an offset precedes its renewal, and supersedes it. `--control` sends no offsets.
"""

import subprocess
import time

from fleet_harness import HTTP_PORT, build_sites, run_script

OFFSET_PERIOD_S = 0.1


def check_promise(create_fleet, is_control):
    fleet = create_fleet(build_sites([50] * 6))
    fleet.start_fleet()
    hold = fleet.hold_setpoint(-2_000_000)
    fleet.wait_for_power(-2_000_000)
    offsets = fleet.start_client(
        "offsets", "setpoint", "-", "--offset", stdin=subprocess.PIPE, text=True
    )
    outage_rule = f"tcp dport {HTTP_PORT}-{HTTP_PORT + 2} reject with tcp reset"
    for rules, duration_s in [([], 2), ([outage_rule], 12), ([], 8)]:
        fleet.set_network(extra_rules=rules)
        for index in range(round(duration_s / OFFSET_PERIOD_S)):
            if not is_control:
                print(f"{1_000 + index}kW", file=offsets.stdin, flush=True)
            time.sleep(OFFSET_PERIOD_S)
    return hold.poll() is not None, f"the fleet delivers {fleet.get_total_power()} W"


if __name__ == "__main__":
    run_script(check_promise)
