"""Builds the tarball, and runs its binaries and units outside the checkout."""

import json
import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from running_fleet import HOST, SITES_HEADER, TIMEOUT_S, reserve_ports

BUILD_SCRIPT = Path(__file__).parents[2] / "packaging/build-packages"


@pytest.fixture(scope="module")
def prefix(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("package")
    subprocess.run([BUILD_SCRIPT, directory], check=True)
    [tarball] = directory.glob("*.tar.gz")
    command = ["tar", "--extract", "--strip-components", "1", "--file", tarball.name]
    subprocess.run(command, cwd=directory, check=True)
    return directory


def run_service(command: str, directory: Path) -> None:
    """Runs `command` as systemd would, until it is ready and has served the watchdog."""
    address = directory / "notify"
    address.unlink(missing_ok=True)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(address))
        manager.settimeout(TIMEOUT_S)
        environment = {"NOTIFY_SOCKET": str(address), "WATCHDOG_USEC": "300000"}
        script = f"WATCHDOG_PID=$$ exec {command}"
        with subprocess.Popen(
            script, shell=True, cwd=directory, env=environment
        ) as process:
            try:
                messages = [manager.recv(100).strip() for _ in range(3)]
                assert messages == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]
            finally:
                process.kill()


def test_packaged_demo_writes_a_report_in_any_directory(prefix: Path) -> None:
    command = ["bin/nexbridge", "demo", "--sites", "8", "--duration", "5"]
    command += ["--output", "results"]
    demo = subprocess.run(
        command, cwd=prefix, env={}, timeout=2 * TIMEOUT_S, check=False
    )
    report = json.loads((prefix / "results/report.json").read_text())
    rules = [rule for promise in report["promises"] for rule in promise["rules"]]
    failures = {rule["name"] for rule in rules if rule["verdict"] == "fail"}
    # These rules allow a setpoint 0.3 s, which a shared test machine cannot guarantee.
    assert failures <= {"calm_tolerance", "lost_share"}
    assert demo.returncode == int(bool(failures))
    assert "<svg" in (prefix / "results/report.html").read_text()
    documents = prefix / "share/doc/nexbridge"
    assert (documents / "docs/site-owner.md").is_file()
    assert (documents / "docs/images/dashboard.png").is_file()
    assert (documents / "deploy/prometheus/alerts.yml").is_file()


def test_packaged_units_are_valid(prefix: Path, tmp_path: Path) -> None:
    units = list((prefix / "lib/systemd/system").iterdir())
    assert len(units) == 3
    for unit in units:
        text = re.sub(
            "=(-?)nexbridged", rf"=\1{prefix}/bin/nexbridged", unit.read_text()
        )
        (tmp_path / unit.name).write_text(text)
        command = ["systemd-analyze", "verify", str(tmp_path / unit.name)]
        result = subprocess.run(command, capture_output=True, text=True, check=True)
        assert "nexbridge" not in result.stderr


@pytest.fixture
def port() -> Iterator[int]:
    with ExitStack() as stack:
        yield reserve_ports(stack)


def test_units_start_the_daemon_report_readiness_and_idle_a_crashed_site(
    prefix: Path, port: int, tmp_path: Path
) -> None:
    rows = "".join(f"{site_id},2000,500,1000,50,90\n" for site_id in range(6))
    (tmp_path / "sites.csv").write_text(SITES_HEADER + rows)
    bundle = tmp_path / "fleet/hosts" / HOST
    initialization = (
        f"{prefix}/bin/nexbridge fleet init --sites sites.csv --gateways 1 --hosts {HOST} "
        f"--mesh-port {port} --http-port {port} --battery-port {port + 1} "
        f"--install-directory {bundle} --install-program {prefix}/bin/nexbridge"
    )
    subprocess.run(initialization.split(), cwd=tmp_path, check=True)

    def read_command(unit_name: str, key: str, instance: str) -> str:
        text = (bundle / f"systemd/nexbridge@{unit_name}.service").read_text()
        [command] = re.findall(f"(?m)^{key}=-?(.*)$", text)
        return str(command.replace("%i", instance))

    with ExitStack() as services:
        battery_command = read_command("battery", "ExecStart", "battery").split()
        battery = services.enter_context(subprocess.Popen(battery_command))
        services.callback(battery.kill)
        station = f"iec104 --listen {HOST}:{port + 9} --url http://{HOST}:{port}"
        for command in [
            read_command("", "ExecStart", "g0"),
            read_command("", "ExecStart", "0"),
            f"{prefix}/bin/nexbridged {station}",
        ]:
            assert command.startswith(f"{prefix}/bin/nexbridged ")
            run_service(command, tmp_path)
        for instance, result, expected_output in [
            ("0", "signal", b"the battery's watchdog returns it to 0 W\n"),
            ("0", "success", b""),
            ("g0", "signal", b""),
        ]:
            cleanup = read_command("", "ExecStopPost", instance).split()
            output = subprocess.check_output(cleanup, env={"SERVICE_RESULT": result})
            assert output == expected_output
