"""SET-8, DUR-8: settlement needs only a gateway majority, and a connected site saves within 30 s.

Trigger: g2 is down, and the machine of g1 reboots with its disk intact.
Expected: the next interval is saved within 30 s of its end. Got: nothing is saved until g2 returns.
`--control` restarts g1 without a reboot.
"""

import time

from fleet_harness import build_sites, run_script, wait_until


def check_promise(create_fleet, is_control):
    fleet = create_fleet(build_sites([50] * 6))
    fleet.start_fleet()
    fleet.hold_setpoint(2_000_000)
    fleet.wait_for_save(fleet.site_nodes, fleet.get_running_interval() - 1)
    fleet.kill_nodes(["g1", "g2"])
    if not is_control:
        fleet.reboot_machines(["g1"])
    fleet.start_nodes(["g1"])
    time.sleep(5)
    interval = fleet.get_running_interval()

    def count_late_sites():
        return sum(
            fleet.get_saved_interval(node) < interval for node in fleet.site_nodes
        )

    wait_until(
        lambda: count_late_sites() == 0,
        fleet.get_interval_start(interval + 1) + 30 - time.time(),
    )
    late_count = count_late_sites()
    return (
        late_count > 0,
        f"{late_count} of 6 sites have not saved 30 s after the interval's end, at {fleet.get_total_power()} W",
    )


if __name__ == "__main__":
    run_script(check_promise)
