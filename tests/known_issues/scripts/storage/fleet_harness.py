"""Runs a fleet of unchanged Nexbridge processes in a private network and mount namespace.

Needs root. NEXBRIDGE_BINARY names the `nexbridge` program. `run_test` maps the result of a test
function to the exit code: 0 if the product behaves, 1 if the bug shows, 2 if the harness fails.
"""

import argparse
import csv
import datetime
import io
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

NAMESPACE_VARIABLE = "NEXBRIDGE_TEST_NAMESPACE"
START_TIME = time.monotonic()


class HarnessError(Exception):
    """A precondition of the test does not hold."""


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", flush=True)


def wait_until(condition, timeout_s, poll_period_s=0.25):
    """Returns the first truthy result of `condition`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while True:
        result = condition()
        if result:
            return result
        if time.monotonic() >= deadline:
            return None
        time.sleep(poll_period_s)


def require_condition(condition, timeout_s, description):
    result = wait_until(condition, timeout_s)
    if not result:
        raise HarnessError(f"timeout after {timeout_s} s: {description}")
    return result


def parse_csv(text):
    return list(csv.DictReader(io.StringIO(text)))


class Fleet:
    """A fleet directory and its processes, which are children of this process."""

    def __init__(self, root_directory):
        self.binary = os.environ["NEXBRIDGE_BINARY"]
        self.root_directory = Path(root_directory)
        self.directory = self.root_directory / "fleet"
        self.processes = {}
        self.mount_points = []
        self.sites = []
        self.gateways = []

    def create(
        self, site_count=6, gateway_count=3, interval_s=10, period_intervals=None
    ):
        sites_path = self.root_directory / "sites.csv"
        rows = [f"{site},2000,1000,1000,50,90" for site in range(site_count)]
        header = (
            "site_id,capacity_kwh,max_charge_kw,max_discharge_kw,"
            "initial_soc_percent,round_trip_efficiency_percent"
        )
        sites_path.write_text("\n".join([header, *rows]) + "\n")
        arguments = ["--sites", sites_path, "--gateways", gateway_count]
        arguments += ["--settlement-interval", interval_s]
        if period_intervals:
            arguments += ["--period-intervals", period_intervals]
        self.run_command("fleet", "init", *arguments)
        self.interval_s = interval_s
        self.sites = [str(site) for site in range(site_count)]
        self.gateways = [f"g{index}" for index in range(gateway_count)]

    def run_command(self, *arguments, check=True, timeout_s=120):
        command = [self.binary, *map(str, arguments)]
        result = subprocess.run(
            command,
            cwd=self.root_directory,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        if check and result.returncode != 0:
            raise HarnessError(
                f"{command[1:]} exited with {result.returncode}: {result.stderr}"
            )
        return result

    def spawn_process(self, name, *arguments, user_id=None):
        with open(self.get_log_path(name), "ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [self.binary, *map(str, arguments)],
                cwd=self.root_directory,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                user=user_id,
                group=user_id,
                extra_groups=None if user_id is None else [],
            )

    def start_nodes(self, *names):
        for name in names:
            self.spawn_process(name, "fleet", "exec", "--process", name, self.directory)

    def start_all(self, setpoint="2MW"):
        """Starts every process, holds `setpoint`, and waits until every gateway is `running`."""
        self.start_nodes("battery", *self.gateways, *self.sites)
        self.wait_until_running(self.gateways)
        if setpoint:
            self.hold_setpoint(setpoint)

    def hold_setpoint(self, setpoint):
        self.kill_nodes("setpoint")
        self.spawn_process("setpoint", "setpoint", "--hold", "3600s", "--", setpoint)

    def wait_until_running(self, gateways, timeout_s=60):
        require_condition(
            lambda: all(self.get_state(name) == "running" for name in gateways),
            timeout_s,
            f"state `running` at {gateways}",
        )

    def kill_nodes(self, *names, signal_number=signal.SIGKILL):
        processes = [
            self.processes.pop(name) for name in names if name in self.processes
        ]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(timeout=90)

    def signal_nodes(self, signal_number, *names):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def get_log_path(self, name):
        return self.root_directory / f"{name}.log"

    def find_log_lines(self, name, text):
        lines = self.get_log_path(name).read_text(errors="replace").splitlines()
        return [line for line in lines if text in line]

    def mount_disk(self, name, size_mib=64, block_size=4096):
        """Puts the data directory of `name` on an ext4 file system of its own."""
        image_path = self.root_directory / f"{name}.img"
        mount_point = self.get_data_directory(name)
        mount_point.mkdir(parents=True, exist_ok=True)
        with open(image_path, "wb") as image:
            image.truncate(size_mib << 20)
        subprocess.run(
            ["mkfs.ext4", "-q", "-b", str(block_size), image_path], check=True
        )
        subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=True)
        self.mount_points.append(mount_point)
        return mount_point

    def fetch_json(self, gateway, path, timeout_s=3):
        """Returns the body of a 200 response, and otherwise None."""
        url = f"http://127.0.0.1:{8470 + int(gateway[1:])}{path}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(url, timeout=timeout_s) as response:
                return json.load(response)
        except (OSError, ValueError):
            return None

    def get_settlement(self, gateway):
        return self.fetch_json(gateway, "/v1/settlement") or {}

    def get_state(self, gateway):
        return self.get_settlement(gateway).get("state")

    def get_states(self):
        return {name: self.get_state(name) for name in self.gateways}

    def get_leader(self):
        self.wait_until_running(self.gateways)
        return re.search(r"g\d+", self.get_settlement(self.gateways[0])["description"])[
            0
        ]

    def elect_leader(self, candidates):
        """Restarts the leader until one of `candidates` leads, and returns that gateway."""
        for _ in range(12):
            leader = self.get_leader()
            if leader in candidates:
                return leader
            self.kill_nodes(leader, signal_number=signal.SIGTERM)
            time.sleep(3)
            self.start_nodes(leader)
        raise HarnessError(f"none of {candidates} has won one of 12 elections")

    def erase_disks(self, *names):
        self.kill_nodes(*names)
        for name in names:
            shutil.rmtree(self.get_data_directory(name))

    def get_listen_address(self, name):
        plan = json.loads((self.directory / "launch.json").read_text())
        return plan["processes"][name]["node"]["listen"]

    def partition_nodes(self, names):
        """Drops the mesh datagrams between `names` and all other nodes."""
        ports = (
            "{"
            + ",".join(self.get_listen_address(name).split(":")[1] for name in names)
            + "}"
        )
        rules = (
            "table inet partition { chain input { type filter hook input priority 0; "
            f"udp sport {ports} udp dport != {ports} drop; udp sport != {ports} udp dport {ports} drop; }}; }}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def heal_partition(self):
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)

    def export_ledger(self, site, content):
        result = self.run_command(
            "ledger",
            "export",
            "--data",
            self.get_data_directory(site),
            "--content",
            content,
            check=False,
        )
        return parse_csv(result.stdout)

    def get_saved_interval(self, site):
        """Returns the newest interval with a saved record in the ledger of `site`, or -1."""
        records = self.export_ledger(site, "records")
        saved = [
            row
            for row in records
            if row["is_saved"] == "true" and row["sequence"] != "0"
        ]
        return max((int(row["interval"]) for row in saved), default=-1)

    def get_saved_intervals(self, sites=None):
        return {site: self.get_saved_interval(site) for site in sites or self.sites}

    def wait_until_saved(self, interval, timeout_s, sites=None):
        """Returns whether all of `sites` have saved `interval` within `timeout_s`."""
        remaining = set(sites or self.sites)

        def have_all_saved():
            while remaining and self.get_saved_interval(min(remaining)) >= interval:
                remaining.remove(min(remaining))
            return not remaining

        return bool(wait_until(have_all_saved, timeout_s, 0.5))

    def require_saved(self, interval, sites=None):
        timeout_s = (
            max(0, interval + 1 - self.get_current_interval()) * self.interval_s + 45
        )
        if not self.wait_until_saved(interval, timeout_s, sites):
            raise HarnessError(
                f"interval {interval} is unsaved: {self.get_saved_intervals()}"
            )

    def get_origin_time(self):
        """Returns the Unix time at which interval 0 starts."""
        if not hasattr(self, "origin_time"):
            path = self.root_directory / "origin.csv"
            start_time = format_time(time.time() + 3600)
            path.write_text(f"start_time,price_per_kwh\n{start_time},0.1\n")
            row = parse_csv(
                self.run_command("prices", "import", "--dry-run", path).stdout
            )[0]
            row_time = datetime.datetime.fromisoformat(row["start_time"]).timestamp()
            self.origin_time = row_time - int(row["interval"]) * self.interval_s
        return self.origin_time

    def get_start_time(self, interval):
        return self.get_origin_time() + interval * self.interval_s

    def get_current_interval(self):
        return int((time.time() - self.get_origin_time()) // self.interval_s)

    def sleep_until_interval(self, interval, offset_s=0):
        time.sleep(max(0, self.get_start_time(interval) + offset_s - time.time()))

    def import_prices(self, prices_by_interval):
        path = self.root_directory / "prices.csv"
        rows = [
            f"{format_time(self.get_start_time(interval))},{price}"
            for interval, price in sorted(prices_by_interval.items())
        ]
        path.write_text("\n".join(["start_time,price_per_kwh", *rows]) + "\n")
        self.run_command("prices", "import", path)

    def close_period(self, period, *arguments):
        """Returns the completed `ledger close`, and its rows by `site_id`."""
        month = format_time(self.get_origin_time())[:7]
        result = self.run_command(
            "ledger",
            "close",
            "--month",
            month,
            "--period",
            period,
            *arguments,
            check=False,
        )
        return result, {row["site_id"]: row for row in parse_csv(result.stdout)}

    def create_gateway_request(self, name):
        """Creates a key, an enrollment request and an entry in launch.json for gateway `name`."""
        index = int(name[1:])
        plan_path = self.directory / "launch.json"
        plan = json.loads(plan_path.read_text())
        node = {
            "listen": f"127.0.0.1:{11000 + index}",
            "gateway": {"http": f"127.0.0.1:{8470 + index}"},
        }
        entry = plan["processes"].setdefault(
            name, {"node": node, "extra_arguments": [], "generation": 0}
        )
        plan_path.write_text(json.dumps(plan))
        key_directory = Path(tempfile.mkdtemp(dir=self.root_directory))
        self.run_command(
            "site",
            "init",
            key_directory,
            "--id",
            name,
            "--address",
            entry["node"]["listen"],
        )
        shutil.move(
            key_directory / f"{name}.key", self.directory / "keys" / f"{name}.key"
        )
        return key_directory / f"{name}.enrollment"

    def add_gateway(self, name, *arguments):
        self.run_command("fleet", "add", self.create_gateway_request(name), *arguments)
        self.gateways.append(name)

    def retire_gateway(self, name, *arguments):
        """Returns whether `fleet retire` has succeeded."""
        result = self.run_command("fleet", "retire", name, *arguments, check=False)
        log_message(f"fleet retire {name}: exit code {result.returncode}")
        if result.returncode == 0:
            self.gateways.remove(name)
        return result.returncode == 0

    def shut_down(self):
        for mount_point in self.mount_points:
            subprocess.run(["fsfreeze", "--unfreeze", mount_point], capture_output=True)
        self.kill_nodes(*list(self.processes))
        for mount_point in reversed(self.mount_points):
            subprocess.run(["umount", mount_point], check=False)


def format_time(unix_time):
    moment = datetime.datetime.fromtimestamp(round(unix_time, 3), datetime.UTC)
    return moment.isoformat(timespec="milliseconds")


def run_test(test_function, description, add_arguments=None):
    """Calls `test_function(fleet, options)`, which returns (has_failed, summary), and exits."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    parser.add_argument(
        "--keep", action="store_true", help="keep the temporary directory"
    )
    if add_arguments:
        add_arguments(parser)
    options = parser.parse_args()
    if NAMESPACE_VARIABLE not in os.environ:
        if subprocess.run(["unshare", "-n", "-m", "true"]).returncode != 0:
            print("harness failure: cannot create namespaces")
            sys.exit(2)
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    root_directory = tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-")
    fleet = None
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
        fleet = Fleet(root_directory)
        has_failed, summary = test_function(fleet, options)
        exit_code, summary = (
            int(bool(has_failed)),
            f"{'FAIL' if has_failed else 'PASS'}: {summary}",
        )
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"harness failure: {error}"
    finally:
        if fleet:
            fleet.shut_down()
        if options.keep:
            print(f"kept {root_directory}")
        else:
            shutil.rmtree(root_directory, ignore_errors=True)
    print(summary, flush=True)
    sys.exit(exit_code)
