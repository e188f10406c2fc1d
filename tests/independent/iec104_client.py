"""A controlling station that sends `C_SE_NC_1` and `C_SC_NA_1`, and logs the replies."""

import socket
import struct
from contextlib import suppress
from queue import SimpleQueue
from threading import Thread

from event_log import EventLog

SETPOINT_TYPE, SINGLE_COMMAND_TYPE = 50, 45
CONFIRMATION_CAUSE = 7
CONFIRMATION_TIMEOUT_S = 15


class Iec104Client:
    def __init__(self, port: int, log: EventLog) -> None:
        self.connection = socket.create_connection(("127.0.0.1", port))
        self.log = log
        self.sent_count = self.received_count = 0
        self.confirmations: SimpleQueue[bool] = SimpleQueue()
        self.send_frame(b"\x07\0\0\0")
        Thread(target=self.receive_frames, daemon=True).start()

    def send_frame(self, body: bytes) -> None:
        self.connection.sendall(bytes([0x68, len(body)]) + body)

    def send_command(self, type_id: int, address: int, element: bytes) -> None:
        control = struct.pack("<HH", 2 * self.sent_count, 2 * self.received_count)
        self.sent_count += 1
        header = struct.pack("<BBHHHB", type_id, 1, 6, 1, address, 0)
        self.send_frame(control + header + element)

    def send_setpoint(self, power_w: int) -> None:
        self.send_command(SETPOINT_TYPE, 1, struct.pack("<fB", power_w / 1e6, 0))

    def send_stop(self) -> None:
        self.send_command(SINGLE_COMMAND_TYPE, 11, b"\1")

    def wait_for_confirmation(self) -> bool:
        """Returns whether the oldest unread confirmation is positive."""
        return self.confirmations.get(timeout=CONFIRMATION_TIMEOUT_S)

    def receive_frames(self) -> None:
        with suppress(OSError), self.connection.makefile("rb") as stream:
            while header := stream.read(2):
                body = stream.read(header[1])
                if body[0] == 0x43:
                    self.send_frame(b"\x83\0\0\0")
                elif body[0] % 2 == 0:
                    self.received_count += 1
                    self.send_frame(struct.pack("<HH", 1, 2 * self.received_count))
                    if body[4] in (SETPOINT_TYPE, SINGLE_COMMAND_TYPE):
                        if body[6] & 0x3F == CONFIRMATION_CAUSE:
                            self.confirmations.put(not body[6] & 0x40)
                        self.log.write_event(
                            "iec104_reply",
                            cause=body[6] & 0x3F,
                            is_negative=bool(body[6] & 0x40),
                        )
