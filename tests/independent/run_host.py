"""Runs one host's nodes, applies the plan's faults to them, and logs each change of their saved records."""

import csv
import json
import os
import shutil
import signal
import subprocess
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from threading import Thread

from event_log import EventLog, read_events
from plan import GRID_METER_UNIT_ID, LIES, Plan
from product import build_command, try_command
from timeline import Fault

RECORD_COLUMNS = (
    "sequence",
    "peer",
    "interval",
    "counterparty",
    "energy_mwh",
    "money_picos",
)

CLOCK_ERROR = "+1h"
NEIGHBOR_QUERY_TIME_S = 4
LEDGER_FILES = ("ledger.sqlite", "ledger.sqlite-wal")
WATCHER_NICENESS = 10


def copy_durably(source: str, destination: str) -> None:
    shutil.copy2(source, destination)
    with open(destination, "rb") as file:
        os.fsync(file.fileno())


@cache
def build_clock_environment() -> dict[str, str]:
    """Shifts only the wall clock. The `faketime` program is not used as a wrapper, because it forwards no signal."""
    library = subprocess.check_output(
        ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True
    )
    return {
        "LD_PRELOAD": library.strip(),
        "FAKETIME": CLOCK_ERROR,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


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
    modification_times_ns: dict[str, list[int]] = field(default_factory=dict)

    def select_local(self, nodes: list[str]) -> list[str]:
        return [node for node in nodes if self.plan.get_host(node) == self.index]

    def install_credentials(self, node: str) -> tuple[Path, Path]:
        """Returns the node's current key and fleet directories. A new key gets the inverter's profile."""
        for index, fault in enumerate(self.plan.enrollments):
            if node in fault.nodes and fault.end_s <= self.log.get_time():
                for path in self.directory.glob(f"keys/{node}.inverter.json"):
                    shutil.copy(path, self.directory / "new-keys")
                return self.directory / "new-keys", self.directory / f"fleet-{index}"
        is_joining = node in self.plan.join_times_s
        if is_joining:
            shutil.copy(
                self.directory / f"keys/{node}.inverter.json",
                self.directory / "new-keys",
            )
        return self.directory / (
            "new-keys" if is_joining else "keys"
        ), self.directory / "fleet"

    def start_node(self, node: str, lie: str = "") -> None:
        key_directory, fleet_directory = self.install_credentials(node)
        if node in self.plan.gateways:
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
            f"--listen={self.plan.get_mesh_address(node, self.log.get_time())}",
        )
        if lie:
            command[0] = os.environ["NEXBRIDGE_DISHONEST_BINARY"]
        environment = os.environ | {"LIE": lie}
        if (
            node in self.plan.sites
            and self.log.get_time() > self.plan.timeline.clock_fault_s[0]
        ):
            environment |= build_clock_environment()
        with (self.output_directory / f"{node}.log").open("a") as file:
            self.processes[node] = subprocess.Popen(
                command, stdout=file, stderr=file, env=environment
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

    def has_ledger_changed(self, site: str) -> bool:
        """Compares the files' times of modification with those at the previous call."""
        try:
            times_ns = [
                (self.data_directory / site / name).stat().st_mtime_ns
                for name in LEDGER_FILES
            ]
        except FileNotFoundError:
            return True
        previous_ns, self.modification_times_ns[site] = (
            self.modification_times_ns.get(site),
            times_ns,
        )
        return times_ns != previous_ns

    def watch_ledgers(self) -> None:
        # Linux applies the priority to this thread and its child processes, which then delay no site.
        os.nice(WATCHER_NICENESS)
        if self.log.get_time() < NEIGHBOR_QUERY_TIME_S:
            self.log.sleep_until(NEIGHBOR_QUERY_TIME_S)
            for site in self.select_local(self.plan.sites):
                self.log_neighbors(site)
        while self.log.get_time() < self.plan.end_s - 3:
            start_s = self.log.get_time()
            for site in filter(
                self.has_ledger_changed, self.select_local(self.plan.sites)
            ):
                records = self.read_saved_records(site)
                if added := records - self.saved.setdefault(site, set()):
                    self.log.write_event("saved", site=site, records=sorted(added))
                    self.saved[site] |= added
            self.log.sleep_until(start_s + 2)

    def set_partition(self, fault: Fault, is_active: bool) -> None:
        """Drops the datagrams between the two sides, on arrival. A cut has one node on each. Needs root."""
        side = fault.nodes[:1] if fault.action == "cut" else fault.nodes
        others = (
            fault.nodes[1:]
            if fault.action == "cut"
            else [
                node
                for node in self.plan.gateways + self.plan.sites
                if node not in side
            ]
        )
        ports = [
            ",".join(
                {
                    str(self.plan.get_mesh_port(node, time_s))
                    for node in nodes
                    for time_s in (0, self.plan.end_s)
                }
            )
            for nodes in (side, others)
        ]
        table = f"table inet {fault.action}_{self.plan.first_port}_{fault.start_s}"
        rules = "".join(
            f"udp sport {{ {source} }} udp dport {{ {destination} }} drop; "
            for source, destination in [ports, ports[::-1]][
                : 1 if self.plan.is_partition_one_way else 2
            ]
        )
        script = f"add {table}\ndelete {table}\n"
        if is_active:
            script += f"{table} {{\nchain input {{ type filter hook input priority 0; {rules}}}\n}}\n"
        subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)

    def start_fault(self, fault: Fault) -> None:
        if fault.action in ("partition", "cut"):
            return self.set_partition(fault, True)
        nodes = self.select_local(fault.nodes)
        # All nodes fail at once, although their disks are handled in turn.
        for node in nodes:
            self.signal_node(node, signal.SIGSTOP)
        if fault.action == "pause":
            return
        killed_nodes = self.list_affected_nodes(fault.start_s, ("kill",))
        for node in nodes:
            data, copy = self.data_directory / node, self.directory / "old-disks" / node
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
        if fault.action in ("partition", "cut"):
            self.set_partition(fault, False)
        elif fault.action == "pause":
            for node in fault.nodes:
                self.signal_node(node, signal.SIGCONT)

    def apply_faults(self, time_s: int) -> None:
        for fault in self.plan.faults + self.plan.timeline.link_faults:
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
            time_s, ("kill", "pause", "wipe", "rollback", "add", "rekey", "join")
        )
        lies = self.list_affected_nodes(time_s, LIES)
        for node in self.select_local(self.plan.gateways + self.plan.sites):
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
            process = try_command(
                "ledger",
                "verify",
                f"--manifest={self.output_directory}/fleet.manifest",
                self.data_directory / site,
            )
            self.log.write_event(
                "verification",
                subject=f"site {site}",
                is_altered=False,
                code=process.returncode,
                text=process.stdout + process.stderr,
            )

    def kill_nodes(self) -> None:
        for node in list(self.processes):
            self.kill_node(node)
