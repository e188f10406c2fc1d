"""Network namespaces, joined by a router that gives the hosts mobile links. Needs root."""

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

CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
MTU = 1500
# Each way.
DELAY_S, JITTER_S, LOSS_FRACTION = 0.1, 0.05, 0.05


@dataclass(frozen=True)
class Namespace:
    path: str
    tun_descriptor: int


def create_namespace(address: str) -> Namespace:
    """Moves the calling thread to a new namespace, whose only route leads to a TUN device with `address`."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
    descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    tun_descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", b"mesh", IFF_TUN | IFF_NO_PI)
    fcntl.ioctl(tun_descriptor, TUNSETIFF, request)
    for command in (
        "link set lo up",
        f"link set mesh up mtu {MTU} txqueuelen 10000",
        f"address add {address}/32 dev mesh",
        "route add default dev mesh",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    return Namespace(f"/proc/{os.getpid()}/fd/{descriptor}", tun_descriptor)


def route_packets(namespaces: dict[str, Namespace], control_address: str) -> None:
    """Forwards IPv4 packets forever. Those from or to `control_address` have no delay or loss.

    Prints each new maximum of its own lateness above JITTER_S.
    """
    descriptors = {
        socket.inet_aton(address): namespace.tun_descriptor
        for address, namespace in namespaces.items()
    }
    control_descriptor = namespaces[control_address].tun_descriptor
    queue: list[tuple[float, int, bytes]] = []
    max_lateness_s = JITTER_S
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        for source in select.select(list(descriptors.values()), [], [], timeout_s)[0]:
            packet = os.read(source, MTU)
            destination = descriptors.get(packet[16:20])
            if packet[0] >> 4 != 4 or destination is None:
                continue
            if control_descriptor in (source, destination):
                os.write(destination, packet)
            elif random.random() >= LOSS_FRACTION:
                due_s = time.monotonic() + DELAY_S + random.uniform(0, JITTER_S)
                heapq.heappush(queue, (due_s, destination, packet))
        while queue and queue[0][0] <= time.monotonic():
            due_s, destination, packet = heapq.heappop(queue)
            os.write(destination, packet)
            if (lateness_s := time.monotonic() - due_s) > max_lateness_s:
                max_lateness_s = lateness_s
                print(
                    f"{time.strftime('%T')}: a packet was {lateness_s:.3f} s late",
                    flush=True,
                )
