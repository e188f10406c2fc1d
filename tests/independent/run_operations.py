"""Runs a timeline's operations through the command line, IEC 104 and HTTP, and logs their results."""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from event_log import EventLog
from http_client import HttpClient
from iec104_client import Iec104Client
from plan import Plan
from product import build_command
from timeline import Operation

SIGNING_COMMANDS = (
    "setpoint",
    "stop",
    "hand-back",
    "limit",
    "schedule",
    "charge-target",
    "fleet set-time",
)
OFFLINE_COMMANDS = ("site", "gateway", "ledger")


@dataclass
class OperationRunner:
    plan: Plan
    directory: Path
    log: EventLog
    client: HttpClient
    station: Iec104Client
    release: object = None

    def expand_placeholders(self, text: str) -> str:
        def expand(match: re.Match[str]) -> str:
            if match[1] == "address":
                return self.plan.get_mesh_address(match[2], self.log.get_time())
            unix_s = self.log.origin_unix_s + int(match[2])
            return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_s))

        return re.sub(r"\{(time|address):(\w+)\}", expand, text)

    def post_release(self, urls: list[str]) -> tuple[bool, str]:
        """Every call repeats the request that the first one signs."""
        if self.release is None:
            _, status = self.client.send_request(f"{urls[0]}/v1/status")
            self.release = self.client.sign_release(status)
        replies = [
            self.client.send_request(f"{url}/v1/stop/release", self.release, 4)
            for url in urls
        ]
        return any(c == 200 and body["holds_command"] for c, body in replies), str(
            replies
        )

    def run_program(self, command: str, urls: list[str]) -> tuple[bool, str]:
        """A last argument `>FILE` receives the standard output."""
        command, _, output_name = self.expand_placeholders(command).partition(" >")
        arguments = command.split()
        if not command.startswith(OFFLINE_COMMANDS):
            arguments += ["--token-file=token", "--ca-file=tls.pem"]
            arguments += [f"--url={url}" for url in urls]
        if command.startswith(SIGNING_COMMANDS):
            arguments.append("--key=station.key")
        process = subprocess.run(
            build_command(*arguments),
            cwd=self.directory,
            capture_output=True,
            text=True,
            check=False,
            timeout=self.plan.end_s - self.log.get_time(),
        )
        if output_name:
            (self.directory / output_name).write_text(process.stdout)
        return process.returncode == 0, process.stdout + process.stderr

    def run_operation(self, operation: Operation) -> None:
        self.log.sleep_until(operation.time_s)
        gateways = operation.gateways or self.plan.gateways
        urls = [self.plan.get_url(gateway) for gateway in gateways]
        match operation.command.split():
            case ["station-setpoint", power_w]:
                self.station.send_setpoint(int(power_w))
                is_success, text = self.station.wait_for_confirmation(), ""
            case ["station-stop"]:
                self.station.send_stop()
                is_success, text = self.station.wait_for_confirmation(), ""
            case ["http-release"]:
                is_success, text = self.post_release(urls)
            case _:
                is_success, text = self.run_program(operation.command, urls)
        self.log.write_event(
            "operation",
            start_s=operation.time_s,
            command=operation.command,
            is_success=is_success,
            text=text,
        )

    def run_operations(self) -> None:
        for name, text in self.plan.timeline.files.items():
            (self.directory / name).write_text(self.expand_placeholders(text))
        operations = self.plan.timeline.operations
        with ThreadPoolExecutor(len(operations) + 1) as pool:
            list(pool.map(self.run_operation, operations))
