"""Checks the commands that change a fleet. Each check yields a verdict and a description per case."""

from check_dispatch import DEADLINE_S, Cases
from recording import CHARGE_PERCENT, POWER, STATE_PERIOD_S, Recording


def compute_peak_fraction(run: Recording, site: str, start_s: float) -> float:
    """Returns the site's largest power from `start_s` on, as a fraction of its rating."""
    first, end = (round(t / STATE_PERIOD_S) for t in (start_s, run.plan.stop_s))
    peak_w = abs(run.states[first:end, int(site), POWER]).max(initial=0)
    return float(peak_w / run.parameters[int(site)].rating_w)


def is_power_expected(run: Recording, site: str, start_s: float) -> bool:
    """True if a command after `start_s` moves the site toward the mean charge level."""
    levels = run.get_states(start_s)[:, CHARGE_PERCENT]
    deviation = levels[int(site)] - levels.mean()
    return any(
        power_w * deviation > 0
        for time_s, power_w in run.commands
        if time_s >= start_s and site not in run.list_absent_nodes(time_s + DEADLINE_S)
    )


def check_membership(run: Recording) -> Cases:
    """Every `fleet` command succeeds, added and rekeyed sites move power, and retired ones ramp to 0 W."""
    for event in run.get_events("command"):
        if event["arguments"][0] == "fleet":
            yield event["code"] == 0, f"{event['arguments']}: {event['stderr']}"
    for fault in run.plan.enrollments:
        for site in set(fault.nodes) & set(run.plan.sites):
            fraction = compute_peak_fraction(run, site, fault.end_s + DEADLINE_S)
            yield (
                fraction > 0.01 or not is_power_expected(run, site, fault.end_s),
                f"site {site} reaches {fraction:.1%} of its rating after the {fault.action}",
            )
    for retirement in run.plan.retirements:
        site = retirement.site
        for fault in run.faults:
            if fault.nodes == [site] and fault.start_s > retirement.start_s:
                yield (
                    fault.start_s < run.removal_times_s[site],
                    f"site {site} was removed before its {fault.action}",
                )
        ends_s = [
            fault.end_s
            for fault in run.faults
            if site in fault.nodes and fault.start_s <= retirement.start_s
        ]
        start_s = max([retirement.start_s, *ends_s])
        start_s += DEADLINE_S + 1 / run.parameters[int(site)].ramp_fraction_per_s
        fraction = compute_peak_fraction(run, site, start_s)
        yield (
            fraction <= 0.01,
            f"retired site {site} reaches {fraction:.1%} of its rating after {start_s:.0f} s",
        )
