"""Serves one shard of a plan's batteries over Modbus TCP, and logs their true state."""

import asyncio
import random
import struct
from contextlib import suppress
from ctypes import Array, c_double
from multiprocessing import RawArray, get_context
from pathlib import Path

from battery import STEP_S, Battery, GridMeter
from event_log import EventLog
from plan import GRID_METER_UNIT_ID, Plan

STEPS_PER_EVENT = 50
STEPS_PER_SITE_POWER = 5


async def serve_batteries(
    plan: Plan,
    shard: int,
    log: EventLog,
    end_s: float,
    shard_powers_w: "Array[c_double]",
) -> None:
    site_ids = [id for id in range(plan.site_count) if plan.get_shard(id) == shard]
    batteries = {
        plan.get_unit_id(id): Battery(plan.parameters[id], random.Random(id))
        for id in site_ids
    }
    devices = {
        GRID_METER_UNIT_ID: GridMeter(plan.rating_w, shard_powers_w),
        **batteries,
    }

    async def serve_connection(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError, EOFError, asyncio.CancelledError):
            while True:
                transaction, _, length, unit = struct.unpack(
                    ">HHHB", await reader.readexactly(7)
                )
                request = await reader.readexactly(length - 1)
                response = devices[unit].answer_request(log.get_time(), request)
                writer.write(
                    struct.pack(">HHHB", transaction, 0, len(response) + 1, unit)
                    + response
                )
        writer.close()

    server = await asyncio.start_server(
        serve_connection, plan.control_address, plan.get_battery_port(shard)
    )
    first_step = (int(log.get_time() / STEP_S) // STEPS_PER_EVENT + 1) * STEPS_PER_EVENT
    totals_w, powers_w, max_lateness_s = [], [], 0.0
    for step in range(first_step + 1, round(end_s / STEP_S)):
        await asyncio.sleep(step * STEP_S - log.get_time())
        max_lateness_s = max(max_lateness_s, log.get_time() - step * STEP_S)
        for battery in batteries.values():
            battery.advance_to(step * STEP_S)
        totals_w.append(round(sum(battery.power_w for battery in batteries.values())))
        shard_powers_w[shard] = totals_w[-1]
        if step % STEPS_PER_SITE_POWER == 0:
            powers_w.append([round(b.power_w) for b in batteries.values()])
        if step % STEPS_PER_EVENT == 0:
            for fault in plan.device_faults:
                if (time_s := round(step * STEP_S, 2)) in (fault.start_s, fault.end_s):
                    for id in set(map(int, fault.nodes)).intersection(site_ids):
                        batteries[plan.get_unit_id(id)].set_fault(
                            fault.action, time_s == fault.start_s
                        )
            log.write_event(
                "batteries",
                time_s=round(step * STEP_S, 2),
                totals_w=totals_w,
                powers_w=powers_w,
                site_ids=site_ids,
                states=[
                    [
                        round(value, 2)
                        for value in (
                            b.discharged_wh,
                            b.charged_wh,
                            b.get_charge_percent(),
                            b.power_w,
                        )
                    ]
                    for b in batteries.values()
                ],
                violation_count=sum(b.violation_count for b in batteries.values()),
                max_lateness_s=round(max_lateness_s, 3),
            )
            totals_w, powers_w, max_lateness_s = [], [], 0.0
    server.close()


def start_battery_servers(
    plan: Plan, output_directory: Path, origin_unix_s: float, end_s: float
) -> None:
    """Starts one process per shard, which ends at `end_s` or with the caller."""
    shard_count = plan.get_shard(plan.site_count - 1) + 1
    shard_powers_w = RawArray(c_double, shard_count)

    def run_shard(shard: int) -> None:
        log = EventLog(output_directory / f"batteries-{shard}.jsonl", origin_unix_s)
        asyncio.run(serve_batteries(plan, shard, log, end_s, shard_powers_w))

    for shard in range(shard_count):
        get_context("fork").Process(
            target=run_shard, args=(shard,), daemon=True
        ).start()
