"""A file of JSON events, with times in seconds since the run's origin."""

import json
import time
from collections.abc import Iterable
from pathlib import Path
from threading import Lock
from typing import Any

Event = dict[str, Any]


class EventLog:
    def __init__(self, path: Path, origin_unix_s: float) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self.path = path
        self.file = path.open("a", buffering=1)
        self.origin_unix_s = origin_unix_s
        self.lock = Lock()

    def get_time(self) -> float:
        return time.time() - self.origin_unix_s

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0, time_s - self.get_time()))

    def write_event(self, kind: str, **fields: Any) -> None:
        event = {"kind": kind, "time_s": round(self.get_time(), 3), **fields}
        with self.lock:
            self.file.write(json.dumps(event, separators=(",", ":")) + "\n")


def read_events(paths: Iterable[Path]) -> dict[str, list[Event]]:
    """Returns the events of the logs at `paths` by kind, in order of time."""
    events = [
        json.loads(line) for path in paths for line in path.read_text().splitlines()
    ]
    by_kind: dict[str, list[Event]] = {}
    for event in sorted(events, key=lambda event: event["time_s"]):
        by_kind.setdefault(event["kind"], []).append(event)
    return by_kind
