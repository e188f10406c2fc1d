"""A schedule that a later one has replaced is never delivered.

Trigger: site 5 is down while a schedule is replaced, and the later one's key is removed. The site returns. Then g0 and g1
restart with empty disks, while g2 is down.
Expected: 0 W. Got: the replaced schedule's 2 MW. `--control` keeps the disks.
"""

import time

from fleet_harness import build_sites, run_script, wait_until

REPLACED_POWER_W = 2_000_000


def check_promise(create_fleet, is_control):
    fleet = create_fleet(build_sites([50] * 6))
    fleet.start_fleet()
    fleet.import_schedule(REPLACED_POWER_W)
    key = fleet.create_operator_key("later.key")
    fleet.run_checked("fleet", "operator", "add", key)
    fleet.kill_nodes(["5"])
    fleet.import_schedule(3_000_000, "--key=later.key")
    fleet.run_checked("fleet", "operator", "remove", key)
    wait_until(lambda: abs(fleet.get_total_power()) < 100_000, 30, "the schedule ends")
    fleet.start_nodes(["5"])
    wait_until(
        lambda: (fleet.get_best_status() or {}).get("unreachable_site_count") == 0,
        60,
        "site 5 has returned",
    )
    fleet.kill_nodes(fleet.gateways)
    if not is_control:
        fleet.wipe_disks(["g0", "g1"])
    start_s = time.time()
    fleet.start_nodes(["g0", "g1"])
    wait_until(fleet.get_best_status, 60, "a gateway holds the command")
    is_broken = wait_until(lambda: fleet.get_total_power() > 0.9 * REPLACED_POWER_W, 15)
    peak_w = max(power_w for _, power_w in fleet.list_total_powers(start_s))
    return bool(is_broken), f"the fleet has delivered up to {peak_w} W"


if __name__ == "__main__":
    run_script(check_promise)
