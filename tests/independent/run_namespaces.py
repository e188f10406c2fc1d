"""Records a prepared run on one machine. Each host has its own namespaces, and an ext4 image if the run has power losses. Needs root."""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from threading import Thread

from event_log import EventLog
from network import (
    INFRASTRUCTURE_NICENESS,
    MOBILE_LINKS,
    REFERENCE_LINKS,
    Namespace,
    connect_directly,
    create_namespace,
    route_packets,
)
from plan import INTERVAL_S, Plan
from timeline import PowerLoss

# The arguments are the image, its mount point and the command.
BOOT_SCRIPT = """
mount -t tmpfs tmpfs /dev/shm
cat /proc/sys/kernel/random/uuid > /dev/shm/boot_id
mount --bind /dev/shm/boot_id /proc/sys/kernel/random/boot_id
if [ -e "$1" ]; then mount -o loop,noinit_itable "$1" "$2"; fi
shift 2
exec "$@"
"""


def parse_power_loss(text: str) -> PowerLoss:
    start_s, end_s, indexes = text.split(":")
    return PowerLoss(float(start_s), float(end_s), list(map(int, indexes.split(","))))


def cut_power(process: "subprocess.Popen[bytes]", image_path: Path) -> None:
    """Replaces the image with a copy from before the unmount, which lacks the file system's dirty pages."""
    os.killpg(process.pid, signal.SIGSTOP)
    copy_path = image_path.with_suffix(".copy")
    modified_ns = 0
    try:
        while modified_ns != image_path.stat().st_mtime_ns:
            modified_ns = image_path.stat().st_mtime_ns
            subprocess.run(["cp", "--sparse=always", image_path, copy_path], check=True)
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    copy_path.replace(image_path)


@dataclass(frozen=True)
class NamespaceRun:
    plan: Plan
    directory: Path
    origin_unix_s: float
    namespaces: dict[str, Namespace]
    power_losses: list[PowerLoss]

    def start_step(
        self, address: str, prefix: list[str], step: str, *options: str
    ) -> "subprocess.Popen[bytes]":
        command = ["nsenter", f"--net={self.namespaces[address].path}", *prefix]
        command += [sys.executable, str(Path(__file__).with_name("record_run.py"))]
        command += [step, str(self.directory), f"--origin={self.origin_unix_s}"]
        return subprocess.Popen([*command, *options], process_group=0)

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0, self.origin_unix_s + time_s - time.time()))

    def run_host(self, index: int) -> int:
        """Returns the exit code of the host's last boot."""
        image_path = self.directory / f"host-{index}.ext4"
        if self.power_losses:
            subprocess.run(
                ["mkfs.ext4", "-q", image_path, "512M"], check=True, capture_output=True
            )
        prefix = ["unshare", "--mount", "sh", "-ec", BOOT_SCRIPT, "boot"]
        prefix += [str(image_path), str(self.directory / "data")]
        address, option = self.plan.host_addresses[index], f"--host-index={index}"
        process = self.start_step(address, prefix, "host", option)
        for loss in sorted(self.power_losses, key=lambda loss: loss.start_s):
            if index in loss.host_indexes:
                self.sleep_until(loss.start_s)
                cut_power(process, image_path)
                self.sleep_until(loss.end_s)
                process = self.start_step(address, prefix, "host", option)
        return process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the output of `prepare`")
    parser.add_argument(
        "--power-losses",
        nargs="*",
        default=[],
        type=parse_power_loss,
        metavar="START_S:END_S:HOST,HOST",
    )
    args = parser.parse_args()
    plan = Plan(**json.loads((args.directory / "plan.json").read_text()))
    (args.directory / "data").mkdir()
    namespaces = {
        address: create_namespace(address)
        for address in (plan.control_address, *plan.host_addresses)
    }
    for address in plan.host_addresses:
        connect_directly(namespaces, plan.control_address, address)
    # The processes get at least 5 s to start.
    origin_unix_s = ((time.time() + 5) // INTERVAL_S + 1) * INTERVAL_S
    log = EventLog(args.directory / "output" / "router.jsonl", origin_unix_s)
    links = REFERENCE_LINKS if plan.has_ideal_inverters else MOBILE_LINKS
    Thread(
        target=route_packets,
        args=(namespaces, links, log),
        daemon=True,
    ).start()
    run = NamespaceRun(
        plan,
        args.directory,
        origin_unix_s,
        namespaces,
        args.power_losses + plan.timeline.power_losses,
    )
    control = run.start_step(
        plan.control_address,
        ["nice", f"--adjustment={INFRASTRUCTURE_NICENESS}"],
        "control",
    )
    with ThreadPoolExecutor(len(plan.host_addresses)) as pool:
        exit_codes = list(pool.map(run.run_host, range(len(plan.host_addresses))))
    sys.exit(any([control.wait(), *exit_codes]))


if __name__ == "__main__":
    main()
