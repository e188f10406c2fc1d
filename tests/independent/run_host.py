"""Runs one host's nodes, applies the plan's faults to them, and logs each change of their saved records."""

import csv
import shutil
import signal
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from threading import Thread

from event_log import EventLog
from plan import GATEWAYS, Fault, Plan
from product import build_command, try_command

RECORD_COLUMNS = (
    "sequence",
    "peer",
    "interval",
    "counterparty",
    "energy_mwh",
    "money_picos",
)


@dataclass
class Host:
    plan: Plan
    index: int
    directory: Path
    data_directory: Path
    output_directory: Path
    log: EventLog
    processes: dict[str, "subprocess.Popen[bytes]"] = field(default_factory=dict)
    saved: dict[str, set[tuple[str, ...]]] = field(default_factory=dict)

    def select_local(self, nodes: list[str]) -> list[str]:
        return [node for node in nodes if self.plan.get_host(node) == self.index]

    def start_node(self, node: str) -> None:
        if node in GATEWAYS:
            options = [
                "gateway",
                f"--manifest={self.directory}/fleet/fleet.manifest",
                f"--http={self.plan.get_http_address(node)}",
                f"--tls-certificate={self.directory}/tls.pem",
                f"--tls-key={self.directory}/tls.key",
                f"--token-file={self.directory}/token",
            ]
        else:
            options = [
                "site",
                f"--manifest={self.directory}/fleet/manifests/{node}.manifest",
            ]
            options += self.plan.get_battery_options(int(node))
        command = build_command(
            *options,
            f"--key={self.directory}/keys/{node}.key",
            f"--data={self.data_directory / node}",
            f"--listen={self.plan.get_mesh_address(node)}",
        )
        with (self.output_directory / f"{node}.log").open("a") as file:
            self.processes[node] = subprocess.Popen(command, stdout=file, stderr=file)

    def kill_node(self, node: str) -> None:
        if process := self.processes.pop(node, None):
            if process.poll() is not None:
                self.log.write_event(
                    "unplanned_exit", node=node, code=process.returncode
                )
            process.kill()
            process.wait()

    def export_content(self, site: str, content: str) -> str:
        return try_command(
            "ledger",
            "export",
            f"--data={self.data_directory / site}",
            f"--content={content}",
        ).stdout

    def read_saved_records(self, site: str) -> set[tuple[str, ...]]:
        rows = csv.DictReader(self.export_content(site, "records").splitlines())
        return {
            tuple(row[name] for name in RECORD_COLUMNS)
            for row in rows
            if row["is_saved"] == "true"
        }

    def watch_ledgers(self) -> None:
        while self.log.get_time() < self.plan.end_s - 3:
            start_s = self.log.get_time()
            for site in self.select_local(self.plan.sites):
                records = self.read_saved_records(site)
                if added := records - self.saved.setdefault(site, set()):
                    self.log.write_event("saved", site=site, records=sorted(added))
                    self.saved[site] |= added
            self.log.sleep_until(start_s + 2)

    def set_partition(self, fault: Fault, is_active: bool) -> None:
        """Routes the other side's addresses to the loopback device, which drops their packets. Needs root."""
        side = {self.plan.get_host(node) for node in fault.nodes}
        for index, address in enumerate(self.plan.host_addresses):
            if (index in side) != (self.index in side):
                subprocess.run(
                    [
                        "ip",
                        "route",
                        "add" if is_active else "del",
                        address,
                        "dev",
                        "lo",
                        "metric",
                        str(self.plan.first_port),
                    ],
                    check=True,
                )

    def apply_fault(self, fault: Fault, is_active: bool, down_nodes: set[str]) -> None:
        if fault.action == "partition":
            return self.set_partition(fault, is_active)
        for node in self.select_local(fault.nodes):
            data, copy = self.data_directory / node, self.data_directory / f"{node}.old"
            if fault.action == "pause":
                self.processes[node].send_signal(
                    signal.SIGSTOP if is_active else signal.SIGCONT
                )
            elif is_active:
                self.kill_node(node)
                if fault.action == "kill":
                    shutil.rmtree(copy, ignore_errors=True)
                    shutil.copytree(
                        data,
                        copy,
                        ignore=shutil.ignore_patterns("*.sock*"),
                    )
                elif node not in down_nodes:
                    shutil.rmtree(data)
                    if fault.action == "rollback" and copy.exists():
                        copy.rename(data)
            elif node not in down_nodes:
                self.start_node(node)

    def list_down_nodes(self, time_s: float) -> set[str]:
        faults = [
            f
            for f in self.plan.faults
            if f.action == "kill" and f.start_s <= time_s < f.end_s
        ]
        return {node for fault in faults for node in fault.nodes}

    def run_plan(self) -> None:
        """After a power loss, call it again outside the plan's pauses, wipes and partitions."""
        self.log.sleep_until(0)
        start_s = self.log.get_time()
        for site in self.select_local(self.plan.sites):
            if (self.data_directory / site).exists():
                self.log.write_event(
                    "crash_image",
                    site=site,
                    records=sorted(self.read_saved_records(site)),
                )
        for node in self.select_local(GATEWAYS + self.plan.sites):
            if node not in self.list_down_nodes(start_s):
                self.start_node(node)
        self.log.write_event("host_start", host=self.index)
        watcher = Thread(target=self.watch_ledgers, daemon=True)
        watcher.start()
        edges = [(f.start_s, True, f) for f in self.plan.faults] + [
            (f.end_s, False, f) for f in self.plan.faults
        ]
        for second in range(int(start_s) + 1, self.plan.end_s):
            self.log.sleep_until(second)
            for time_s, is_active, fault in edges:
                if time_s == second:
                    self.apply_fault(fault, is_active, self.list_down_nodes(second))
            self.log.write_event("heartbeat", host=self.index)
        watcher.join()
        for site in self.select_local(self.plan.sites):
            for content in ("records", "positions"):
                (self.output_directory / f"{site}.{content}.csv").write_text(
                    self.export_content(site, content)
                )

    def kill_nodes(self) -> None:
        for node in list(self.processes):
            self.kill_node(node)
