"""Register maps over an inverter model, served by pymodbus. The SunSpec layouts are pysunspec2's."""

import asyncio
import logging
import math
import random
import struct
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager

from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice
from sunspec2.device import Model  # type: ignore[import-untyped]

from inverter_model import CAPACITY_WH, RATING_W, Deviation, Inverter
from running_fleet import HOST, TIMEOUT_S

# pymodbus dumps its recent frames whenever a client disconnects during a request.
logging.getLogger("pymodbus.logging").addFilter(
    lambda record: "not connected" not in record.getMessage()
)

UNIT_ID = 9
Points = Mapping[str, int | str | None]


def pack_registers(layout: str, *values: object) -> list[int]:
    data = struct.pack(">" + layout, *values)
    return list(struct.unpack(f">{len(data) // 2}H", data))


class Device:
    """Registers from `base_address` on."""

    # The options with which a site uses it.
    options = ""
    base_address = 0
    registers: list[int]
    inverter: Inverter

    def update_registers(self) -> None:
        raise NotImplementedError

    def write_registers(self, index: int, values: list[int]) -> ExcCodes | None:
        return ExcCodes.ILLEGAL_ADDRESS


class SunSpecDevice(Device):
    """It refuses writes to points that are read-only or not implemented, as SunSpec requires."""

    base_address = 40000

    def __init__(self, inverter: Inverter, points: Points) -> None:
        """`points` has names such as `701.W`; None removes one. Their order is that of the models."""
        self.inverter = inverter
        self.registers = pack_registers("4s", b"SunS")
        self._spans: dict[str, tuple[slice, bool]] = {}
        self._writable_indexes: set[int] = set()
        implemented = {
            name: value for name, value in points.items() if value is not None
        }
        for model_id in dict.fromkeys(name.split(".")[0] for name in implemented):
            self._append_model(int(model_id), implemented)
        self.registers += [0xFFFF, 0]

    def _append_model(self, model_id: int, points: Points) -> None:
        model = Model(model_id)
        model.ID.value, model.L.value = model_id, model.len - 2
        for point_name, point in model.points.items():
            name = f"{model_id}.{point_name}"
            if name in points:
                point.value = points[name]
                start = len(self.registers) + point.offset
                is_signed = point.pdef["type"].startswith(("int", "sunssf"))
                self._spans[name] = (slice(start, start + point.len), is_signed)
                if point.pdef.get("access") == "RW":
                    self._writable_indexes.update(range(start, start + point.len))
        self.registers += pack_registers(f"{2 * model.len}s", bytes(model.get_mb()))

    def get_point(self, name: str) -> int:
        span, is_signed = self._spans[name]
        data = b"".join(register.to_bytes(2) for register in self.registers[span])
        return int.from_bytes(data, signed=is_signed)

    def set_point(self, name: str, value: float, scale_name: str | None = None) -> None:
        """A value beyond the point's range wraps. A point that is not implemented stays so."""
        if name in self._spans and (scale_name is None or scale_name in self._spans):
            exponent = self.get_point(scale_name) if scale_name else 0
            integer = round(value / 10.0**exponent)
            span, _ = self._spans[name]
            shifts = reversed(range(0, 16 * (span.stop - span.start), 16))
            self.registers[span] = [integer >> shift & 0xFFFF for shift in shifts]

    def write_registers(self, index: int, values: list[int]) -> ExcCodes | None:
        indexes = range(index, index + len(values))
        if not self._writable_indexes.issuperset(indexes):
            return ExcCodes.ILLEGAL_ADDRESS
        previous = self.registers.copy()
        self.registers[index : indexes.stop] = values
        names = {
            name for name, (span, _) in self._spans.items() if span.start in indexes
        }
        if error := self.apply_points(names):
            self.registers = previous
        return error

    def apply_points(self, names: set[str]) -> ExcCodes | None:
        return None


