"""The layout, setpoints and faults of a run, which every host derives from the same settings."""

import math
import random
from dataclasses import dataclass
from functools import cached_property

from battery import Parameters, draw_ideal_parameters, draw_parameters
from feature_profiles import DURATION_S, FEATURE_PROFILES, TimelineBuilder, draw_links
from timeline import Fault, Timeline

GATEWAYS = ["g0", "g1", "g2"]
SITES_PER_SHARD = 50
SETPOINT_PERIOD_S = 15
INTERVAL_S = 20
OPERATOR_PAYMENT = 1000
GRID_METER_UNIT_ID = 200
LIES = ("lie_stall", "lie_offer", "lie_sink", "lie_check")
PROFILE_DURATIONS_S = {
    "sites": 300,
    "gateways": 240,
    "random": 300,
    "dishonest": 300,
    "membership": 160,
    "quiet": 120,
    "steady": 1020,
    "upgrade": 240,
} | dict.fromkeys(FEATURE_PROFILES, DURATION_S)
MOVED_PORT_OFFSET = 1000


@dataclass(frozen=True)
class Retirement:
    site: str
    start_s: float
    is_forced: bool


@dataclass(frozen=True)
class Plan:
    profile: str
    seed: int
    site_count: int
    control_address: str
    host_addresses: list[str]
    first_port: int
    # The partitioned third still receives datagrams.
    is_partition_one_way: bool = False

    @property
    def stop_s(self) -> int:
        return PROFILE_DURATIONS_S[self.profile]

    @property
    def end_s(self) -> int:
        return self.stop_s + 3 * INTERVAL_S

    @property
    def period_count(self) -> int:
        return 2 if self.retirements else 1

    @property
    def sites(self) -> list[str]:
        return [str(id) for id in range(self.site_count)]

    @property
    def has_ideal_inverters(self) -> bool:
        return self.profile in FEATURE_PROFILES

    @property
    def gateways(self) -> list[str]:
        if self.has_ideal_inverters:
            return [f"g{index}" for index in range(FEATURE_PROFILES[self.profile][1])]
        return GATEWAYS

    @cached_property
    def parameters(self) -> list[Parameters]:
        if not self.has_ideal_inverters:
            return [draw_parameters(id) for id in range(self.site_count)]
        rng, spread = random.Random(self.seed), FEATURE_PROFILES[self.profile][2]
        return [
            draw_ideal_parameters(id, 50 + rng.uniform(-spread, spread))
            for id in range(self.site_count)
        ]

    @cached_property
    def timeline(self) -> Timeline:
        ratings_w = [parameters.rating_w for parameters in self.parameters]
        builder = TimelineBuilder(
            self.seed, ratings_w, self.gateways, len(self.host_addresses)
        )
        if self.has_ideal_inverters:
            FEATURE_PROFILES[self.profile][0](builder)
        return builder.timeline

    @cached_property
    def rating_w(self) -> int:
        return sum(parameters.rating_w for parameters in self.parameters)

    def get_host(self, node: str) -> int:
        return int(node.removeprefix("g")) % len(self.host_addresses)

    def get_mesh_port(self, node: str, time_s: float = 0) -> int:
        change_s = self.timeline.address_change_times_s.get(node, math.inf)
        offset = (self.gateways + self.sites).index(node)
        return self.first_port + 100 + offset + MOVED_PORT_OFFSET * (time_s > change_s)

    def get_mesh_address(self, node: str, time_s: float = 0) -> str:
        return f"{self.host_addresses[self.get_host(node)]}:{self.get_mesh_port(node, time_s)}"

    def get_http_address(self, gateway: str) -> str:
        return f"{self.host_addresses[self.get_host(gateway)]}:{self.first_port + 1 + self.gateways.index(gateway)}"

    def get_url(self, gateway: str) -> str:
        return f"https://{self.get_http_address(gateway)}"

    def get_shard(self, site_id: int) -> int:
        return site_id // SITES_PER_SHARD

    def get_unit_id(self, site_id: int) -> int:
        return site_id % SITES_PER_SHARD + 1

    def get_battery_port(self, shard: int) -> int:
        return self.first_port + 10 + shard

    def get_battery_options(self, site_id: int) -> list[str]:
        port = self.get_battery_port(self.get_shard(site_id))
        return [
            f"--battery={self.control_address}:{port}",
            f"--battery-unit={self.get_unit_id(site_id)}",
        ]

    @cached_property
    def links(self) -> list[tuple[int, int]]:
        """The links of the initial members."""
        ids = [int(site) for site in self.sites if site not in self.join_times_s]
        return draw_links(ids, random.Random(self.seed))

    @cached_property
    def setpoints(self) -> list[tuple[int, int]]:
        """Times and powers. `sites` exceeds the rating once, and `steady` lets a setpoint expire."""
        rng = random.Random(self.seed)
        fractions = {
            time_s: rng.uniform(-0.25, 0.25)
            for time_s in range(SETPOINT_PERIOD_S, self.stop_s, SETPOINT_PERIOD_S)
        } | {60: 0}
        if self.profile in ("random", "membership"):
            fractions = {
                time_s: fractions[max(15, time_s - time_s % 45)] for time_s in fractions
            }
        if self.profile == "sites":
            fractions |= {90: 0.4, 105: 1.2, 120: 0.35}
        if self.profile == "steady":
            del fractions[150], fractions[165]
        return [
            (time_s, int(round(value * self.rating_w, -3)))
            for time_s, value in fractions.items()
        ]

    @cached_property
    def faults(self) -> list[Fault]:
        rng = random.Random(self.seed)
        shuffled = rng.sample(self.sites, self.site_count)
        killed, paused, lost = (shuffled[i::10] for i in range(3))
        third = [
            node
            for node in self.sites + GATEWAYS
            if int(node.removeprefix("g")) % 3 == 2
        ]
        partitions = [Fault("partition", third, 196, 241)] * (
            len(self.host_addresses) % 3 == 0
        )
        if self.profile == "sites":
            faults = [
                Fault("kill", [*killed, "g0"], 136, 151),
                Fault("kill", lost[:2], 151, self.end_s + 1),
                Fault("pause", [*paused, "g1"], 166, 181),
                Fault("wipe", third, 226, 228),
                Fault("rollback", [*killed, "g0"], 271, 273),
            ]
            return faults + partitions
        if self.profile == "random":
            return self.draw_faults(rng) + partitions
        if self.profile == "membership":
            return self.list_membership_faults(third)
        if self.profile == "dishonest":
            return [
                Fault(LIES[self.seed % 2], lost[:1], 106, self.end_s + 1),
                Fault(LIES[self.seed % 2 + 2], lost[1:2], 196, self.end_s + 1),
                Fault("kill", [*killed, "g0"], 203, 211),
            ]
        if self.profile == "gateways":
            # Depending on the seed, the gateways fail before, during or after their acknowledgements.
            loss_s = 124 + self.seed % 8
            return [
                Fault("wipe", [*shuffled[::2], "g1"], 91, 93),
                Fault("kill", shuffled[::4], loss_s, 196),
                Fault("wipe", GATEWAYS, loss_s, 138),
            ]
        return self.timeline.faults

    def list_membership_faults(self, third: list[str]) -> list[Fault]:
        """The seed selects the step of a clearing at which each change occurs. Sites 2, 5 and 8 are in `third`."""
        delay_s = self.seed % 8
        gateways, actions = ["g1"], ("wipe", "rollback")
        if self.seed // 8 % 2:
            # P4 covers the loss of all gateways' disks only if the sites keep theirs.
            gateways, actions = GATEWAYS, ("kill", "pause")
        killed = ["3", "g0", *self.sites[10::7]]
        return [
            Fault("kill", killed, 20 + delay_s, 45),
            Fault("kill", ["9"], 20 + delay_s, self.end_s + 1),
            Fault("add", ["0"], 0, 40 + delay_s),
            Fault("rekey", ["1", "3"], 39 + delay_s, 40 + delay_s),
            *[Fault("partition", third, 60, 90)] * (len(self.host_addresses) % 3 == 0),
            Fault("add", ["2"], 0, 62 + delay_s),
            Fault("rekey", ["4", "5", "g2"], 61 + delay_s, 62 + delay_s),
            Fault(("kill", "wipe")[self.seed % 2], ["7"], 66 + delay_s, 90),
            Fault("wipe", gateways, 140 + delay_s, 149),
            Fault(actions[0], ["0", "1", *self.sites[11::7]], 140 + delay_s, 149),
            Fault(actions[1], ["3", *self.sites[10::7]], 140 + delay_s, 149),
        ]

    @cached_property
    def enrollments(self) -> list[Fault]:
        """The adds and rekeys, in order of time. They precede every retirement."""
        return [fault for fault in self.faults if fault.action in ("add", "rekey")]

    @cached_property
    def join_times_s(self) -> dict[str, float]:
        return {
            site: fault.end_s
            for fault in self.faults
            if fault.action in ("add", "join")
            for site in fault.nodes
        }

    @cached_property
    def retirements(self) -> list[Retirement]:
        """Site 6 has no fault, 7 fails while it retires, 8 is in an island, and 9 never returns."""
        return [
            Retirement(site, 63 + self.seed % 8, is_forced=site == "9")
            for site in ("6", "7", "8", "9")
            if self.profile == "membership"
        ]

    def draw_faults(self, rng: random.Random) -> list[Fault]:
        """Two groups fail during each clearing. A node has one fault at a time, and gateway faults are 20 s apart."""
        faults: list[Fault] = []
        for interval_end_s in range(
            3 * INTERVAL_S, self.stop_s - INTERVAL_S, INTERVAL_S
        ):
            for start_s in sorted(interval_end_s + rng.randrange(8) for _ in range(2)):
                busy = {
                    node
                    for fault in faults
                    if fault.end_s >= start_s
                    for node in fault.nodes
                }
                nodes = rng.sample(
                    self.sites, int(self.site_count * rng.uniform(0.05, 0.25))
                )
                is_gateway_recovering = any(
                    f.end_s + 20 >= start_s and set(f.nodes) & set(GATEWAYS)
                    for f in faults
                )
                nodes += rng.sample(GATEWAYS, 0 if is_gateway_recovering else 1)
                action = rng.choice(["kill", "pause", "wipe", "rollback"])
                end_s = start_s + rng.choice([1, 2, 20])
                faults.append(
                    Fault(
                        action,
                        [node for node in nodes if node not in busy],
                        start_s,
                        end_s,
                    )
                )
        return faults

    @cached_property
    def device_faults(self) -> list[Fault]:
        """`action` is trip, derate, meter_reset or meter_stall."""
        rng = random.Random(self.seed)
        return self.timeline.device_faults + [
            Fault(
                action,
                rng.sample(self.sites, self.site_count // 15),
                start_s,
                start_s + 60,
            )
            for action, start_s in (
                ("derate", 102),
                ("trip", 122),
                ("meter_reset", 153),
            )
            if self.profile == "random"
        ]
