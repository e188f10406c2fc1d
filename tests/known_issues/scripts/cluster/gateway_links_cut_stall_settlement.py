"""SET-8, DUR-8: a connected site saves within 30 s, and settlement needs only a gateway majority.

Trigger: the direct links between the gateways fail. All gateways and sites remain one component.
Expected: the next interval is saved within 30 s of its end.
Got: nothing is saved, while status shows 3 of 3 gateways. `--control` cuts nothing.
"""

import time

from fleet_harness import build_sites, run_script, wait_until


def check_promise(create_fleet, is_control):
    fleet = create_fleet(build_sites([50] * 6))
    fleet.start_fleet()
    fleet.hold_setpoint(2_000_000)
    fleet.wait_for_save(fleet.site_nodes, fleet.get_running_interval() - 1)
    if not is_control:
        fleet.set_network([(fleet.gateways, fleet.gateways)])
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
    late_count, status = count_late_sites(), fleet.get_best_status()
    print(status["alarms"])
    return (
        late_count > 0,
        f"{late_count} of 6 sites have not saved 30 s after the interval's end; reachable_gateways is {status['reachable_gateways']}",
    )


if __name__ == "__main__":
    run_script(check_promise)
