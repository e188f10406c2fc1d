"""Runs one host's nodes, applies the plan's faults to them, and logs each change of their saved records."""

import csv
import json
import os
import shutil
import signal
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from threading import Thread

from event_log import EventLog, read_events
from plan import GATEWAYS, GRID_METER_UNIT_ID, LIES, Fault, Plan
from product import build_command, try_command

RECORD_COLUMNS = (
    "sequence",
    "peer",
    "interval",
    "counterparty",
    "energy_mwh",
    "money_picos",
)

PARTITION_ROUTING_TABLE = 100
NEIGHBOR_QUERY_TIME_S = 4


def copy_durably(source: str, destination: str) -> None:
    shutil.copy2(source, destination)
    with open(destination, "rb") as file:
        os.fsync(file.fileno())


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

    def install_credentials(self, node: str) -> tuple[Path, Path]:
        """Returns the node's current key and fleet directories. A new key gets the inverter's profile."""
        for index, fault in enumerate(self.plan.enrollments):
            if node in fault.nodes and fault.end_s <= self.log.get_time():
                for path in self.directory.glob(f"keys/{node}.inverter.json"):
                    shutil.copy(path, self.directory / "new-keys")
                return self.directory / "new-keys", self.directory / f"fleet-{index}"
        return self.directory / "keys", self.directory / "fleet"

    def start_node(self, node: str, lie: str = "") -> None:
        key_directory, fleet_directory = self.install_credentials(node)
        if node in GATEWAYS:
            options = [
                "gateway",
                f"--manifest={fleet_directory}/fleet.manifest",
                f"--http={self.plan.get_http_address(node)}",
                f"--tls-certificate={self.directory}/tls.pem",
                f"--tls-key={self.directory}/tls.key",
                f"--token-file={self.directory}/token",
            ]
            if self.plan.profile != "upgrade":
                options += [
                    f"--grid-meter={self.plan.control_address}:{self.plan.get_battery_port(0)}",
                    f"--grid-meter-unit={GRID_METER_UNIT_ID}",
                ]
        else:
            options = [
                "site",
                f"--manifest={fleet_directory}/manifests/{node}.manifest",
            ]
            options += self.plan.get_battery_options(int(node))
        command = build_command(
            *options,
            f"--key={key_directory}/{node}.key",
            f"--data={self.data_directory / node}",
            f"--listen={self.plan.get_mesh_address(node)}",
        )
        if lie:
            command[0] = os.environ["NEXBRIDGE_DISHONEST_BINARY"]
        with (self.output_directory / f"{node}.log").open("a") as file:
            self.processes[node] = subprocess.Popen(
                command, stdout=file, stderr=file, env=os.environ | {"LIE": lie}
            )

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

    def log_neighbors(self, site: str) -> None:
        """The product chooses the gateways' links, so the plan lacks them."""
        process = try_command(
            "site", "status", f"--data={self.data_directory / site}", "--json"
        )
        if process.returncode == 0:
            peers = [link["peer"] for link in json.loads(process.stdout)["links"]]
            self.log.write_event("neighbors", site=site, peers=peers)

    def watch_ledgers(self) -> None:
        if self.log.get_time() < NEIGHBOR_QUERY_TIME_S:
            self.log.sleep_until(NEIGHBOR_QUERY_TIME_S)
            for site in self.select_local(self.plan.sites):
                self.log_neighbors(site)
        while self.log.get_time() < self.plan.end_s - 3:
            start_s = self.log.get_time()
            for site in self.select_local(self.plan.sites):
                records = self.read_saved_records(site)
                if added := records - self.saved.setdefault(site, set()):
                    self.log.write_event("saved", site=site, records=sorted(added))
                    self.saved[site] |= added
            self.log.sleep_until(start_s + 2)

    def set_partition(self, fault: Fault, is_active: bool) -> None:
        """Routes this fleet's datagrams for the other side to the loopback device, which drops them. Needs root."""
        side = {self.plan.get_host(node) for node in fault.nodes}
        if self.plan.is_partition_one_way and self.index not in side:
            return
        ports = "-".join(
            self.plan.get_mesh_address(node).partition(":")[2]
            for node in (GATEWAYS[0], self.plan.sites[-1])
        )
        commands = ["route replace default dev lo"] + [
            f"rule {'add' if is_active else 'del'} to {address} ipproto udp dport {ports}"
            for index, address in enumerate(self.plan.host_addresses)
            if (index in side) != (self.index in side)
        ]
        for command in commands:
            subprocess.run(
                f"ip {command} table {PARTITION_ROUTING_TABLE}".split(), check=True
            )

    def start_fault(self, fault: Fault) -> None:
        if fault.action == "partition":
            return self.set_partition(fault, True)
        killed_nodes = self.list_affected_nodes(fault.start_s, ("kill",))
        for node in self.select_local(fault.nodes):
            data, copy = self.data_directory / node, self.directory / "old-disks" / node
            if fault.action == "pause":
                self.signal_node(node, signal.SIGSTOP)
                continue
            self.kill_node(node)
            if fault.action == "kill":
                shutil.rmtree(copy, ignore_errors=True)
                shutil.copytree(data, copy, ignore=shutil.ignore_patterns("*.sock*"))
            elif fault.action in ("wipe", "rollback") and node not in killed_nodes:
                # A concurrent `ledger export` can create a file while the directory is being deleted.
                lost = data.rename(f"{data}.lost-{fault.start_s}")
                shutil.rmtree(lost, ignore_errors=True)
                if fault.action == "rollback" and copy.exists():
                    shutil.copytree(copy, data, copy_function=copy_durably)

    def end_fault(self, fault: Fault) -> None:
        if fault.action == "partition":
            self.set_partition(fault, False)
        elif fault.action == "pause":
            for node in fault.nodes:
                self.signal_node(node, signal.SIGCONT)

    def apply_faults(self, time_s: int) -> None:
        for fault in self.plan.faults:
            if fault.start_s == time_s:
                self.start_fault(fault)
            elif fault.end_s == time_s:
                self.end_fault(fault)

    def signal_node(self, node: str, signal_number: int) -> None:
        if process := self.processes.get(node):
            process.send_signal(signal_number)

    def list_affected_nodes(
        self, time_s: float, actions: tuple[str, ...]
    ) -> dict[str, str]:
        """Returns the action by node, for the faults of `actions` that are active at `time_s`."""
        return {
            node: fault.action
            for fault in self.plan.faults
            if fault.action in actions and fault.start_s <= time_s < fault.end_s
            for node in fault.nodes
        }

    def start_due_nodes(self, time_s: int) -> None:
        down_nodes = self.list_affected_nodes(
            time_s, ("kill", "pause", "wipe", "rollback", "add", "rekey")
        )
        lies = self.list_affected_nodes(time_s, LIES)
        for node in self.select_local(GATEWAYS + self.plan.sites):
            if node not in down_nodes and node not in self.processes:
                self.start_node(node, lies.get(node, ""))

    def run_plan(self) -> None:
        """After a power loss, call it again. It then applies the faults that it has missed."""
        self.log.sleep_until(0)
        start_s = int(self.log.get_time())
        for site in self.select_local(self.plan.sites):
            if (self.data_directory / site).exists():
                self.log.write_event(
                    "crash_image",
                    site=site,
                    records=sorted(self.read_saved_records(site)),
                )
        heartbeats = read_events([self.log.path]).get("heartbeat", [])
        last_s = max((event["plan_time_s"] for event in heartbeats), default=0)
        for second in range(last_s + 1, start_s + 1):
            self.apply_faults(second)
        self.start_due_nodes(start_s)
        self.log.write_event("host_start", host=self.index)
        watcher = Thread(target=self.watch_ledgers, daemon=True)
        watcher.start()
        for second in range(start_s + 1, self.plan.end_s):
            self.log.sleep_until(second)
            self.apply_faults(second)
            self.start_due_nodes(second)
            self.log.write_event("heartbeat", host=self.index, plan_time_s=second)
        watcher.join()
        self.write_exports()

    def write_exports(self) -> None:
        for site in self.select_local(self.plan.sites):
            for content in ("records", "positions"):
                (self.output_directory / f"{site}.{content}.csv").write_text(
                    self.export_content(site, content)
                )

    def kill_nodes(self) -> None:
        for node in list(self.processes):
            self.kill_node(node)
