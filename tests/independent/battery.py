"""An imperfect battery and its SunSpec registers (models 1, 701, 702, 704 and 713), and a grid meter."""

import math
import random
import struct
from collections import deque
from ctypes import Array, c_double
from dataclasses import dataclass, replace

STEP_S = 0.01
BASE_ADDRESS = 40000
MODEL_LENGTHS = {1: 66, 701: 153, 702: 50, 704: 65, 713: 7, 0xFFFF: 0}


@dataclass(frozen=True)
class Parameters:
    """Fractions refer to `rating_w`."""

    capacity_wh: int
    rating_w: int
    charge_percent: float
    efficiency: float
    gain: float
    droop_fraction: float
    offset_fraction: float
    dead_time_s: float
    lag_s: float
    is_second_order: bool
    ramp_fraction_per_s: float
    refresh_s: float
    noise_fraction: float
    hidden_limit_fraction: float

    def compute_steady_power(self, setpoint_w: float) -> float:
        fraction = max(-1, min(1, setpoint_w / self.rating_w))
        fraction *= self.gain - self.droop_fraction * abs(fraction)
        limit = self.hidden_limit_fraction
        return self.rating_w * max(-limit, min(limit, fraction + self.offset_fraction))


def draw_parameters(site_id: int) -> Parameters:
    """Depends only on `site_id`, so that commissioning profiles can be reused."""
    rng = random.Random(site_id)
    capacity_kwh = round(500 * 8 ** (rng.random() ** 2))
    dead_time_s, lag_s, ramp, refresh_s = rng.choices(
        [
            (0.02, 0.07, 99, 0.2),
            (0.15, 0.3, 99, 1),
            (0.05, 0.1, 0.1, 0.5),
            (1.2, 0.3, 99, 3),
        ],
        [55, 25, 15, 5],
    )[0]
    is_limited = site_id % 29 == 7
    return Parameters(
        capacity_wh=1000 * capacity_kwh,
        rating_w=1000 * round(capacity_kwh * rng.uniform(0.5, 1)),
        charge_percent=50 if is_limited else rng.uniform(47.7, 52.3),
        efficiency=rng.uniform(0.92, 0.97),
        gain=rng.uniform(0.95, 1.05),
        droop_fraction=rng.uniform(0, 0.005),
        offset_fraction=rng.uniform(-0.005, 0.005),
        dead_time_s=dead_time_s * rng.uniform(0.8, 1.1),
        lag_s=lag_s * rng.uniform(0.8, 1.2),
        is_second_order=rng.random() < 0.25,
        ramp_fraction_per_s=ramp,
        refresh_s=refresh_s,
        noise_fraction=0.002,
        hidden_limit_fraction=rng.uniform(0.3, 0.8) if is_limited else 1,
    )


def draw_ideal_parameters(site_id: int, charge_percent: float) -> Parameters:
    """The same battery with an exact meter, behind an inverter with a first-order lag of 50 ms."""
    return replace(
        draw_parameters(site_id),
        charge_percent=charge_percent,
        gain=1,
        droop_fraction=0,
        offset_fraction=0,
        dead_time_s=0,
        lag_s=0.05,
        is_second_order=False,
        ramp_fraction_per_s=1000,
        refresh_s=STEP_S,
        noise_fraction=0,
        hidden_limit_fraction=1,
    )


class SunSpecDevice:
    def __init__(self, model_lengths: dict[int, int]) -> None:
        self.registers = bytearray(b"SunS")
        self.model_offsets = {}
        for model, length in model_lengths.items():
            self.model_offsets[model] = len(self.registers)
            self.registers += struct.pack(">HH", model, length) + bytes(2 * length)
        self.store_point(1, 2, "32s", b"Independent")

    def store_point(
        self, model: int, offset: int, layout: str, *values: object
    ) -> None:
        index = self.model_offsets[model] + 2 * offset
        struct.pack_into(">" + layout, self.registers, index, *values)

    def load_point(self, model: int, offset: int, layout: str) -> int:
        index = self.model_offsets[model] + 2 * offset
        return int(struct.unpack_from(">" + layout, self.registers, index)[0])

    def read_registers(self, index: int, byte_count: int) -> bytes:
        return bytes(self.registers[index : index + byte_count])

    def write_registers(self, time_s: float, index: int, data: bytes) -> None:
        self.registers[index : index + len(data)] = data

    def answer_request(self, time_s: float, request: bytes) -> bytes:
        """Maps a Modbus request PDU to its response PDU."""
        function, address, count = struct.unpack_from(">BHH", request)
        index = 2 * (address - BASE_ADDRESS)
        if function not in (3, 16):
            return bytes([function | 0x80, 1])
        if index < 0 or index + 2 * count > len(self.registers):
            return bytes([function | 0x80, 2])
        if function == 3:
            return bytes([3, 2 * count]) + self.read_registers(index, 2 * count)
        self.write_registers(time_s, index, request[6:])
        return request[:5]


