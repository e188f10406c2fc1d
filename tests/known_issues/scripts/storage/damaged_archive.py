"""A gateway with a truncated archive file never repairs it, and fails at every read of it.

Promises: DUR-8 (a gateway renames corrupt files and copies the log), DUR-12, DUR-7, SET-8.
Trigger: `settlement/archive/period-0.sqlite` of one stopped gateway is truncated. By `--case`:
  read      the treasurer closes period 0 through that gateway
  recovery  another gateway later starts with an empty disk, while the third has an intact log
Expected: the damaged gateway repairs its log from the others, and the empty one reaches `running`.
Got: the damaged gateway is `failed` for 5 s at each read, indefinitely. The empty gateway copies only
from it and stays `recovering`, although an intact copy runs.
Control: the file is not truncated.
"""

import os
import shutil
import signal

from fleet_harness import log_message, run_test, wait_until


def add_arguments(parser):
    parser.add_argument("--case", choices=["read", "recovery"], default="recovery")


def test_damaged_archive(fleet, options):
    fleet.create(site_count=5, period_intervals=2)
    fleet.start_all()
    fleet.require_saved(fleet.get_current_interval() + 4)
    fleet.kill_nodes("g2", signal_number=signal.SIGTERM)
    # The last receipts of period 0 follow its last header, and so are in the file of period 1.
    period = 1 if options.case == "read" else 0
    path = fleet.get_data_directory("g2") / f"settlement/archive/period-{period}.sqlite"
    if not options.control:
        os.truncate(path, path.stat().st_size // 2)
    fleet.start_nodes("g2")
    fleet.wait_until_running(fleet.gateways)

    if options.case == "read":
        results = []

        def try_close():
            results.append(fleet.close_period(0, "--url", "http://127.0.0.1:8472")[0])
            return results[-1].returncode == 0

        has_closed = wait_until(try_close, 60, 8)
        log_message(results[-1].stderr.strip())
        failure_count = sum(result.returncode != 0 for result in results)
        return (
            not has_closed,
            f"{failure_count} of {len(results)} closes through g2 failed within 60 s",
        )

    fleet.kill_nodes("g0")
    shutil.rmtree(fleet.get_data_directory("g0"))
    fleet.start_nodes("g0")
    interval = fleet.get_current_interval() + 2
    fleet.sleep_until_interval(interval + 1)
    fleet.wait_until_saved(interval, 30)
    stalled_count = sum(
        saved < interval for saved in fleet.get_saved_intervals().values()
    )
    has_recovered = wait_until(
        lambda: set(fleet.get_states().values()) == {"running"}, 45
    )
    for name in fleet.gateways:
        log_message(f"{name}: {fleet.get_settlement(name)}")
    log_message(
        f"interval {fleet.get_current_interval()}, saved {fleet.get_saved_intervals()}"
    )
    return (
        stalled_count or not has_recovered,
        (
            f"{stalled_count} of 5 sites have not saved interval {interval} 30 s after its end; "
            f"states {fleet.get_states()}"
        ),
    )


run_test(test_damaged_archive, __doc__, add_arguments)
