"""Network namespaces, joined by a router that delays and drops the hosts' packets. Needs root."""

import ctypes
import fcntl
import heapq
import os
import random
import select
import socket
import struct
import subprocess
import time
from dataclasses import dataclass
from itertools import permutations

from event_log import EventLog

CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
MTU = 1500
LATENESS_THRESHOLD_S = 0.05
# The nodes' load must not delay the network or the batteries.
INFRASTRUCTURE_NICENESS = -15


@dataclass(frozen=True)
class LinkConditions:
    """Each way."""

    delay_s: float
    jitter_s: float
    loss_fraction: float


MOBILE_LINKS = LinkConditions(0.1, 0.05, 0.05)
REFERENCE_LINKS = LinkConditions(0.02, 0.005, 0.02)


@dataclass(frozen=True)
class Namespace:
    path: str
    tun_descriptor: int


def run_ip_commands(namespace_path: str, *commands: str) -> None:
    for command in commands:
        subprocess.run(
            ["nsenter", f"--net={namespace_path}", "ip", *command.split()], check=True
        )


def create_namespace(address: str) -> Namespace:
    """Moves the calling thread to a new namespace, whose only route leads to a TUN device with `address`."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
    descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    path = f"/proc/{os.getpid()}/fd/{descriptor}"
    tun_descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", b"mesh", IFF_TUN | IFF_NO_PI)
    fcntl.ioctl(tun_descriptor, TUNSETIFF, request)
    run_ip_commands(
        path,
        "link set lo up",
        f"link set mesh up mtu {MTU} txqueuelen 10000",
        f"address add {address}/32 dev mesh",
        "route add default dev mesh",
    )
    return Namespace(path, tun_descriptor)


def connect_directly(
    namespaces: dict[str, Namespace], first_address: str, second_address: str
) -> None:
    """Bypasses the router with a veth pair, whose ends are named after the peers' addresses."""
    run_ip_commands(
        namespaces[first_address].path,
        f"link add name {second_address} type veth peer name {first_address} netns {namespaces[second_address].path}",
    )
    for address, peer in permutations((first_address, second_address)):
        run_ip_commands(
            namespaces[address].path,
            f"link set dev {peer} up",
            f"route add {peer}/32 dev {peer} src {address}",
        )


def route_packets(
    namespaces: dict[str, Namespace], links: LinkConditions, log: EventLog
) -> None:
    """Forwards IPv4 packets forever, and logs its own lateness above LATENESS_THRESHOLD_S."""
    os.nice(INFRASTRUCTURE_NICENESS)
    descriptors = {
        socket.inet_aton(address): namespace.tun_descriptor
        for address, namespace in namespaces.items()
    }
    queue: list[tuple[float, int, bytes]] = []
    logged_s = 0.0
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        for source in select.select(list(descriptors.values()), [], [], timeout_s)[0]:
            packet = os.read(source, MTU)
            destination = descriptors.get(packet[16:20])
            if (
                packet[0] >> 4 == 4
                and destination is not None
                and random.random() >= links.loss_fraction
            ):
                due_s = (
                    time.monotonic() + links.delay_s + random.uniform(0, links.jitter_s)
                )
                heapq.heappush(queue, (due_s, destination, packet))
        while queue and queue[0][0] <= time.monotonic():
            due_s, destination, packet = heapq.heappop(queue)
            os.write(destination, packet)
            lateness_s = time.monotonic() - due_s
            if (
                lateness_s > LATENESS_THRESHOLD_S
                and due_s > logged_s + LATENESS_THRESHOLD_S
            ):
                logged_s = due_s
                log.write_event("router_stall", lateness_s=round(lateness_s, 3))
