"""No zone exceeds its limit, whichever nodes restart.

Trigger: the envelopes of two absent sites have passed to the zone's other four. All nodes are killed, and the gateways
lose their disks. The absent sites restart, while three of the four stay down and their inverters hold their power.
Expected: the zone's export stays within its limit.
Got: the absent sites get their envelopes back at once, and the zone exceeds its limit until the inverters revert.
`--control` keeps the gateways' disks.
"""

import re
import time
from collections.abc import Callable
from pathlib import Path

from fleet_harness import Fleet, Site, run_script, wait_until

LIMIT_W, COMMAND_W, REVERT_TIMEOUT_S = 3_000_000, 12_000_000, 12
ZONE_NODES = ["0", "1", "2", "3", "4", "5"]
ABSENT_NODES, DOWN_NODES = ZONE_NODES[:2], ZONE_NODES[3:]
DEVICE_PATH = (
    Path(__file__).resolve().parents[4] / "crates/battery/devices/sunspec-704.toml"
)


def check_promise(
    create_fleet: Callable[..., Fleet], is_control: bool
) -> tuple[bool, str]:
    fleet = create_fleet([Site(8000, 1000) for _ in range(12)], interval_s=300)
    device_path = fleet.directory / "slow-revert.toml"
    device = re.sub(r"(?m)^watchdog_s.*$", "", DEVICE_PATH.read_text())
    device_path.write_text(f"watchdog_s = {REVERT_TIMEOUT_S}\n{device}")
    for node in DOWN_NODES:
        fleet.node_options[node] = [f"--battery-device={device_path}"]
    fleet.start_fleet()
    fleet.run_checked(
        "fleet", "zone", "set", "north", "--sites=0-5", f"--export={LIMIT_W}W"
    )
    fleet.hold_setpoint(COMMAND_W)

    def has_power_within(low_w: float, high_w: float) -> bool:
        states = fleet.read_samples()[-1][1]
        return all(low_w < states[int(node)][0] < high_w for node in DOWN_NODES)

    wait_until(
        lambda: has_power_within(LIMIT_W / 7, LIMIT_W / 6), 60, "six sites share"
    )
    fleet.kill_nodes(ABSENT_NODES)
    wait_until(
        lambda: has_power_within(LIMIT_W / 4.3, LIMIT_W / 4), 120, "four sites share"
    )
    start_s = time.time()
    fleet.kill_nodes(list(fleet.processes))
    if not is_control:
        fleet.wipe_disks(fleet.gateways)
    fleet.start_nodes(
        fleet.gateways + [node for node in fleet.site_nodes if node not in DOWN_NODES]
    )
    wait_until(fleet.get_best_status, 30, "a gateway holds the command")
    fleet.hold_setpoint(COMMAND_W)
    wait_until(lambda: has_power_within(-1000, 1000), 60, "the inverters revert")
    samples = fleet.list_total_powers(start_s, nodes=ZONE_NODES)
    peak_w = max(power_w for _, power_w in samples)
    return peak_w > LIMIT_W, f"the zone exported up to {peak_w} of {LIMIT_W} W"


if __name__ == "__main__":
    run_script(check_promise)