class GridMeter(SunSpecDevice):
    """Model 203, which measures the sum of `shard_powers_w`."""

    def __init__(self, rating_w: int, shard_powers_w: "Array[c_double]") -> None:
        super().__init__({1: 66, 203: 105, 0xFFFF: 0})
        self.shard_powers_w = shard_powers_w
        self.power_exponent = math.ceil(math.log10(rating_w / 25000))
        self.store_point(203, 22, "h", self.power_exponent)

    def read_registers(self, index: int, byte_count: int) -> bytes:
        power_w = sum(self.shard_powers_w)
        self.store_point(203, 18, "h", round(power_w / 10**self.power_exponent))
        return super().read_registers(index, byte_count)


class Battery(SunSpecDevice):
    def __init__(self, parameters: Parameters, rng: random.Random) -> None:
        super().__init__(MODEL_LENGTHS)
        self.parameters, self.rng = parameters, rng
        self.stored_wh = parameters.capacity_wh * parameters.charge_percent / 100
        self.discharged_wh = rng.uniform(1e6, 1e9)
        self.charged_wh = self.discharged_wh * 1.1
        self.power_w = self.ramped_w = self.filtered_w = self.target_w = 0.0
        self.delayed_targets: deque[tuple[float, float]] = deque()
        self.revert_time_s, self.refresh_time_s = math.inf, -math.inf
        self.violation_count = 0
        self.limit_w = math.inf
        self.register_origins_wh = (0.0, 0.0)
        self.is_meter_stalled = False
        self.power_exponent = math.ceil(math.log10(parameters.rating_w / 25000))
        self.store_point(701, 3, "HHH", 1, 3, 1)
        self.store_point(701, 116, "h", self.power_exponent)
        for offset in (2, 10, 11, 26, 34, 35):
            self.store_point(702, offset, "H", parameters.rating_w // 1000)
        self.store_point(702, 45, "h", 3)
        self.store_point(713, 2, "H", parameters.capacity_wh // 1000)
        self.store_point(713, 7, "hh", 3, -1)

    def get_charge_percent(self) -> float:
        return 100 * self.stored_wh / self.parameters.capacity_wh

    def write_registers(self, time_s: float, index: int, data: bytes) -> None:
        super().write_registers(time_s, index, data)
        if index <= self.model_offsets[704] + 2 * 24 < index + len(data):
            setpoint_w = self.load_point(704, 24, "i") * self.load_point(704, 22, "H")
            self.violation_count += abs(setpoint_w) > self.parameters.rating_w
            self.revert_time_s = time_s + (self.load_point(704, 31, "I") or math.inf)
            self.queue_target(time_s, self.parameters.compute_steady_power(setpoint_w))

    def set_fault(self, action: str, is_active: bool) -> None:
        """A trip is reported, and a derate to 5% is not."""
        if action == "meter_stall":
            self.is_meter_stalled = is_active
        elif action != "meter_reset":
            fraction = 0.05 if action == "derate" else 0
            self.limit_w = (
                fraction * self.parameters.rating_w if is_active else math.inf
            )
            self.store_point(701, 4, "H", 6 if is_active and action == "trip" else 3)
        elif is_active:
            self.register_origins_wh = (self.discharged_wh, self.charged_wh)

    def queue_target(self, time_s: float, power_w: float) -> None:
        self.delayed_targets.append((time_s + self.parameters.dead_time_s, power_w))

    def advance_to(self, time_s: float) -> None:
        """Integrates the step of STEP_S that ends at `time_s`."""
        parameters = self.parameters
        if time_s >= self.revert_time_s:
            self.revert_time_s = math.inf
            self.store_point(704, 24, "i", 0)
            self.queue_target(time_s, 0)
        while self.delayed_targets and self.delayed_targets[0][0] <= time_s:
            self.target_w = self.delayed_targets.popleft()[1]
        ramp_w = parameters.ramp_fraction_per_s * parameters.rating_w * STEP_S
        self.ramped_w += max(-ramp_w, min(ramp_w, self.target_w - self.ramped_w))
        self.ramped_w = max(-self.limit_w, min(self.limit_w, self.ramped_w))
        weight = 1 - math.exp(
            -STEP_S * (1 + parameters.is_second_order) / parameters.lag_s
        )
        self.filtered_w += weight * (self.ramped_w - self.filtered_w)
        self.power_w += (weight if parameters.is_second_order else 1) * (
            self.filtered_w - self.power_w
        )
        energy_wh = self.power_w * STEP_S / 3600
        if energy_wh > 0:
            self.discharged_wh += energy_wh
            self.stored_wh -= energy_wh / parameters.efficiency
        else:
            self.charged_wh -= energy_wh
            self.stored_wh -= energy_wh * parameters.efficiency
        if time_s >= self.refresh_time_s:
            self.refresh_time_s = time_s + parameters.refresh_s - STEP_S / 2
            reading_w = self.rng.gauss(
                self.power_w, parameters.noise_fraction * parameters.rating_w
            )
            self.store_point(701, 10, "h", round(reading_w / 10**self.power_exponent))

    def read_registers(self, index: int, byte_count: int) -> bytes:
        if not self.is_meter_stalled:
            discharged_wh, charged_wh = self.register_origins_wh
            self.store_point(701, 19, "Q", int(self.discharged_wh - discharged_wh))
            self.store_point(701, 23, "Q", int(self.charged_wh - charged_wh))
        self.store_point(713, 4, "H", round(10 * self.get_charge_percent()))
        return super().read_registers(index, byte_count)
