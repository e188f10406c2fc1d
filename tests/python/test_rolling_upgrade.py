"""Rolls a fleet under a setpoint stream forward, back, and forward through an activation.

The second release is a test build with a further protocol level.
"""

import csv
import itertools
import subprocess
import threading
import time
from bisect import bisect_right
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from running_fleet import BINARY, wait_until
from upgraded_host import GATEWAYS, SITES, Host, run_fleet

BUILD_SCRIPT = Path(__file__).parents[2] / "scripts/build-test-level"
LATE_SITE = SITES[2]
COMMANDS_W = [2_000_000, -1_500_000, 3_000_000, -2_500_000, 1_000_000, -2_000_000]
COMMAND_PERIOD_S = 4.0
RESPONSE_TIMEOUT_S = 1.0
# The first step of the power dates the trace, and follows its command by at most this.
MAX_DATING_ERROR_S = 0.5
TOLERANCE = 0.01
# The tolerance of a command of 0 W. An idle site still cancels the offset that it has estimated for its inverter.
IDLE_TOLERANCE_W = 600


@pytest.fixture(scope="module")
def test_build() -> Path:
    return Path(subprocess.check_output([BUILD_SCRIPT], text=True).strip())


@contextmanager
def stream_setpoints(host: Host) -> Iterator[list[float]]:
    """Yields the times at which it has sent the cycle of `COMMANDS_W`."""
    times_s: list[float] = []
    has_ended = threading.Event()
    command = [str(host.program), "setpoint", "-"]
    with subprocess.Popen(
        command, cwd=host.directory, env={}, stdin=subprocess.PIPE, text=True
    ) as client:

        def write_lines() -> None:
            for power_w in itertools.cycle(COMMANDS_W):
                if has_ended.wait(COMMAND_PERIOD_S):
                    return
                times_s.append(time.monotonic())
                print(f"{power_w}W", file=client.stdin, flush=True)

        writer = threading.Thread(target=write_lines)
        writer.start()
        try:
            yield times_s
        finally:
            has_ended.set()
            writer.join()
            client.kill()


def list_power_violations(trace_path: Path, times_s: list[float]) -> list[str]:
    """The batteries' total must be within the tolerance of the command, or between two during a response."""
    with trace_path.open() as file:
        samples = [
            (float(row["time_s"]), float(row["total_power_w"]))
            for row in csv.DictReader(file)
        ]
    step_s = next(time_s for time_s, power_w in samples if power_w > COMMANDS_W[0] / 2)
    starts_s = [step_s + time_s - times_s[0] for time_s in times_s]
    assert samples[-1][0] > starts_s[-1]
    violations = []
    for time_s, power_w in samples:
        if not step_s + RESPONSE_TIMEOUT_S <= time_s <= starts_s[-1]:
            continue
        commands_w = [
            COMMANDS_W[
                (bisect_right(starts_s, time_s + offset_s) - 1) % len(COMMANDS_W)
            ]
            for offset_s in (-RESPONSE_TIMEOUT_S, MAX_DATING_ERROR_S)
        ]
        tolerance_w = TOLERANCE * max(map(abs, commands_w))
        if (
            not min(commands_w) - tolerance_w
            <= power_w
            <= max(commands_w) + tolerance_w
        ):
            violations.append(f"{power_w} W at {time_s} s, expected {commands_w}")
    return violations


def roll_forward_and_back(host: Host, test_build: Path) -> None:
    assert "supports only up to level 1" in host.run_command("fleet activate 2", 2)
    old_versions = host.list_schema_versions()
    host.install_release(test_build)
    host.run_command("fleet restart --pause 1")
    wait_until("no node is behind", lambda: not host.list_nodes_behind())
    assert "1 to 2" in host.run_command("fleet versions")
    host.install_release(Path(BINARY))
    host.run_command("fleet restart --pause 1")
    wait_until(
        "every node runs the old release",
        lambda: "1 to 2" not in host.run_command("fleet versions"),
    )
    assert host.list_schema_versions() == old_versions


def activate_without_late_site(host: Host, test_build: Path) -> None:
    sites = [site for site in SITES if site != LATE_SITE]
    host.install_release(test_build)
    host.run_command(f"fleet restart --pause 1 --nodes {','.join(sites + GATEWAYS)}")
    wait_until("one site is behind", lambda: host.list_nodes_behind() == [LATE_SITE])
    assert "16.67% of the capacity" in host.run_command("fleet activate 2", 2)
    restart = [str(host.program), "fleet", "restart", "--nodes", "g1"]
    with subprocess.Popen(restart, cwd=host.directory, env={}) as process:
        time.sleep(0.2)
        host.run_command("fleet activate 2 --force")
    assert process.returncode == 0

    wait_until(
        "status shows the outdated site",
        lambda: "outdated" in host.run_command("status --unreachable"),
    )
    host.run_command("fleet end-period")
    host.wait_for_new_intervals(sites)
    status = host.fetch_site_status(LATE_SITE)
    assert "protocol level 2" in status["outdated_reason"]
    assert status["manifest_revision"] == 3
    assert abs(status["battery_power_w"]) <= IDLE_TOLERANCE_W
    assert status["reachable_site_count"] == len(SITES)
    for counter in ("malformed_datagrams", "rejected_announcements"):
        assert status["counters"][counter] == 0
    logs = [host.read_log(gateway) for gateway in GATEWAYS]
    assert all("applied the test command" in log for log in logs)
    assert f"the test lane counts {len(sites)} sites" in "".join(logs)
    for site in sites:
        assert host.query_ledger(site, "SELECT count(is_test) FROM saved") > 0


def test_fleet_keeps_its_power_and_every_interval(
    tmp_path: Path, test_build: Path
) -> None:
    host = Host(tmp_path)
    host.install_release(Path(BINARY))
    with run_fleet(host):
        host.run_command("fleet wait")
        with stream_setpoints(host) as times_s:
            wait_until("the stream has begun", lambda: len(times_s) > 1)
            roll_forward_and_back(host, test_build)
            activate_without_late_site(host, test_build)
            host.run_command(f"fleet restart --pause 1 --nodes {LATE_SITE}")
            host.run_command("fleet wait")
            host.wait_for_new_intervals(SITES)

        # After the activation, going back stops at the first site, which still obeys a stop.
        host.install_release(Path(BINARY))
        error = host.run_command("fleet restart --pause 1 --timeout 10", 2)
        assert "after 0 of 9 nodes" in error
        assert "it is outdated" in error
        host.install_release(test_build)
        log_length = len(host.read_log(SITES[0]))
        host.run_command("stop")
        wait_until(
            "the outdated site has the stop",
            lambda: "stopped the fleet" in host.read_log(SITES[0])[log_length:],
        )

    assert list_power_violations(tmp_path / "traces/power.csv", times_s) == []
    host.verify_ledgers()
