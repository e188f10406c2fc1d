"""Checks the metrics and the example Prometheus files with promtool."""

import re
import subprocess
from pathlib import Path

from running_fleet import SITE_COUNT, TIMEOUT_S, run_fleet, wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy" / "prometheus"


def run_promtool(arguments: str, standard_input: bytes = b"") -> None:
    command = ["promtool", *arguments.split()]
    subprocess.run(
        command,
        input=standard_input,
        cwd=DEPLOY_DIRECTORY,
        timeout=TIMEOUT_S,
        check=True,
    )


def test_example_configuration_and_alert_rules_pass() -> None:
    run_promtool("check config prometheus.yml")
    run_promtool("test rules alerts_test.yml")


def test_metrics_are_valid_and_cover_the_alert_rules(tmp_path: Path) -> None:
    with run_fleet(tmp_path) as fleet:
        fleet.run_command("setpoint 2MW --once")
        fleet.wait_for_power(2_000_000)
        wait_until(
            "the first census has ended",
            lambda: b"nexbridge_links" in fleet.fetch_path("/metrics"),
        )
        metrics = fleet.fetch_path("/metrics")
    run_promtool("check metrics", metrics)
    samples = dict(
        line.split() for line in metrics.decode().splitlines() if line[0] != "#"
    )
    assert float(samples["nexbridge_commanded_power_watts"]) == 2e6
    assert abs(float(samples["nexbridge_delivered_power_watts"]) - 2e6) < 20_000
    assert float(samples["nexbridge_sites"]) == SITE_COUNT
    assert float(samples['nexbridge_setpoint_requests_total{outcome="accepted"}']) == 1
    rule_names = set(
        re.findall(r"nexbridge_\w+", (DEPLOY_DIRECTORY / "alerts.yml").read_text())
    )
    # These need a due interval, a TLS certificate and a station.
    missing_names = rule_names - {name.partition("{")[0] for name in samples}
    assert missing_names <= {
        "nexbridge_settlement_lag_intervals",
        "nexbridge_tls_certificate_expiry_timestamp_seconds",
        "nexbridge_iec104_commands_total",
        "nexbridge_iec104_gateway_reachable",
        "nexbridge_iec104_newest_command_refused",
    }


def test_critical_alarm_of_the_status_is_counted(tmp_path: Path) -> None:
    with run_fleet(tmp_path) as fleet:
        fleet.run_command("setpoint 2MW --once")
        fleet.wait_for_power(2_000_000)
        fleet.run_command("stop")
        fleet.wait_for_power(0)
        metrics = fleet.fetch_path("/metrics").decode()
    assert re.search(r"^nexbridge_critical_alarms [1-9]", metrics, re.MULTILINE)
