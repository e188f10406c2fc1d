"""Checks the commands that change a fleet. Each check yields a verdict and a description per case."""

from check_dispatch import DEADLINE_S, Cases
from recording import POWER, STATE_PERIOD_S, Recording


def compute_peak_fraction(run: Recording, site: str, start_s: float) -> float:
    """Returns the site's largest power from `start_s` on, as a fraction of its rating."""
    first, end = (round(t / STATE_PERIOD_S) for t in (start_s, run.plan.stop_s))
    peak_w = abs(run.states[first:end, int(site), POWER]).max(initial=0)
    return float(peak_w / run.parameters[int(site)].rating_w)


def check_membership(run: Recording) -> Cases:
    """Every `fleet` command succeeds, added and rekeyed sites move power, and retired ones idle once they are reachable."""
    for event in run.get_events("command"):
        if event["arguments"][0] == "fleet":
            yield event["code"] == 0, f"{event['arguments']}: {event['stderr']}"
    for fault in run.plan.enrollments:
        for site in set(fault.nodes) & set(run.plan.sites):
            fraction = compute_peak_fraction(run, site, fault.end_s + DEADLINE_S)
            yield (
                fraction > 0.01,
                f"site {site} reaches {fraction:.1%} of its rating after the {fault.action}",
            )
    for retirement in run.plan.retirements:
        site = retirement.site
        ends_s = [
            fault.end_s
            for fault in run.faults
            if site in fault.nodes and fault.start_s <= retirement.start_s
        ]
        start_s = max([retirement.start_s, *ends_s]) + DEADLINE_S
        fraction = compute_peak_fraction(run, site, start_s)
        yield (
            fraction <= 0.01,
            f"retired site {site} reaches {fraction:.1%} of its rating after {start_s} s",
        )
