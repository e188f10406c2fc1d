"""Timelines for ideal inverters on reference links. The seed selects the nodes, the powers and the phases."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field

from timeline import (
    Adjustment,
    Fault,
    Limit,
    Operation,
    PowerLoss,
    StatusValue,
    Timeline,
)

DURATION_S = 280
# Sites start a step of the baseline this early.
STEP_LEAD_S = 0.25
NODE_FAULTS = ("kill", "pause", "wipe", "rollback", "partition")


def draw_links(site_ids: list[int], rng: random.Random) -> list[tuple[int, int]]:
    """The union of three random cycles, so the degree is at most 6."""
    cycles = [rng.sample(site_ids, len(site_ids)) for _ in range(3)]
    pairs = [(cycle[i - 1], cycle[i]) for cycle in cycles for i in range(len(cycle))]
    return sorted({(min(pair), max(pair)) for pair in pairs})


def format_links(links: list[tuple[int, int]]) -> str:
    return "site_a,site_b\n" + "".join(f"{a},{b}\n" for a, b in links)


@dataclass
class TimelineBuilder:
    seed: int
    ratings_w: list[int]
    gateways: list[str]
    host_count: int
    timeline: Timeline = field(default_factory=Timeline)

    def __post_init__(self) -> None:
        self.rng = random.Random(self.seed)
        self.sites = [str(id) for id in range(len(self.ratings_w))]

    def draw_sites(self, fraction: float) -> list[str]:
        return self.rng.sample(self.sites, max(1, round(fraction * len(self.sites))))

    def draw_power(self, fraction: float) -> int:
        """Returns 80 to 100% of `fraction` of the fleet's rating."""
        power_w = fraction * self.rng.uniform(0.8, 1) * sum(self.ratings_w)
        return int(round(power_w, -3))

    def add_fault(
        self, action: str, nodes: list[str], start_s: int, end_s: int
    ) -> None:
        self.timeline.faults.append(Fault(action, nodes, start_s, end_s))

    def add_random_faults(self, times_s: range, max_fraction: float) -> None:
        """Uses each action in turn. Every second fault includes a gateway."""
        actions = self.rng.sample(NODE_FAULTS, len(NODE_FAULTS))
        for index, time_s in enumerate(times_s):
            nodes = self.draw_sites(self.rng.uniform(0.4, 1) * max_fraction)
            nodes += self.rng.sample(self.gateways, index % 2)
            start_s = time_s + self.rng.randrange(3)
            end_s = start_s + self.rng.choice([1, 4, 12])
            self.add_fault(actions[index % len(actions)], nodes, start_s, end_s)

    def add_operation(
        self,
        time_s: float,
        command: str,
        is_success: bool | None = True,
        expected_text: str = "",
        gateways: tuple[str, ...] = (),
    ) -> None:
        operation = Operation(time_s, command, is_success, expected_text, gateways)
        self.timeline.operations.append(operation)

    def add_hold(self, time_s: float, fraction: float, hold_s: int) -> None:
        power_w = self.draw_power(fraction)
        command = f"setpoint {power_w}W --hold={hold_s}s"
        self.add_operation(time_s, command, None, "delivered")
        self.timeline.commands.append((time_s, power_w))

    def add_station_setpoint(self, times_s: list[float], fraction: float) -> None:
        power_w = self.draw_power(fraction)
        for time_s in times_s:
            self.add_operation(time_s, f"station-setpoint {power_w}")
        self.timeline.commands.append((times_s[0], power_w))

    def add_limit(
        self, limit: Limit, command: str = "limit fleet --circulating={0}W"
    ) -> None:
        self.add_operation(limit.time_s, command.format(limit.power_w))
        self.timeline.limits.append(limit)

    def add_setpoints(self, fraction: float, gaps_s: tuple[float, float]) -> None:
        """Reverses the power at every setpoint, except in every third span of 40 s."""
        time_s, power_w = 15.0, self.draw_power(fraction)
        while time_s < DURATION_S - 1:
            self.timeline.setpoints.append((round(time_s, 2), power_w))
            time_s += self.rng.uniform(*gaps_s)
            if time_s // 40 % 3 != self.seed % 3:
                power_w = self.draw_power(-fraction if power_w > 0 else fraction)

    def expect_status(
        self, start_s: float, end_s: float, path: str, value: object
    ) -> None:
        self.timeline.status_values.append(StatusValue(start_s, end_s, path, value))


