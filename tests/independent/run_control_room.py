"""Sends a plan's setpoints and prices, logs every gateway's status, and closes the period."""

import math
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

from event_log import EventLog
from http_client import HttpClient
from iec104_client import Iec104Client
from plan import INTERVAL_S, OPERATOR_PAYMENT, SETPOINT_PERIOD_S, Plan
from product import build_command, try_command
from run_operations import OperationRunner


class ControlRoom:
    def __init__(self, plan: Plan, directory: Path, log: EventLog) -> None:
        self.plan, self.directory, self.log = plan, directory, log
        self.client = HttpClient(directory)
        self.urls = [plan.get_url(gateway) for gateway in plan.gateways]
        self.pool = ThreadPoolExecutor(48)
        self.fleet_directory = directory / "fleet"

    @property
    def options(self) -> list[str]:
        return [
            f"--fleet={self.fleet_directory}",
            f"--token-file={self.directory}/token",
            f"--ca-file={self.directory}/tls.pem",
            *(f"--url={url}" for url in self.urls),
        ]

    def poll_status(self, url: str) -> None:
        while self.log.get_time() < self.plan.end_s - 2:
            code, status = self.client.send_request(f"{url}/v1/status")
            if code == 200:
                self.client.store_status(status)
                self.log.write_event("status", **status)
            time.sleep(0.5)

    def post_command(self, path: str, body: object, kind: str = "http_reply") -> None:
        def post_to_gateway(url: str) -> None:
            code, response = self.client.send_request(url + path, body)
            self.log.write_event(kind, url=url + path, code=code, response=response)

        for url in self.urls:
            self.pool.submit(post_to_gateway, url)

    def post_invalid_setpoints(self, superseded: object) -> None:
        """Also posts one with a wrong signature, and one above 10 times the rating."""
        altered = self.client.sign_setpoint(0, 15_000) | {"power_w": self.plan.rating_w}
        excessive = self.client.sign_setpoint(11 * self.plan.rating_w, 15_000)
        for body in (superseded, altered, excessive):
            self.post_command("/v1/setpoints", body, "invalid_setpoint_reply")

    def follow_timeline(self, station: Iec104Client) -> None:
        runner = OperationRunner(
            self.plan, self.directory, self.log, self.client, station
        )
        operations = self.pool.submit(runner.run_operations)
        for time_s, power_w in self.plan.timeline.commands:
            self.log.write_event("setpoint", time_s=time_s, power_w=power_w)
        setpoints = [*self.plan.timeline.setpoints, (self.plan.stop_s, 0)]
        for (time_s, power_w), (next_s, _) in pairwise(setpoints):
            for delay_s in range(0, math.ceil(next_s - time_s - 1), 3):
                self.log.sleep_until(time_s + delay_s)
                self.log.write_event("setpoint", power_w=power_w)
                body = self.client.sign_setpoint(power_w, 10_000, uses_ticket=True)
                self.post_command("/v1/setpoints", body)
        self.stop_fleet()
        operations.result()

    def stop_fleet(self) -> None:
        self.log.sleep_until(self.plan.stop_s)
        self.log.write_event("setpoint", power_w=0)
        self.post_command("/v1/stop", self.client.sign_stop())

    def send_setpoints(self) -> None:
        """Without a timeline, it alternates between the protocols, and renews each setpoint every 5 s."""
        self.log.sleep_until(4.5)
        station = Iec104Client(self.plan.first_port, self.log)
        if self.plan.has_ideal_inverters:
            return self.follow_timeline(station)
        for index, (time_s, power_w) in enumerate(self.plan.setpoints):
            self.log.sleep_until(time_s - 0.1)
            superseded = self.client.sign_setpoint(self.plan.rating_w // 2, 30_000)
            for delay_s in range(0, SETPOINT_PERIOD_S, 5):
                self.log.sleep_until(time_s + delay_s)
                self.log.write_event("setpoint", power_w=power_w)
                if index % 2:
                    station.send_setpoint(power_w)
                else:
                    self.post_command(
                        "/v1/setpoints",
                        self.client.sign_setpoint(power_w, 15_000, is_remote=True),
                    )
            self.log.sleep_until(time_s + 11)
            self.post_invalid_setpoints(superseded)
            next_s = time_s + SETPOINT_PERIOD_S
            if next_s < self.plan.stop_s and next_s not in dict(self.plan.setpoints):
                assert index % 2 == 0, "only an HTTP setpoint has a lifetime of 15 s"
                self.log.sleep_until(next_s + 10)
                self.log.write_event("setpoint", power_w=0, is_expiry=True)
        self.stop_fleet()

    def publish_prices(self) -> None:
        """Changes both prices of the running interval, in its middle."""
        rng = random.Random(self.plan.seed)
        for time_s in range(INTERVAL_S * 3 // 2, self.plan.stop_s, INTERVAL_S):
            self.log.sleep_until(time_s)
            prices = rng.randrange(-50_000, 300_000), rng.randrange(50_000)
            for url in rng.sample(self.urls, 3):
                code, state = self.client.send_request(f"{url}/v1/settlement")
                self.log.write_event("log_state", url=url, state=state)
                if code == 200 and state["state"] == "running":
                    body = self.client.sign_prices(state["next_interval"], *prices)
                    code, response = self.client.send_request(f"{url}/v1/prices", body)
                    self.log.write_event(
                        "prices", code=code, response=response, prices=prices
                    )
                    if code == 200:
                        break

    def run_logged_command(self, *arguments: str) -> None:
        process = try_command(*arguments, *self.options)
        self.log.write_event(
            "command",
            arguments=arguments,
            code=process.returncode,
            stdout=process.stdout,
            stderr=process.stderr,
        )

    def change_membership(self) -> None:
        """Ends the period after the last retirement, so that the new weights apply."""
        # A directory that is older than a gateway's manifest may not publish.
        indexes = {fault.end_s: i for i, fault in enumerate(self.plan.enrollments)}
        for time_s, index in indexes.items():
            self.log.sleep_until(time_s)
            self.fleet_directory = self.directory / f"fleet-{index}"
            self.run_logged_command("fleet", "publish")
        tasks = []
        for retirement in self.plan.retirements:
            self.log.sleep_until(retirement.start_s)
            arguments = ["retire", retirement.site, *["--force"] * retirement.is_forced]
            tasks.append(self.pool.submit(self.run_logged_command, "fleet", *arguments))
        for task in tasks:
            task.result()
        if tasks:
            self.run_logged_command("fleet", "end-period")

    def administer_fleet(self) -> None:
        self.change_membership()
        is_rebuilt = False
        for fault in self.plan.faults:
            if fault.action == "wipe" and set(self.plan.gateways) <= set(fault.nodes):
                self.log.sleep_until(fault.end_s + 10)
                self.run_logged_command("fleet", "rebuild-log")
                is_rebuilt = True
        self.log.sleep_until(self.plan.stop_s + 5)
        self.run_logged_command("fleet", "end-period")
        self.log.sleep_until(self.plan.end_s - 8)
        for url in self.urls:
            code, headers = self.client.send_request(
                f"{url}/v1/settlement/headers?first_interval=0"
            )
            self.log.write_event("headers", code=code, headers=headers)
        shutil.copy(self.fleet_directory / "fleet.manifest", self.log.path.parent)
        month = time.strftime("--month=%Y-%m", time.gmtime())
        periods = range(self.plan.period_count)
        # A rebuilt log cannot prove that it has the last receipt of a member that has not returned.
        accepted = [
            f"--accept={r.site}"
            for r in self.plan.retirements
            if r.is_forced and is_rebuilt
        ]
        for options in (
            [],
            *(["--final", f"--period={period}", *accepted] for period in periods),
        ):
            self.run_logged_command(
                "ledger",
                "close",
                month,
                f"--operator-payment={OPERATOR_PAYMENT}",
                *options,
            )

    def run_plan(self) -> None:
        self.log.write_event("origin", unix_s=self.log.origin_unix_s)
        self.log.sleep_until(2)
        command = build_command(
            "iec104",
            f"--listen=127.0.0.1:{self.plan.first_port}",
            f"--key={self.directory}/station.key",
            *self.options,
        )
        with subprocess.Popen(command) as station:
            tasks = [self.pool.submit(self.poll_status, url) for url in self.urls]
            tasks += map(
                self.pool.submit,
                (self.send_setpoints, self.publish_prices, self.administer_fleet),
            )
            try:
                for task in tasks:
                    task.result()
            finally:
                station.kill()
