"""The faults and operator actions of a run, and the results that the manual states for them."""

import math
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Fault:
    """`action` is kill, pause, wipe, rollback, partition, add, rekey, join or a lie of dishonest_site.patch.

    A rollback restores the disk of the node's last kill, if any. The revision of an add or a rekey is published
    at `end_s`, when the node starts with it. A join is an add that an operation signs during the run.
    """

    action: str
    nodes: list[str]
    start_s: float
    end_s: float


@dataclass(frozen=True)
class PowerLoss:
    start_s: float
    end_s: float
    host_indexes: list[int]


@dataclass(frozen=True)
class Operation:
    """`command` has the arguments of `nexbridge`, or names a client in run_operations.py.

    `is_success` is None if the manual states no exit code. The client contacts only `gateways`, if there are any.
    """

    time_s: float
    command: str
    is_success: bool | None = True
    expected_text: str = ""
    gateways: tuple[str, ...] = ()


@dataclass(frozen=True)
class Limit:
    """Binds from the successful exit of the operation at `time_s` until `end_s`. A cap has no `site_ids`."""

    time_s: float
    end_s: float
    power_w: int
    site_ids: tuple[int, ...] = ()


@dataclass(frozen=True)
class StatusValue:
    """Every gateway that holds the command between the two times has `value` at the dotted `path`."""

    start_s: float
    end_s: float
    path: str
    value: object


@dataclass(frozen=True)
class Adjustment:
    """Adds `discharged_wh` to the interval that contains `time_s`."""

    site_id: int
    time_s: float
    discharged_wh: int


@dataclass
class Timeline:
    faults: list[Fault] = field(default_factory=list)
    device_faults: list[Fault] = field(default_factory=list)
    power_losses: list[PowerLoss] = field(default_factory=list)
    # The two nodes of each fault lose their link.
    link_faults: list[Fault] = field(default_factory=list)
    # A node that starts after its time listens on another port.
    address_change_times_s: dict[str, float] = field(default_factory=dict)
    # A site that starts after the first time has a wrong clock. The fleet has no time until the second.
    clock_fault_s: tuple[float, float] = (math.inf, math.inf)
    operations: list[Operation] = field(default_factory=list)
    # Input files of the operations, by name. `{time:N}` stands for the UTC of N seconds into the run.
    files: dict[str, str] = field(default_factory=dict)
    # Sent over HTTP. If this and `commands` are empty, the plan's setpoint stream is used.
    setpoints: list[tuple[float, int]] = field(default_factory=list)
    # The commands that the operations put in force.
    commands: list[tuple[float, int]] = field(default_factory=list)
    schedule_step_times_s: list[float] = field(default_factory=list)
    idle_windows_s: list[tuple[float, float]] = field(default_factory=list)
    limits: list[Limit] = field(default_factory=list)
    status_values: list[StatusValue] = field(default_factory=list)
    adjustments: list[Adjustment] = field(default_factory=list)
