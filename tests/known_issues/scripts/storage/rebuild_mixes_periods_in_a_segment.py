"""After `fleet rebuild-log`, the segments of period 0 hold the receipts of all periods before the rebuild.

Goal: the files of a closed period may move to cold storage. docs/gateway-log.md names this exception.
Trigger: all gateways lose their disks, the log is rebuilt, and the files of period 0 move to cold storage.
Expected: a later period still closes.
Got: `ledger close` times out until the files return.
Control: the log is not rebuilt.
"""

from fleet_harness import HarnessError, require_condition, run_test

# Its receipts are filed after the deadline of period 0, so only a rebuild puts them in that period's segment.
LATER_PERIOD = 12


def list_first_segments(fleet, gateway):
    settlement_directory = fleet.get_data_directory(gateway) / "settlement"
    return list(settlement_directory.glob("*/period-0.*.segment"))


def is_first_period_archived(fleet):
    return all(
        {path.parent.name for path in list_first_segments(fleet, name)} == {"archive"}
        for name in fleet.gateways
    )


def rebuild_log(fleet):
    fleet.erase_disks(*fleet.gateways)
    fleet.start_nodes(*fleet.gateways)
    require_condition(
        lambda: "data_lost" in fleet.get_states().values(), 60, "state `data_lost`"
    )
    fleet.run_command("fleet", "rebuild-log")
    fleet.wait_until_running(fleet.gateways)


def test_cold_storage(fleet, options):
    fleet.create(site_count=4, interval_s=3, period_intervals=1)
    fleet.start_all()
    fleet.require_saved(LATER_PERIOD + 3)
    if not options.control:
        rebuild_log(fleet)
    require_condition(
        lambda: is_first_period_archived(fleet), 120, "period 0 in every archive"
    )
    _, expected_rows = fleet.close_period(LATER_PERIOD)
    if not expected_rows:
        raise HarnessError(f"period {LATER_PERIOD} does not close before the move")
    for name in fleet.gateways:
        for path in list_first_segments(fleet, name):
            path.with_name("period-0.offline").touch()
            path.unlink()
    result, rows = fleet.close_period(LATER_PERIOD)
    summary = f"the close of period {LATER_PERIOD} has {len(rows)} rows, expected {len(expected_rows)}"
    return not rows, f"{summary}; {result.stderr}"


run_test(test_cold_storage, __doc__)
