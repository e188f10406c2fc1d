"""A finished run: its plan, the clients' events, the batteries' true state and the exported ledgers."""

import csv
import json
from dataclasses import dataclass
from functools import cached_property
from itertools import combinations
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from battery import STEP_S, Parameters
from event_log import Event, read_events
from network import LATENESS_THRESHOLD_S
from plan import Plan
from serve_batteries import STEPS_PER_EVENT, STEPS_PER_SITE_POWER
from timeline import Fault

Array = NDArray[np.float64]
Row = dict[str, str]
STATE_PERIOD_S = STEP_S * STEPS_PER_EVENT
SITE_POWER_PERIOD_S = STEP_S * STEPS_PER_SITE_POWER
AUDIT_DEADLINE_S = 60
DISCHARGED, CHARGED, CHARGE_PERCENT, POWER = range(4)


@dataclass
class Recording:
    plan: Plan
    events: dict[str, list[Event]]
    # By content (`records` or `positions`) and site.
    exports: dict[str, dict[str, list[Row]]]

    def get_events(self, kind: str) -> list[Event]:
        return self.events.get(kind, [])

    @property
    def parameters(self) -> list[Parameters]:
        return self.plan.parameters

    @cached_property
    def total_power_w(self) -> Array:
        """Index `i` is the time `i * STEP_S`."""
        totals_w = np.zeros(round(self.plan.end_s / STEP_S))
        for event in self.get_events("batteries"):
            end = round(event["time_s"] / STEP_S) + 1
            if event["time_s"] > 0:
                totals_w[end - STEPS_PER_EVENT : end] += event["totals_w"]
        return totals_w

    @cached_property
    def site_powers_w(self) -> Array:
        """Indexed by time in SITE_POWER_PERIOD_S and site."""
        powers_w = np.zeros(
            (round(self.plan.end_s / SITE_POWER_PERIOD_S), self.plan.site_count)
        )
        for event in self.get_events("batteries"):
            end = round(event["time_s"] / SITE_POWER_PERIOD_S) + 1
            if event["time_s"] > 0:
                powers_w[end - len(event["powers_w"]) : end, event["site_ids"]] = event[
                    "powers_w"
                ]
        return powers_w

    def get_site_powers(self, start_s: float, end_s: float) -> Array:
        start, end = (round(t / SITE_POWER_PERIOD_S) for t in (start_s, end_s))
        return self.site_powers_w[start:end]

    @cached_property
    def states(self) -> Array:
        """Indexed by time in STATE_PERIOD_S, site and quantity. The energy includes the approved adjustments."""
        states = np.full(
            (round(self.plan.end_s / STATE_PERIOD_S), self.plan.site_count, 4), np.nan
        )
        for event in reversed(self.get_events("batteries")):
            if event["time_s"] >= 0:
                states[
                    : round(event["time_s"] / STATE_PERIOD_S) + 1, event["site_ids"]
                ] = event["states"]
        for adjustment in self.plan.timeline.adjustments:
            first = round(adjustment.time_s / STATE_PERIOD_S)
            states[first:, adjustment.site_id, DISCHARGED] += adjustment.discharged_wh
        return states

    def get_states(self, time_s: float) -> Array:
        return np.asarray(
            self.states[
                max(0, min(len(self.states) - 1, round(time_s / STATE_PERIOD_S)))
            ]
        )

    @cached_property
    def stall_times_s(self) -> Array:
        """The times at which the machine has delayed the battery servers or the router."""
        events = [
            e
            for e in self.get_events("batteries")
            if e["max_lateness_s"] > LATENESS_THRESHOLD_S
        ]
        return np.array([e["time_s"] for e in events + self.get_events("router_stall")])

    def is_stalled(self, start_s: float, end_s: float) -> bool:
        """P1 counts stalled sites as lost. An event can be STATE_PERIOD_S late, and a stall's effect lasts up to 1 s."""
        times_s = self.stall_times_s
        return bool(
            ((times_s >= start_s - 1) & (times_s <= end_s + STATE_PERIOD_S)).any()
        )

    @cached_property
    def faults(self) -> list[Fault]:
        """The plan's faults, and a kill for each gap in a host's heartbeats that ends with its restart."""
        faults = list(self.plan.faults)
        for start in self.get_events("host_start"):
            times_s = [
                event["time_s"]
                for event in self.get_events("heartbeat")
                if event["host"] == start["host"] and event["time_s"] < start["time_s"]
            ]
            if times_s and start["time_s"] < self.plan.end_s:
                nodes = [
                    n
                    for n in self.plan.sites + self.plan.gateways
                    if self.plan.get_host(n) == start["host"]
                ]
                # The power failed in the second after the last heartbeat.
                faults += [
                    Fault("kill", nodes, times_s[-1] + delay_s, start["time_s"])
                    for delay_s in (0, 1)
                ]
        return faults

    @cached_property
    def removal_times_s(self) -> dict[str, float]:
        """The time at which `fleet retire` succeeded, by site."""
        return {
            event["arguments"][2]: event["time_s"]
            for event in self.get_events("command")
            if "retire" in event["arguments"] and event["code"] == 0
        }

    def list_members(self, time_s: float) -> set[str]:
        return {
            site
            for site in self.plan.sites
            if self.plan.join_times_s.get(site, -np.inf)
            <= time_s
            < self.removal_times_s.get(site, np.inf)
        }

    @cached_property
    def fault_edges_s(self) -> list[float]:
        """The times at which a fault or a retirement starts or ends, or an operation cuts the flows. A meter reset has no end."""
        return sorted(
            {
                time_s
                for fault in self.faults + self.plan.device_faults
                for time_s in (fault.start_s, fault.end_s)
                if fault.nodes
                and (fault.action, time_s) != ("meter_reset", fault.end_s)
            }
            | {retirement.start_s for retirement in self.plan.retirements}
            | set(self.removal_times_s.values())
            | {
                o.time_s
                for o in self.plan.timeline.operations
                if o.command.startswith(("stop", "limit"))
            }
        )

    def list_absent_nodes(self, time_s: float) -> set[str]:
        return {
            node
            for fault in self.faults
            if fault.start_s <= time_s < fault.end_s
            for node in fault.nodes
        }

    @cached_property
    def lies(self) -> list[Fault]:
        return [fault for fault in self.faults if fault.action.startswith("lie_")]

    def compute_audit_time_left_s(self, time_s: float) -> float:
        """Returns how much longer a lie that began by `time_s` may disturb the fleet."""
        ends_s = [
            lie.start_s + AUDIT_DEADLINE_S for lie in self.lies if lie.start_s <= time_s
        ]
        return max([time_s, *ends_s]) - time_s

    def has_gateway_majority(self, time_s: float) -> bool:
        absent = self.list_absent_nodes(time_s) & set(self.plan.gateways)
        return 2 * len(absent) < len(self.plan.gateways)

    @cached_property
    def initial_links(self) -> set[tuple[str, str]]:
        return (
            {(str(a), str(b)) for a, b in self.plan.links}
            | set(combinations(self.plan.gateways, 2))
            | {
                (event["site"], peer)
                for event in self.get_events("neighbors")
                for peer in event["peers"]
                if peer in self.plan.gateways
            }
        )

    def list_disconnected_sites(self, time_s: float) -> set[str]:
        """The absent sites, and those outside the largest component."""
        absent = self.list_absent_nodes(time_s)
        components = {
            node: {node}
            for node in self.plan.sites + self.plan.gateways
            if node not in absent
        }
        for a, b in self.initial_links:
            if a in components and b in components and b not in components[a]:
                merged = components[a] | components[b]
                components.update(dict.fromkeys(merged, merged))
        largest = max(
            [set(), *components.values()],
            key=lambda nodes: len(nodes - set(self.plan.gateways)),
        )
        # The product chooses the links of an added site.
        added = self.plan.join_times_s.keys() - absent
        return set(self.plan.sites) - largest - added

    @cached_property
    def commands(self) -> list[tuple[float, int]]:
        """The times and powers of the setpoints that were sent, without renewals.

        A setpoint has reached nobody if every gateway was down and refused the connection.
        """
        commands: list[tuple[float, int]] = []
        for event in self.get_events("setpoint"):
            refusing_urls = {
                reply["url"]
                for reply in self.get_events("http_reply")
                if 0 <= reply["time_s"] - event["time_s"] < 1
                and reply["url"].endswith("/v1/setpoints")
                and "Connection refused" in str(reply["response"])
            }
            is_unsent = len(refusing_urls) == len(self.plan.gateways)
            if is_unsent and set(self.plan.gateways) <= self.list_absent_nodes(
                event["time_s"]
            ):
                continue
            if not commands or commands[-1][1] != event["power_w"]:
                commands.append((event["time_s"], event["power_w"]))
        return commands

    def get_command(self, time_s: float) -> int:
        return next(
            (
                power_w
                for start_s, power_w in reversed(self.commands)
                if start_s <= time_s
            ),
            0,
        )


def load_recording(plan_path: Path, output_directory: Path) -> Recording:
    exports = {
        content: {
            path.name.partition(".")[0]: list(
                csv.DictReader(path.read_text().splitlines())
            )
            for path in output_directory.rglob(f"*.{content}.csv")
        }
        for content in ("records", "positions")
    }
    return Recording(
        Plan(**json.loads(plan_path.read_text())),
        read_events(output_directory.rglob("*.jsonl")),
        exports,
    )
