"""The hourly score counts an expired setpoint for as long as the gateway majority is absent (STAT-11).

One setpoint of 3 MW lasts 15 s. Two of three gateways are killed 4 s before it expires, and return 40 s later.
Gateway g0 runs throughout and records the expiry. The control kills them 5 s after the expiry.
"""

import time

from harness import run_scenario, wait_until

EXPECTED_WH = 3e6 * 15 / 3600


def run_test(fleet, arguments):
    fleet.start_fleet()
    time.sleep(3)
    fleet.run_command("setpoint", "3MW", "--once", "--hold", "15s", is_required=True)
    time.sleep(20 if arguments.control else 11)
    for name in ["g1", "g2"]:
        fleet.stop_process(name)
    time.sleep(40)
    for index in [1, 2]:
        fleet.start_gateway(index)
    wait_until("g0 holds the command", lambda: fleet.fetch_status()["holds_command"])
    time.sleep(5)
    fleet.run_command("history", "scores")
    fleet.run_command("history", "events")
    power_wh = (
        sum(abs(int(row["commanded_w"])) for row in fleet.read_history("power")) / 3600
    )
    scored_wh = sum(int(row["commanded_wh"]) for row in fleet.read_history("scores"))
    return scored_wh > 1.25 * EXPECTED_WH, (
        f"signed {EXPECTED_WH:.0f} Wh, `history power` {power_wh:.0f} Wh, `history scores` {scored_wh} Wh"
    )


run_scenario(run_test)