class SunSpec704(SunSpecDevice):
    """Its scale factors and its order of models differ from the simulator's."""

    # It replaces `WSet_SF` after the next setpoint.
    next_setpoint_scale: int | None = None

    def __init__(self, deviation: Deviation, points: Points | None = None) -> None:
        defaults: Points = {
            "1.Mn": "Example Power", "1.Md": "EP-1000", "1.SN": "A-17",
            "713.WHRtg": CAPACITY_WH // 1000, "713.WH_SF": 3, "713.SoC": 0, "713.Pct_SF": -2,
            "703.ES": 1,
            "704.WSetEna": 0, "704.WSetMod": 0, "704.WSet": 0, "704.WSet_SF": 1,
            "704.WSetRvrt": 70, "704.WSetEnaRvrt": 0, "704.WSetRvrtTms": 0,
            "702.WMaxRtg": RATING_W // 1000, "702.WChaRteMaxRtg": RATING_W // 1000, "702.W_SF": 3,
            "701.InvSt": 3, "701.W": 0, "701.W_SF": 2,
            "701.TotWhInj": 0, "701.TotWhAbs": 0, "701.TotWh_SF": -1,
        }  # fmt: skip
        super().__init__(Inverter(deviation), {**defaults, **(points or {})})

    def update_registers(self) -> None:
        self.set_point("701.W", self.inverter.metered_w, "701.W_SF")
        self.set_point("701.TotWhInj", self.inverter.discharged_wh, "701.TotWh_SF")
        self.set_point("701.TotWhAbs", self.inverter.charged_wh, "701.TotWh_SF")
        self.set_point("713.SoC", self.inverter.charge_percent, "713.Pct_SF")

    def apply_points(self, names: set[str]) -> ExcCodes | None:
        has_timer = "704.WSetRvrtTms" in self._spans
        watchdog_s = self.get_point("704.WSetRvrtTms") if has_timer else 0
        if (
            "704.WSetRvrtTms" in names
            and watchdog_s < self.inverter.deviation.min_watchdog_s
        ):
            return ExcCodes.ILLEGAL_VALUE
        if "704.WSetRvrtTms" in names:
            self.inverter.restart_timer(watchdog_s)
        if names & {"704.WSet", "704.WSetPct"}:
            if self.get_point("704.WSetMod") == 1:
                point, unit_w = "704.WSet", 1.0
            else:
                point, unit_w = "704.WSetPct", RATING_W / 100
            assert (
                self.get_point(f"{point}Rvrt"),
                self.get_point("704.WSetEnaRvrt"),
            ) == (0, 1)
            power_w = (
                unit_w * self.get_point(point) * 10 ** self.get_point(f"{point}_SF")
            )
            self.inverter.set_power(self.get_point("704.WSetEna") * power_w, watchdog_s)
            if self.next_setpoint_scale is not None:
                self.set_point("704.WSet_SF", self.next_setpoint_scale)
        return None


class SunSpec704Percent(SunSpec704):
    options = "--battery-device sunspec-704-percent"

    def __init__(self, deviation: Deviation) -> None:
        absent = dict.fromkeys(["704.WSet", "704.WSet_SF", "704.WSetRvrt"])
        percent = {"704.WSetPct": 0, "704.WSetPctRvrt": 7, "704.WSetPct_SF": -2}
        super().__init__(deviation, {**absent, **percent})


class SunSpec124(SunSpecDevice):
    """Model 124 with the inverter model 103, or with the battery model 802."""

    options = "--battery-device sunspec-124"

    def __init__(self, deviation: Deviation, model_id: int) -> None:
        storage: Points = {
            "1.Mn": "Example Power",
            "124.WChaMax": RATING_W // 100, "124.WChaMax_SF": 2, "124.StorCtl_Mod": 0,
            "124.OutWRte": 10000, "124.InWRte": 10000, "124.InOutWRte_SF": -2,
            "124.InOutWRte_RvrtTms": 0,
        }  # fmt: skip
        others: dict[int, Points] = {
            103: {"103.W": 0, "103.W_SF": 2, "103.St": 4, "124.ChaGriSet": 0,
                  "124.ChaState": 0, "124.ChaState_SF": -2},
            802: {"802.W": 0, "802.W_SF": 2, "802.State": 3, "802.CtrlHb": 0,
                  "802.SoC": 0, "802.SoC_SF": -2},
        }  # fmt: skip
        super().__init__(Inverter(deviation), {**storage, **others[model_id]})

    def update_registers(self) -> None:
        self.set_point("103.W", self.inverter.metered_w, "103.W_SF")
        self.set_point("802.W", self.inverter.metered_w, "802.W_SF")
        self.set_point("124.ChaState", self.inverter.charge_percent, "124.ChaState_SF")
        self.set_point("802.SoC", self.inverter.charge_percent, "802.SoC_SF")

    def apply_points(self, names: set[str]) -> ExcCodes | None:
        if "124.OutWRte" in names and self.get_point("124.StorCtl_Mod") == 3:
            # The device takes the power nearest to zero that both limits allow.
            rate = min(
                self.get_point("124.OutWRte"), max(0, -self.get_point("124.InWRte"))
            )
            watchdog_s = self.get_point("124.InOutWRte_RvrtTms")
            self.inverter.set_power(rate * RATING_W / 10000, watchdog_s)
        return None