def build_takeover(builder: TimelineBuilder) -> None:
    builder.add_setpoints(0.25, (2, 4))
    builder.add_random_faults(range(30, 190, 16), 0.15)
    # A pause of 1 s ends while the others replace the initiator, which can be any gateway.
    for time_s, gateway in zip(
        range(200, DURATION_S - 10, 12), 2 * builder.gateways, strict=True
    ):
        builder.add_fault(
            "pause", [gateway, *builder.draw_sites(0.12)], time_s, time_s + 1
        )


def build_orders(builder: TimelineBuilder) -> None:
    """Manual control against the station, and stops and releases that cross faults."""
    first, second, third = builder.rng.sample(builder.gateways, 3)
    refused_w = builder.draw_power(0.4)
    builder.add_station_setpoint([15], 0.2)
    builder.add_hold(30, -0.15, 60)
    builder.add_fault("kill", builder.gateways, 36, 38)
    builder.add_fault("wipe", [first], 52, 54)
    for time_s in (33, 41, 50, 55, 60):
        builder.add_operation(time_s, f"station-setpoint {refused_w}", False)
    builder.expect_status(32, 63, "control", "manual")
    builder.add_operation(64, "hand-back")
    builder.add_station_setpoint([66, 82, 100, 115], 0.25)
    builder.expect_status(66, 169, "control", "remote")

    # The release does not see the stop, which therefore holds after the partition.
    builder.add_fault("partition", [third, *builder.draw_sites(0.25)], 80, 125)
    builder.add_operation(95, "stop", False, gateways=(third,))
    builder.add_operation(103, "stop --release", None, gateways=(first, second))
    builder.timeline.commands.append((125, 0))
    builder.add_operation(136, f"station-setpoint {refused_w}", False)
    builder.add_fault("kill", [first, third, *builder.sites[::2]], 138, 140)
    builder.add_fault("wipe", [second, *builder.sites[1::2]], 138, 140)
    builder.add_operation(150, f"setpoint {refused_w}W --once", False, "REFUSED")

    # The disks from before the release return after it.
    restored = [first, *builder.draw_sites(0.25)]
    builder.add_fault("kill", restored, 153, 158)
    builder.add_operation(155, "http-release", gateways=(second, third))
    builder.timeline.idle_windows_s.append((135, 170))
    builder.add_hold(170, 0.2, 100)
    builder.add_fault("rollback", restored, 185, 187)
    builder.expect_status(171, 202, "stops", [])

    # The paused nodes miss the stop, and the repeated release precedes it.
    builder.add_fault("pause", [second, *builder.draw_sites(0.25)], 200, 222)
    builder.add_operation(203, "station-stop")
    builder.timeline.commands.append((203, 0))
    builder.add_operation(215, "http-release", None)
    builder.add_operation(232, "stop --release")
    builder.timeline.idle_windows_s.append((213, 238))
    builder.add_hold(238, -0.2, 100)

    builder.add_fault("kill", [first, second], 252, 276)
    builder.add_operation(255, "stop", False)
    builder.timeline.commands.append((255, 0))
    builder.timeline.idle_windows_s.append((265, DURATION_S + 10))


