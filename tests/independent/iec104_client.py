"""A controlling station that sends `C_SE_NC_1` and logs the replies."""

import socket
import struct
from contextlib import suppress
from threading import Thread

from event_log import EventLog

SETPOINT_TYPE = 50


class Iec104Client:
    def __init__(self, port: int, log: EventLog) -> None:
        self.connection = socket.create_connection(("127.0.0.1", port))
        self.log = log
        self.sent_count = self.received_count = 0
        self.send_frame(b"\x07\0\0\0")
        Thread(target=self.receive_frames, daemon=True).start()

    def send_frame(self, body: bytes) -> None:
        self.connection.sendall(bytes([0x68, len(body)]) + body)

    def send_setpoint(self, power_w: int) -> None:
        control = struct.pack("<HH", 2 * self.sent_count, 2 * self.received_count)
        self.sent_count += 1
        self.send_frame(
            control
            + struct.pack("<BBHHHBfB", SETPOINT_TYPE, 1, 6, 1, 1, 0, power_w / 1e6, 0)
        )

    def receive_frames(self) -> None:
        with suppress(OSError), self.connection.makefile("rb") as stream:
            while header := stream.read(2):
                body = stream.read(header[1])
                if body[0] == 0x43:
                    self.send_frame(b"\x83\0\0\0")
                elif body[0] % 2 == 0:
                    self.received_count += 1
                    self.send_frame(struct.pack("<HH", 1, 2 * self.received_count))
                    if body[4] == SETPOINT_TYPE:
                        self.log.write_event(
                            "iec104_reply",
                            cause=body[6] & 0x3F,
                            is_negative=bool(body[6] & 0x40),
                        )
