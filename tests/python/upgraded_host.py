"""A fleet on one host whose binary a test replaces."""

import csv
import json
import shutil
import sqlite3
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from running_fleet import SITES_HEADER, reserve_ports, wait_until

SITES = [str(site) for site in range(6)]
GATEWAYS = ["g0", "g1", "g2"]
INTERVAL_S = 10
COMMAND_TIMEOUT_S = 600


@dataclass
class Host:
    directory: Path

    @property
    def program(self) -> Path:
        return self.directory / "nexbridge"

    def install_release(self, binary: Path) -> None:
        Path(shutil.copy(binary, self.directory / "download")).replace(self.program)

    def run_command(self, arguments: str, expected_code: int = 0) -> str:
        """Returns standard output, or standard error if a failure is expected."""
        process = subprocess.run(
            [self.program, *arguments.split()],
            cwd=self.directory,
            env={},
            timeout=COMMAND_TIMEOUT_S,
            capture_output=True,
            text=True,
            check=False,
        )
        assert process.returncode == expected_code, f"{arguments}: {process.stderr}"
        return process.stderr if expected_code else process.stdout

    def fetch_site_status(self, site: str) -> Any:
        arguments = f"site status --json --data fleet/data/{site}"
        return json.loads(self.run_command(arguments))

    def list_nodes_behind(self) -> list[str]:
        _, _, table = self.run_command("fleet versions").partition("\nBEHIND")
        return [line.split()[0] for line in table.splitlines()[1:]]

    def export_ledger(self, site: str, content: str) -> str:
        return self.run_command(
            f"ledger export --data fleet/data/{site} --content {content}"
        )

    def verify_ledgers(self) -> None:
        """Every site has saved each interval from the log's first on, and all signatures and copies match."""
        first_intervals = set()
        for site in SITES:
            rows = csv.DictReader(self.export_ledger(site, "positions").splitlines())
            saved = [int(row["interval"]) for row in rows if row["is_saved"] == "true"]
            assert saved == list(range(saved[0], self.count_saved_intervals(site)))
            first_intervals.add(saved[0])
        assert len(first_intervals) == 1
        ledgers = " ".join(f"fleet/data/{site}" for site in SITES)
        self.run_command(f"ledger verify --manifest fleet/fleet.manifest {ledgers}")

    def count_saved_intervals(self, site: str) -> int:
        interval = self.query_ledger(site, "SELECT max(interval) FROM saved")
        return 0 if interval is None else int(interval) + 1

    def wait_for_new_intervals(self, sites: list[str]) -> None:
        """Waits until each of `sites` has saved an interval that has not ended yet."""
        expected_count = max(map(self.count_saved_intervals, SITES)) + 2
        wait_until(
            f"the sites {sites} have saved {expected_count} intervals",
            lambda: min(map(self.count_saved_intervals, sites)) >= expected_count,
        )

    def query_ledger(self, site: str, query: str) -> Any:
        uri = f"file:{self.directory}/fleet/data/{site}/ledger.sqlite?mode=ro"
        with closing(sqlite3.connect(uri, uri=True)) as connection:
            return connection.execute(query).fetchone()[0]

    def list_schema_versions(self) -> list[int]:
        return [self.query_ledger(site, "PRAGMA user_version") for site in SITES]

    def read_log(self, node: str) -> str:
        return (self.directory / f"fleet/logs/{node}.log").read_text()


@contextmanager
def run_fleet(host: Host) -> Iterator[None]:
    rows = (f"{site},2000,1000,1000,50,90\n" for site in SITES)
    (host.directory / "sites.csv").write_text(SITES_HEADER + "".join(rows))
    with ExitStack() as stack:
        port = reserve_ports(stack)
        host.run_command(
            f"fleet init --sites sites.csv --settlement-interval {INTERVAL_S} "
            f"--mesh-port {port} --http-port {port} --battery-port {port + len(GATEWAYS)}"
        )
        plan_path = host.directory / "fleet/launch.json"
        plan = json.loads(plan_path.read_text())
        plan["processes"]["battery"]["extra_arguments"] = [
            f"--output={host.directory}/traces",
            f"--state={host.directory}/battery.state",
        ]
        plan_path.write_text(json.dumps(plan))
        stack.callback(host.run_command, "fleet down")
        host.run_command("fleet up")
        wait_until(
            "every site has a ledger with a saved interval",
            lambda: all(
                "saved until" in host.fetch_site_status(site)["settlement"]
                for site in SITES
            ),
        )
        yield