def build_baseline(builder: TimelineBuilder) -> None:
    """A schedule with an offset, an override, an edit, a stop and a blackout, and then a charge target."""
    timeline = builder.timeline
    first, second, third = builder.rng.sample(builder.gateways, 3)
    steps = {
        time_s: builder.draw_power(0.2 * (-1) ** time_s)
        for time_s in range(20, 230, 15)
    }

    def import_steps(time_s: int, rows: dict[int, int]) -> None:
        timeline.files[f"schedule-{time_s}.csv"] = "start,end,power_kw\n" + "".join(
            f"{{time:{start_s}}},{{time:{start_s + 15}}},{power_w // 1000}\n"
            for start_s, power_w in rows.items()
        )
        builder.add_operation(time_s, f"schedule import schedule-{time_s}.csv")
        steps.update(rows)

    import_steps(12, steps)
    offset_w, override_w = builder.draw_power(0.05), builder.draw_power(0.1)
    builder.add_operation(50, f"setpoint {offset_w}W --offset --hold=30s")
    builder.add_fault("kill", [first, *builder.draw_sites(0.15)], 66, 68)
    builder.add_operation(95, f"setpoint {override_w}W --hold=15s")
    builder.add_operation(
        100, f"setpoint {offset_w}W --offset --once", False, "REFUSED"
    )
    builder.add_fault("wipe", [second, *builder.draw_sites(0.25)], 111, 113)
    builder.add_fault("partition", [third, *builder.draw_sites(0.25)], 126, 141)
    import_steps(130, {140: builder.draw_power(0.1)})

    builder.add_operation(155, "stop")
    builder.add_operation(158, "stop --release")
    builder.expect_status(157, 169, "baseline.state", "suspended")
    timeline.idle_windows_s.append((165, 170))
    builder.add_operation(170, "schedule resume")

    timeline.power_losses.append(PowerLoss(183, 185, list(range(builder.host_count))))
    timeline.clock_fault_s = (183, 201)
    builder.expect_status(190, 200, "baseline.state", "waiting_for_time")
    builder.expect_status(190, 200, "clocks.is_anchored", False)
    builder.add_operation(201, "fleet set-time")
    builder.expect_status(205, 224, "baseline.state", "running")

    # The target is far enough for the recovery to stay at its maximum.
    max_w = builder.draw_power(0.1)
    builder.add_operation(225, f"charge-target 70% --max={max_w}W --lead=10s")
    builder.add_fault("kill", [first, *builder.draw_sites(0.15)], 253, 266)

    commands = {time_s - STEP_LEAD_S: power_w for time_s, power_w in steps.items()}
    for time_s in (50, 65):
        commands[time_s - STEP_LEAD_S] += offset_w
    commands |= {50 - STEP_LEAD_S: steps[50], 50: steps[50] + offset_w}
    commands |= {80 - STEP_LEAD_S: steps[80] + offset_w, 80: steps[80]}
    commands |= {95: override_w, 110 - STEP_LEAD_S: override_w, 110: steps[110]}
    # A resumed baseline starts within about 2 s.
    commands |= {155: 0, 170 - STEP_LEAD_S: 0, 171.5: steps[170]}
    commands |= {183: 0, 185 - STEP_LEAD_S: 0, 200 - STEP_LEAD_S: 0, 201: steps[200]}
    commands |= {230 - STEP_LEAD_S: 0, 240 - STEP_LEAD_S: -max_w}
    timeline.commands = sorted(commands.items())
    timeline.schedule_step_times_s = [20, 35, 65, 125, 215, 230, 240]


def build_cap(builder: TimelineBuilder) -> None:
    """Lower, higher and timed caps, one of them during a partition. The last one outlasts all gateways' disks."""
    builder.add_setpoints(0.08, (12, 14))
    builder.add_limit(Limit(30, 135, builder.draw_power(0.1)))
    builder.add_limit(Limit(65, 135, builder.draw_power(0.04)))
    island = [builder.rng.choice(builder.gateways), *builder.draw_sites(0.3)]
    builder.add_fault("partition", island, 88, 122)
    builder.add_limit(Limit(90, 135, builder.draw_power(0.01)))
    builder.add_limit(Limit(135, 260, builder.draw_power(0.05)))
    builder.add_limit(
        Limit(150, 185, builder.draw_power(0.01)),
        "limit fleet --circulating={0}W --for=35s",
    )
    builder.add_random_faults(range(158, 210, 18), 0.25)
    builder.add_fault("wipe", builder.gateways, 229, 231)
    builder.add_operation(260, "limit fleet --clear")