class SunSpecMeter(SunSpecDevice):
    """It reads the true power, and counts import as positive."""

    def __init__(self, inverter: Inverter, model_id: int) -> None:
        self._model_id = model_id
        points = {"W": 0, "W_SF": 2, "TotWhExp": 1, "TotWhImp": 1, "TotWh_SF": 0}
        super().__init__(
            inverter, {f"{model_id}.{name}": value for name, value in points.items()}
        )

    def update_registers(self) -> None:
        model_id = self._model_id
        self.set_point(
            f"{model_id}.W", -self.inverter.update_power(), f"{model_id}.W_SF"
        )
        self.set_point(f"{model_id}.TotWhExp", self.inverter.discharged_wh)
        self.set_point(f"{model_id}.TotWhImp", self.inverter.charged_wh)


class Fems(Device):
    """The Modbus table of OpenEMS, with the blocks `_sum` and `ess0`."""

    options = "--battery-device fenecon-fems"

    def __init__(self, deviation: Deviation) -> None:
        self.inverter = Inverter(deviation)
        self.registers = [0xFFFF] * 800
        self.registers[616:618] = pack_registers("f", CAPACITY_WH)
        self.registers[702:706] = pack_registers("ff", -RATING_W, RATING_W)

    def update_registers(self) -> None:
        inverter = self.inverter
        self.registers[351:359] = pack_registers(
            "dd", inverter.charged_wh, inverter.discharged_wh
        )
        self.registers[602:606] = pack_registers(
            "HHf", round(inverter.charge_percent), 1, inverter.metered_w
        )

    def write_registers(self, index: int, values: list[int]) -> ExcCodes | None:
        if (index, len(values)) != (706, 2):
            return ExcCodes.ILLEGAL_ADDRESS
        self.inverter.set_power(struct.unpack(">f", struct.pack(">2H", *values))[0], 60)
        return None


class DeviceServer:
    """Applies the device's transport faults. It handles one request at a time."""

    def __init__(self, device: Device, seed: int) -> None:
        self._device = device
        self._random = random.Random(seed)
        self._lock = asyncio.Lock()
        self._ready_time = 0.0
        self._answer_time = -math.inf
        # Whether the latest request came too early, so that it gets no response.
        self._is_dropping = False

    async def start_server(self) -> ModbusTcpServer:
        device = self._device
        data = SimData(
            device.base_address, values=device.registers, datatype=DataType.REGISTERS
        )
        server = ModbusTcpServer(
            SimDevice(UNIT_ID, simdata=[data], action=self._handle_request),
            address=(HOST, 0),
            trace_connect=self._handle_connection,
            trace_packet=self._filter_packet,
        )
        await server.serve_forever(background=True)
        return server

    def _handle_connection(self, is_connected: bool) -> None:
        if is_connected:
            self._ready_time = (
                time.monotonic() + self._device.inverter.deviation.lost_start_s
            )

    def _filter_packet(self, is_sending: bool, packet: bytes) -> bytes:
        now = time.monotonic()
        if is_sending:
            return b"" if now < self._ready_time or self._is_dropping else packet
        return packet

    async def _handle_request(
        self,
        _function_code: int,
        start_address: int,
        address: int,
        count: int,
        registers: list[int],
        values: list[int] | list[bool] | None,
    ) -> ExcCodes | None:
        device, deviation = self._device, self._device.inverter.deviation
        self._is_dropping = (
            time.monotonic() - self._answer_time < deviation.min_request_gap_s
        )
        if self._is_dropping:
            return ExcCodes.DEVICE_BUSY
        self._answer_time = time.monotonic()
        if deviation.response_delay_s:
            async with self._lock:
                await asyncio.sleep(deviation.response_delay_s)
        if (
            time.monotonic() < self._ready_time
            or self._random.random() < deviation.busy_share
        ):
            return ExcCodes.DEVICE_BUSY
        if values is not None:
            return device.write_registers(address - device.base_address, list(values))
        if count > deviation.max_read_count:
            return ExcCodes.ILLEGAL_ADDRESS
        device.inverter.update_power()
        device.update_registers()
        index = device.base_address - start_address
        registers[index : index + len(device.registers)] = device.registers
        return None


async def cancel_requests() -> None:
    tasks = asyncio.all_tasks() - {asyncio.current_task()}
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


@contextmanager
def serve_devices(devices: Sequence[Device]) -> Iterator[list[str]]:
    """Yields the address of each device's pymodbus server."""
    loop = asyncio.new_event_loop()
    servers = [
        loop.run_until_complete(DeviceServer(device, seed).start_server())
        for seed, device in enumerate(devices)
    ]
    addresses = []
    for server in servers:
        assert isinstance(server.transport, asyncio.Server)
        addresses.append(f"{HOST}:{server.transport.sockets[0].getsockname()[1]}")
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield addresses
    finally:
        for server in servers:
            asyncio.run_coroutine_threadsafe(server.shutdown(), loop).result(TIMEOUT_S)
        asyncio.run_coroutine_threadsafe(cancel_requests(), loop).result(TIMEOUT_S)
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
