"""SEC-1, DISP-8: a removed key commands nothing, and a hold lasts until a valid command replaces it.

Trigger: the control room holds 3 MW through all gateways. g0 is cut off and misses the removal of a second key. A client that
still has that key sends a stop to g0. The links return.
With `--setpoint` it sends one setpoint instead, and 8 s after the links have returned, the control room reaches only g0 for 5 s.
Expected: 3 MW. Got: g0 refuses a renewal, the hold ends, and the power falls to 0 W.
Control: the removed key sends nothing.
"""

import shutil
import sys
import time

from fleet_harness import HTTP_PORT, build_sites, run_script


def check_promise(create_fleet, is_control):
    is_setpoint = "--setpoint" in sys.argv
    fleet = create_fleet(build_sites([50] * 6))
    fleet.start_fleet()
    public_key = fleet.run_checked(
        "fleet", "operator", "create-key", "second.key"
    ).strip()
    fleet.run_checked("fleet", "operator", "add", public_key)
    shutil.copytree(fleet.directory / "fleet", fleet.directory / "old-fleet")
    hold = fleet.hold_setpoint(3_000_000)
    fleet.wait_for_power(3_000_000)
    fleet.partition_nodes(["g0"])
    time.sleep(6)
    fleet.run_checked(
        "fleet", "operator", "remove", public_key, "--url", fleet.get_url("g1")
    )
    time.sleep(4)
    if not is_control:
        command = ["setpoint", "-1MW", "--once"] if is_setpoint else ["stop"]
        print(
            fleet.run_command(
                *command,
                "--fleet=old-fleet",
                "--key=second.key",
                "--url",
                fleet.get_url("g0"),
            ).stdout
        )
    time.sleep(4)
    fleet.set_network()
    if is_setpoint:
        time.sleep(8)
        fleet.set_network(
            extra_rules=[
                f"tcp dport {{ {HTTP_PORT + 1}, {HTTP_PORT + 2} }} reject with tcp reset"
            ]
        )
        time.sleep(5)
        fleet.set_network()
    time.sleep(12)
    print(fleet.read_log("setpoint"))
    return (
        hold.poll() is not None,
        f"{fleet.get_total_power()} W; hold exit code {hold.poll()}",
    )


if __name__ == "__main__":
    run_script(check_promise)