def build_zones(builder: TimelineBuilder) -> None:
    """Two zones within a third, whose limits are below their shares of the command."""
    builder.add_setpoints(0.15, (12, 14))
    count = len(builder.sites)
    zones = {
        "region": (range(count * 3 // 5), "fleet", 0.085),
        "north": (range(count * 2 // 5), "region", 0.1),
        "south": (range(count * 2 // 5, count * 3 // 5), "region", 0.12),
    }

    def create_limit(zone: str, time_s: int, end_s: int, fraction: float) -> Limit:
        ids = tuple(zones[zone][0])
        power_w = round(fraction * sum(builder.ratings_w[id] for id in ids))
        return Limit(time_s, end_s, power_w, ids)

    for time_s, (zone, (ids, parent, fraction)) in enumerate(zones.items(), 5):
        builder.add_limit(
            create_limit(zone, time_s, DURATION_S, fraction),
            f"fleet zone set {zone} --parent={parent} --sites={ids[0]}-{ids[-1]}"
            " --export={0}W --import={0}W",
        )
    lower = "limit north --export={0}W --import={0}W"
    builder.add_limit(create_limit("north", 45, 150, 0.06), lower)
    island = [builder.rng.choice(builder.gateways), *builder.draw_sites(0.2)]
    builder.add_fault("partition", island, 72, 132)
    builder.add_limit(create_limit("north", 74, 150, 0.03), lower)
    builder.add_operation(150, "limit north --clear")
    builder.add_random_faults(range(152, DURATION_S - 15, 18), 0.2)


def build_administration(builder: TimelineBuilder) -> None:
    """Five gateways. Sites join, move and are relinked, energy is adjusted, and a gateway's backup is restored."""
    timeline, gateways = builder.timeline, builder.rng.sample(builder.gateways, 5)
    builder.add_setpoints(0.2, (4, 5))
    joining, builder.sites = builder.sites[-4:], builder.sites[:-4]
    builder.add_fault("join", joining, 0, 32)
    builder.add_operation(18, "fleet add new-keys")
    builder.expect_status(24, 31, "pending_site_count", len(joining))
    builder.expect_status(44, DURATION_S, "pending_site_count", 0)

    # Two neighbors that have both moved cannot reach each other.
    links = draw_links(list(map(int, builder.sites)), random.Random(builder.seed))
    moved, cut = (list(map(str, link)) for link in builder.rng.sample(links, 2))
    builder.add_fault("kill", moved, 46, 48)
    timeline.address_change_times_s = dict.fromkeys(moved, 46)
    timeline.link_faults.append(Fault("cut", cut, 46, DURATION_S))
    builder.expect_status(90, 92, "mesh.dead_link_count", 2)
    for time_s, site in enumerate(moved, 92):
        builder.add_operation(time_s, f"fleet set-address {site} {{address:{site}}}")
    builder.add_operation(135, "mesh status", False, "1 dead")
    builder.add_operation(137, "fleet relink --repair")
    builder.expect_status(177, 179, "mesh.dead_link_count", 0)
    new_links = draw_links(list(range(len(builder.ratings_w))), builder.rng)
    timeline.files["new-links.csv"] = format_links(
        [link for link in new_links if list(map(str, link)) != cut]
    )
    builder.add_operation(190, "fleet relink --links=new-links.csv")

    builder.add_operation(
        70, f"gateway backup --data=data/{gateways[0]} old-disks/{gateways[0]}"
    )
    builder.add_fault("kill", gateways[1:3], 101, 119)
    builder.add_fault("kill", gateways[4:], 202, 275)
    builder.add_fault("rollback", gateways[:1], 221, 223)
    builder.add_fault("wipe", [gateways[1], *builder.draw_sites(0.2)], 261, 263)

    # The approval is filed again after the site has lost its disk.
    site = max(builder.sites, key=lambda site: builder.ratings_w[int(site)])
    timeline.adjustments.append(Adjustment(int(site), 50, 5000))
    adjust = (
        f"site adjust --data=data/{site} --manifest=fleet/manifests/{site}.manifest"
    )
    builder.add_operation(
        80,
        f"{adjust} --key=keys/{site}.key --from={{time:40}} --to={{time:60}}"
        " --add-discharged-kwh=5 --reason=reset >request",
    )
    builder.add_operation(82, "ledger approve request >approval")
    builder.add_operation(84, f"{adjust} --approval=approval")
    builder.add_fault("wipe", [site], 202, 204)
    builder.add_operation(206, f"{adjust} --approval=approval", None)
    stalled = [other for other in builder.draw_sites(0.1) if other != site]
    timeline.device_faults.append(Fault("meter_stall", stalled, 101, 148))


# The function, the gateway count and the initial levels' largest distance from 50%.
FEATURE_PROFILES: dict[str, tuple[Callable[[TimelineBuilder], None], int, float]] = {
    "takeover": (build_takeover, 3, 0.3),
    "orders": (build_orders, 3, 10),
    "baseline": (build_baseline, 3, 0.3),
    "cap": (build_cap, 3, 10),
    "zones": (build_zones, 3, 0.3),
    "administration": (build_administration, 5, 0.3),
}
