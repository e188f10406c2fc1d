"""`history scores` omits a shortfall that `history power` lists (BRIEF-9, STAT-11).

Gateway g0 is down while 12 MW is commanded for 12 s from a fleet of 6 MW. Later in that hour, g1 and then g2 are
down for as long. A majority runs throughout. The control leaves g0 running.
"""

import time

from harness import run_scenario, wait_until


def restart_gateway(fleet, index):
    fleet.start_gateway(index)
    wait_until(
        f"g{index} holds the command",
        lambda: fleet.fetch_status(index)["holds_command"],
    )
    time.sleep(2)


def run_test(fleet, arguments):
    if time.time() % 3600 > 3480:
        time.sleep(3600 - time.time() % 3600)
    fleet.start_fleet()
    time.sleep(2)
    fleet.run_command("setpoint", "3MW", "--hold", "10s", is_required=True)
    time.sleep(4)
    if not arguments.control:
        fleet.stop_process("g0")
    start_s = fleet.get_time()
    time.sleep(3)
    fleet.run_command("setpoint", "12MW", "--hold", "12s")
    time.sleep(2)
    outage_s = fleet.get_time() - start_s
    if not arguments.control:
        restart_gateway(fleet, 0)
    for index in [1, 2]:
        fleet.stop_process(f"g{index}")
        time.sleep(outage_s)
        restart_gateway(fleet, index)
    rows = fleet.read_history("power")
    deviation_j = sum(
        abs(int(row["shortfall_w"] or row["commanded_w"])) for row in rows
    )
    expected_score = 1 - deviation_j / sum(abs(int(row["commanded_w"])) for row in rows)
    fleet.run_command("history", "scores")
    score = float(fleet.read_history("scores")[-1]["score"])
    return (
        score > expected_score + 0.1,
        f"score {score}, whereas `history power` gives {expected_score:.3f}",
    )


run_scenario(run_test)
