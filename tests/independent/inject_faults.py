"""Applies process and disk faults to the nodes of a fleet directory that `fleet up` runs."""

import json
import math
import os
import shutil
import signal
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from product import sleep_until
from scenario_files import DISK_ACTIONS, Fault

# A kill of at most this length is left to the supervisor's own restart.
CRASH_LENGTH_S = 0.25


def copy_durably(source: str, target: str) -> None:
    """Synchronizes `target`, so that a later power loss does not turn a rollback into a wipe."""
    with open(shutil.copy2(source, target), "rb") as file:
        os.fsync(file.fileno())


class FaultInjector:
    """A node stays dead while it is absent from `launch.json`."""

    def __init__(
        self, fleet_directory: Path, faults: list[Fault], interval_s: int
    ) -> None:
        self.directory = fleet_directory.resolve()
        self.faults = faults
        self.interval_s = interval_s
        self.killed_ids: set[str] = set()
        self.launch = json.loads((self.directory / "launch.json").read_text())

    def send_signal(self, node_ids: Iterable[str], signal_number: int) -> None:
        table = json.loads((self.directory / "run/processes.json").read_text())
        for process_id in (table[node_id] for node_id in node_ids if node_id in table):
            with suppress(FileNotFoundError, ProcessLookupError):
                # The table can be out of date, and a process id can be reused.
                if (
                    bytes(self.directory)
                    in Path(f"/proc/{process_id}/cmdline").read_bytes()
                ):
                    os.kill(process_id, signal_number)

    def list_nodes(self, time_s: float, *actions: str) -> set[str]:
        return {
            node_id
            for fault in self.faults
            if fault.action in actions
            and fault.start_s <= time_s < fault.end_s
            and (fault.action != "kill" or fault.end_s - fault.start_s > CRASH_LENGTH_S)
            for node_id in fault.node_ids
        }

    def write_launch_file(self, absent_ids: set[str]) -> None:
        processes = {
            name: entry
            for name, entry in self.launch["processes"].items()
            if name not in absent_ids
        }
        temporary_path = self.directory / "launch.json.new"
        temporary_path.write_text(json.dumps({**self.launch, "processes": processes}))
        temporary_path.replace(self.directory / "launch.json")

    def get_copy_time(self, fault: Fault) -> float:
        """Returns the time just before the last settlement that is usually saved at the fault's start."""
        return (fault.start_s - 8) // self.interval_s * self.interval_s - 0.5

    def copy_data(self, node_ids: set[str], paused_ids: set[str]) -> None:
        for node_id in node_ids:
            self.send_signal([node_id], signal.SIGSTOP)
            target = self.directory / "old-data" / node_id
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(
                self.directory / "data" / node_id,
                target,
                ignore=shutil.ignore_patterns("*.sock"),
            )
            self.send_signal({node_id} - paused_ids, signal.SIGCONT)

    def replace_data(self, node_ids: set[str], action: str) -> None:
        for node_id in node_ids:
            target, source = (
                self.directory / "data" / node_id,
                self.directory / "old-data" / node_id,
            )
            shutil.rmtree(target)
            if action == "rollback" and source.exists():
                shutil.copytree(source, target, copy_function=copy_durably)
            else:
                target.mkdir()

    def apply_events(self, time_s: float) -> None:
        dead_ids, paused_ids = (
            self.list_nodes(time_s, "kill", *DISK_ACTIONS),
            self.list_nodes(time_s, "pause"),
        )
        crashed_ids = {
            node_id
            for fault in self.faults
            if fault.action == "kill" and fault.start_s <= time_s < fault.end_s
            for node_id in fault.node_ids
        }
        # A node that dies during a pause restarts when the pause ends.
        self.killed_ids = dead_ids | ((self.killed_ids | crashed_ids) & paused_ids)
        self.write_launch_file(self.killed_ids)
        for fault in self.faults:
            node_ids = set(fault.node_ids & self.launch["processes"].keys())
            if fault.action == "pause" and time_s == fault.start_s:
                self.send_signal(node_ids, signal.SIGSTOP)
            elif fault.action == "pause" and time_s == fault.end_s:
                self.send_signal(node_ids - paused_ids, signal.SIGCONT)
            elif fault.action in ("kill", *DISK_ACTIONS) and time_s == fault.start_s:
                self.send_signal(node_ids, signal.SIGKILL)
                if fault.action in DISK_ACTIONS:
                    time.sleep(0.1)
                    self.replace_data(node_ids, fault.action)
            elif fault.action == "rollback" and time_s == self.get_copy_time(fault):
                self.copy_data(node_ids, paused_ids)

    def run_schedule(self, origin_unix_s: float) -> None:
        """Applies every event that is not yet past."""
        times_s = {
            time_s for fault in self.faults for time_s in (fault.start_s, fault.end_s)
        }
        times_s.update(
            self.get_copy_time(fault)
            for fault in self.faults
            if fault.action == "rollback"
        )
        for time_s in [
            time_s
            for time_s in sorted(times_s - {math.inf})
            if origin_unix_s + time_s > time.time()
        ]:
            sleep_until(origin_unix_s + time_s)
            self.apply_events(time_s)
