"""A rebuild loses an ended period's receipts of a member that went down before the period's end.

Promises: DUR-10, SET-16, and docs/gateway-log.md: "An ended period therefore closes as before, whoever is
absent or removed".
Trigger: a site fails in the middle of period 0. After that period has ended and has been closed with
`--final`, the gateways lose their disks and the log is rebuilt.
Expected: the same close as before the rebuild.
Control: the site fails after it has saved the last interval of period 0.
"""

import time

from fleet_harness import log_message, require_condition, run_test

PERIOD_INTERVAL_COUNT = 5
ABSENT_SITE = "3"


def close_period(fleet, label, *arguments):
    result, rows = fleet.close_period(0, "--final", *arguments)
    log_message(
        f"{label}: exit code {result.returncode}\n{result.stdout}{result.stderr}"
    )
    return rows


def test_rebuild(fleet, options):
    fleet.create(site_count=6, period_intervals=PERIOD_INTERVAL_COUNT)
    fleet.start_all("4MW")
    fleet.require_saved(PERIOD_INTERVAL_COUNT - (1 if options.control else 2))
    time.sleep(3)
    fleet.kill_nodes(ABSENT_SITE)
    running_sites = [site for site in fleet.sites if site != ABSENT_SITE]
    fleet.require_saved(PERIOD_INTERVAL_COUNT + 1, running_sites)
    time.sleep(3)
    expected_rows = close_period(fleet, "before the rebuild")

    fleet.erase_disks(*fleet.gateways)
    fleet.start_nodes(*fleet.gateways)
    require_condition(
        lambda: "data_lost" in fleet.get_states().values(), 40, "state `data_lost`"
    )
    fleet.run_command("fleet", "rebuild-log")
    fleet.wait_until_running(fleet.gateways)
    time.sleep(5)
    rows = close_period(fleet, "after the rebuild")
    close_period(fleet, "with --accept, as that close advises", "--accept", ABSENT_SITE)
    expected_row, row = expected_rows[ABSENT_SITE], rows.get(ABSENT_SITE)
    return (
        rows != expected_rows,
        f"site {ABSENT_SITE} before: {expected_row}; after: {row}",
    )


run_test(test_rebuild, __doc__)
