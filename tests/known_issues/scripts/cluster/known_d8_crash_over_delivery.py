"""DISP-3: a crash causes no over-delivery.

Trigger: a site that is charging to balance is killed, under a constant discharge command.
Expected: the sum of all batteries never exceeds the command by more than 3%.
Got: it exceeds it by that site's charging power. `--control` kills nothing.
"""

import time

from fleet_harness import build_sites, run_script, wait_until


def check_promise(create_fleet, is_control):
    fleet = create_fleet(
        build_sites([50, 50, 50, 35, 35, 50, 50, 50, 35, 50, 50, 50]), interval_s=300
    )
    command_w = 2_000_000
    fleet.start_fleet()
    fleet.hold_setpoint(command_w)
    peaks_w = []
    for node in ("4", "3", "8"):
        wait_until(
            lambda node=node: fleet.read_samples()[-1][1][int(node)][0] < -1_000_000,
            60,
            f"site {node} charges at over 1 MW",
        )
        start_s = time.time()
        if not is_control:
            fleet.kill_nodes([node])
        time.sleep(10)
        peaks_w.append(max(power_w for _, power_w in fleet.list_total_powers(start_s)))
    return (
        max(peaks_w) > 1.03 * command_w,
        f"peaks of {[round(100 * peak_w / command_w) for peak_w in peaks_w]} % of the command",
    )


if __name__ == "__main__":
    run_script(check_promise)
