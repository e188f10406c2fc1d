"""A gateway that restarts on a full file system with blocks of 1 KiB dies of SIGBUS at every start.

Promise: DUR-11 (a gateway with a full disk reports `failed`, and keeps forwarding setpoints).
Trigger: the ext4 disk of g0 becomes full, and g0 is stopped with SIGTERM and started again, up to three times.
Expected: the process keeps running in the state `failed`.
Got: it ends with SIGBUS, without a log line.
Control: g0 is not restarted. With --block-size 4096, the blocks are as large as a memory page.
"""

import contextlib
import signal
import subprocess
import time

from fleet_harness import run_test

RESTART_COUNT = 3


def fill_disk(path):
    # A sync releases the reservations of delayed allocation, so one pass leaves free blocks.
    for _ in range(3):
        with open(path, "ab", buffering=0) as filler, contextlib.suppress(OSError):
            while filler.write(bytes(1024)):
                pass
        subprocess.run(["sync", "-f", path], check=True)


def test_restart(fleet, options):
    fleet.create(site_count=4)
    mount_point = fleet.mount_disk("g0", size_mib=32, block_size=options.block_size)
    fleet.start_all()
    time.sleep(5)
    fill_disk(mount_point / "filler")
    time.sleep(10)
    return_codes = [fleet.processes["g0"].poll()]
    for _ in range(RESTART_COUNT):
        if not options.control:
            fleet.kill_nodes("g0", signal_number=signal.SIGTERM)
            fleet.start_nodes("g0")
        time.sleep(5)
        return_codes.append(fleet.processes["g0"].poll())
    summary = f"the return codes of g0 before and after each restart are {return_codes}, expected None"
    return any(
        code is not None for code in return_codes
    ), f"{summary}; state {fleet.get_state('g0')}"


run_test(
    test_restart,
    __doc__,
    lambda parser: parser.add_argument("--block-size", type=int, default=1024),
)
