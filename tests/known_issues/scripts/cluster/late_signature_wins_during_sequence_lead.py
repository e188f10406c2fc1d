"""DISP-6, DISP-7: of two commands that are given more than 0.2 s apart, the newer one wins, also while sequences are ahead.

Setup: g2 once accepts a stop with a clock 1 h ahead. Its clock is repaired and the stop is released. `--control` has a correct clock there.
Trigger: a client gives 3 MW, and the reply to its status request takes 1 s. 0.6 s after that request, another client's -2 MW is delivered.
Expected: -2 MW. Got: the older 3 MW wins, in each trial with probability 0.5.
"""

import contextlib
import socket
import threading
import time
from pathlib import Path

from fleet_harness import HTTP_PORT, HarnessError, build_sites, run_script, wait_until

PROXY_PORT, TRIAL_COUNT = 9470, 12
reply_event = threading.Event()


def copy_bytes(source, destination, first_delay_s):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if first_delay_s:
                reply_event.set()
                time.sleep(first_delay_s)
            first_delay_s = 0
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def serve_proxy(listener, target_port, delay_s):
    while True:
        client, server = (
            listener.accept()[0],
            socket.create_connection(("127.0.0.1", target_port)),
        )
        for arguments in ((client, server, 0), (server, client, delay_s)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def create_sequence_lead(fleet, offset_s):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))
    fleet.kill_nodes(["g2"])
    fleet.environments["g2"] = [
        f"LD_PRELOAD={library}",
        f"FAKETIME={offset_s:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
    ]
    fleet.reboot_machines(["g2"])
    fleet.partition_nodes(["g2"])
    fleet.start_nodes(["g2"])
    time.sleep(5)
    fleet.run_command("stop", "--url", fleet.get_url("g2"))
    time.sleep(1)
    fleet.kill_nodes(["g2"])
    del fleet.environments["g2"]
    fleet.reboot_machines(["g2"])
    fleet.set_network()
    fleet.start_nodes(["g2"])
    wait_until(
        lambda: (fleet.get_best_status() or {}).get("stop"), 30, "the fleet is stopped"
    )
    time.sleep(6)
    fleet.run_checked("stop", "--release")


def check_promise(create_fleet, is_control):
    fleet, loss_count = create_fleet(build_sites([50] * 6)), 0
    fleet.start_fleet()
    create_sequence_lead(fleet, 0 if is_control else 3600)
    for index in range(3):
        listener = socket.create_server(("127.0.0.1", PROXY_PORT + index))
        threading.Thread(
            target=serve_proxy, args=(listener, HTTP_PORT + index, 1), daemon=True
        ).start()
    urls = ",".join(f"http://127.0.0.1:{PROXY_PORT + index}" for index in range(3))
    for _ in range(TRIAL_COUNT):
        reply_event.clear()
        client = fleet.start_client("older", "setpoint", "3MW", "--once", "--url", urls)
        if not reply_event.wait(10):
            raise HarnessError("the client has requested no status")
        time.sleep(0.6)
        fleet.run_checked("setpoint", "-2MW", "--once")
        client.wait()
        time.sleep(1)
        loss_count += fleet.get_best_status()["commanded_w"] != -2_000_000
    print(fleet.read_log("older"))
    return (
        loss_count > 0,
        f"the older command has won in {loss_count} of {TRIAL_COUNT} trials",
    )


if __name__ == "__main__":
    run_script(check_promise)
