"""Checks P3 and P4 against the batteries' own meters. Each check yields a verdict and a description per case."""

import csv
from typing import Any

import numpy as np

from check_dispatch import Cases
from event_log import Event
from plan import INTERVAL_S, OPERATOR_PAYMENT
from recording import CHARGED, DISCHARGED, Array, Recording
from run_host import RECORD_COLUMNS
from timeline import Fault

SAVE_DEADLINE_S = 30
# The period at which run_host.py reads each ledger, with a margin.
WATCH_DELAY_S = 3
# A site bills its last reading before an interval's end.
READING_AGE_S = 2
# From an interval's end until the gateways have its receipt.
FILING_S = 8
# An inverter's offset moves a few Wh before its site has filed the opening registers.
OPENING_DEADLINE_S = 8
MAX_PRICE_SPREAD_PER_WH = 0.4e-3
# A register's adjustment is divided in whole Wh among up to 4 intervals, in each direction.
MAX_ROUNDING_PICOS = 8 * MAX_PRICE_SPREAD_PER_WH * 1e12
# Each of two stalled registers may lack this long at the rating before the site estimates it.
UNNOTICED_STALL_S = 3


def list_headers(run: Recording) -> list[dict[str, Any]]:
    """Returns the headers of the periods that the run ends, each with its `end_s`."""
    origin_s = run.get_events("origin")[0]["unix_s"]
    headers = next(
        event["headers"] for event in run.get_events("headers") if event["code"] == 200
    )
    return [
        h | {"end_s": h["start_ms"] / 1e3 + INTERVAL_S - origin_s}
        for h in headers
        if h["period"] < run.plan.period_count
    ]


def compute_weights_kwh(run: Recording, period: int) -> Array:
    """Returns the capacity of each site that was a member and not retiring at the start of `period`, and 0 for the others."""
    end_s = min(h["end_s"] for h in list_headers(run) if h["period"] == period)
    start_s = end_s - INTERVAL_S
    retiring = {r.site for r in run.plan.retirements if r.start_s < start_s}
    members = run.list_members(start_s) - retiring
    return np.array(
        [
            p.capacity_wh / 1000 * (str(id) in members)
            for id, p in enumerate(run.parameters)
        ]
    )


def list_saved_records(run: Recording, site: str) -> set[tuple[str, ...]]:
    rows = run.exports["records"][site]
    return {
        tuple(row[name] for name in RECORD_COLUMNS)
        for row in rows
        if row["is_saved"] == "true"
    }


def list_lost_sites(run: Recording) -> set[str]:
    return run.list_absent_nodes(run.plan.end_s)


def list_stalled_sites(run: Recording) -> set[str]:
    return {
        site
        for f in run.plan.device_faults
        if f.action == "meter_stall"
        for site in f.nodes
    }


def check_permanence(run: Recording) -> Cases:
    """A record that was ever read as saved is in the final ledger, and in the disk's state after each power loss."""
    final = {site: list_saved_records(run, site) for site in run.plan.sites}
    for event in run.get_events("saved"):
        missing = set(map(tuple, event["records"])) - final[event["site"]]
        yield (
            not missing,
            f"site {event['site']} had saved {missing} at {event['time_s']} s",
        )
    for image in run.get_events("crash_image"):
        site = image["site"]
        wipes_s = [
            f.start_s
            for f in run.faults
            if f.action in ("wipe", "rollback") and site in f.nodes
        ]
        start_s = max([0, *(time_s for time_s in wipes_s if time_s < image["time_s"])])
        events = [
            e
            for e in run.get_events("saved")
            if e["site"] == site and start_s < e["time_s"] < image["time_s"]
        ]
        lost = [
            record
            for event in events
            for record in event["records"]
            if record not in image["records"]
        ]
        yield (
            not lost,
            f"site {site} lost {lost} in the power loss before {image['time_s']} s",
        )


def check_counterparties(run: Recording) -> Cases:
    for site in run.plan.sites:
        for row in run.exports["records"][site]:
            peer = row["counterparty"]
            if row["is_saved"] == "true" and peer != "pool":
                expected = (
                    site,
                    row["interval"],
                    -int(row["energy_mwh"]),
                    -int(row["money_picos"]),
                )
                copies = [
                    (
                        copy["counterparty"],
                        copy["interval"],
                        int(copy["energy_mwh"]),
                        int(copy["money_picos"]),
                    )
                    for copy in run.exports["records"][peer]
                    if copy["is_saved"] == "true" or peer in list_lost_sites(run)
                ]
                # A lost site's pending copy does not name its counterparty yet.
                is_pending = peer in list_lost_sites(run) and expected[1:] in [
                    copy[1:] for copy in copies
                ]
                yield expected in copies or is_pending, f"site {peer} lacks {expected}"


def check_positions(run: Recording) -> Cases:
    """Each position follows the share rule, and the saved records sum to the saved positions."""
    headers = {str(header["interval"]): header for header in list_headers(run)}
    for site in run.plan.sites:
        rows = [
            row for row in run.exports["positions"][site] if row["is_saved"] == "true"
        ]
        for row in rows:
            if header := headers.get(row["interval"]):
                weight_kwh = int(compute_weights_kwh(run, header["period"])[int(site)])
                discharged, charged = (
                    1000 * int(row[name]) for name in ("discharged_wh", "charged_wh")
                )
                money = (
                    discharged - charged - weight_kwh * header["share_mwh_per_kwh"]
                ) * header["energy_price_micros_per_kwh"] + (
                    discharged + charged - weight_kwh * header["throughput_mwh_per_kwh"]
                ) * header["throughput_price_micros_per_kwh"]
                is_adjusted = any(
                    row[name] != row[f"filed_{name}"]
                    for name in ("discharged_wh", "charged_wh")
                )
                yield (
                    abs(money - int(row["money_picos"]))
                    <= MAX_ROUNDING_PICOS
                    * (is_adjusted and site in list_stalled_sites(run)),
                    f"site {site}: {row} differs from {header}",
                )
        difference = sum(int(row["money_picos"]) for row in rows)
        difference -= sum(int(record[-1]) for record in list_saved_records(run, site))
        yield (
            difference == 0,
            f"site {site}: positions minus records are {difference} picos",
        )


def has_reading(run: Recording, site: str, time_s: float) -> bool:
    """False if the site did not run at `time_s`, its registers stalled, or it lost its disk before it could file that reading."""
    stalls = [f for f in run.plan.device_faults if f.action == "meter_stall"]
    faults = [fault for fault in run.faults + stalls if site in fault.nodes]
    filing_s = max(
        [
            time_s,
            *(
                f.end_s
                for f in faults
                if f.action == "partition" and f.start_s - FILING_S <= time_s < f.end_s
            ),
        ]
    )
    return not any(
        (f.action != "partition" and f.start_s <= time_s <= f.end_s + READING_AGE_S)
        or (
            f.action in ("wipe", "rollback")
            and time_s <= f.start_s <= filing_s + FILING_S
        )
        for f in faults
    )


def compute_opening_deadline_s(run: Recording, site: str) -> float:
    """Returns OPENING_DEADLINE_S after the time at which `site` is first connected."""
    connected_s = 0.0
    for fault in sorted(run.faults, key=lambda fault: fault.start_s):
        if site in fault.nodes and fault.start_s <= connected_s:
            connected_s = max(connected_s, fault.end_s)
    return connected_s + OPENING_DEADLINE_S


def check_metered_energy(run: Recording) -> Cases:
    """At each interval's end that it has read, a site's cumulative billed energy is its meter's."""
    for site in run.plan.sites:
        rows = {int(row["interval"]): row for row in run.exports["positions"][site]}
        for column, quantity in (
            ("discharged_wh", DISCHARGED),
            ("charged_wh", CHARGED),
        ):
            billed_wh = 0
            for header in list_headers(run):
                if row := rows.get(header["interval"]):
                    billed_wh += int(row[column])
                if row and has_reading(run, site, header["end_s"]):
                    lowest, highest = (
                        (
                            run.get_states(header["end_s"] + delay_s)
                            - run.get_states(opening_s)
                        )[int(site), quantity]
                        for delay_s, opening_s in (
                            (-READING_AGE_S, compute_opening_deadline_s(run, site)),
                            (1, 0),
                        )
                    )
                    yield (
                        lowest - 3 <= billed_wh <= highest + 3,
                        (
                            f"site {site} at {header['end_s']:.0f} s: {column} sums to {billed_wh}, "
                            f"the meter to {lowest:.0f} to {highest:.0f}"
                        ),
                    )


def check_save_time(run: Recording) -> Cases:
    """A site saves within SAVE_DEADLINE_S of the interval's end, or of the end of its or the majority's absence."""
    fleet_outages = [f for f in run.faults if not run.has_gateway_majority(f.start_s)]
    rebuilds_s = [
        event["time_s"]
        for event in run.get_events("command")
        if "rebuild-log" in event["arguments"]
    ]
    fleet_outages.append(Fault("clock", [], *run.plan.timeline.clock_fault_s))
    for site in set(run.plan.sites) - list_lost_sites(run):
        outages = [
            f for f in run.faults if site in run.list_disconnected_sites(f.start_s)
        ] + fleet_outages
        spans = [
            (f.start_s, f.end_s)
            for f in outages
            if site in f.nodes or f in fleet_outages or f.action == "partition"
        ]
        saves = [
            (
                event["time_s"],
                max(int(record[2]) for record in event["records"] if record[0] != "0"),
            )
            for event in run.get_events("saved")
            if event["site"] == site
            and any(record[0] != "0" for record in event["records"])
        ]
        retirements_s = [r.start_s for r in run.plan.retirements if r.site == site]
        for header in list_headers(run):
            if any(header["end_s"] > time_s + INTERVAL_S for time_s in retirements_s):
                break
            if header["end_s"] <= run.plan.join_times_s.get(site, -np.inf):
                continue
            saved_s = min(
                (time_s for time_s, last in saves if last >= header["interval"]),
                default=np.inf,
            )
            start_s = header["end_s"]
            for outage_start_s, outage_end_s in sorted(
                spans + [(time_s, time_s) for time_s in rebuilds_s]
            ):
                if outage_start_s < start_s + SAVE_DEADLINE_S:
                    start_s = max(start_s, outage_end_s)
            yield (
                saved_s - start_s <= SAVE_DEADLINE_S + WATCH_DELAY_S,
                f"site {site} saved the interval that ended at {header['end_s']:.0f} s at {saved_s:.0f} s",
            )


def check_matching(run: Recording) -> Cases:
    """Before the first fault, 99% of the links have a record, and no record with the pool exceeds 5 kWh."""
    end_s = min([*run.fault_edges_s, run.plan.stop_s]) - 15
    intervals = {
        str(header["interval"])
        for header in list_headers(run)[1:]
        if header["end_s"] < end_s
    }
    rows = [
        row
        for rows in run.exports["records"].values()
        for row in rows
        if row["interval"] in intervals
    ]
    if not intervals:
        return
    count = sum(row["counterparty"] != "pool" for row in rows)
    link_end_count = 2 * len(run.plan.links) * len(intervals)
    yield count >= 0.99 * link_end_count, f"{count} of {link_end_count} records match"
    largest_wh = (
        max(
            abs(int(row["energy_mwh"])) for row in rows if row["counterparty"] == "pool"
        )
        / 1e3
    )
    yield (
        largest_wh <= 5000,
        f"the largest record with the pool has {largest_wh:.0f} Wh",
    )


def check_prices(run: Recording) -> Cases:
    """A header has the last prices that were accepted for its interval. A rebuilt log may lack earlier ones."""
    accepted = {
        e["response"]["first_interval"]: e["prices"]
        for e in run.get_events("prices")
        if e["code"] == 200
    }
    for header in list_headers(run):
        if expected := accepted.get(header["interval"]):
            actual = [
                header[f"{name}_price_micros_per_kwh"]
                for name in ("energy", "throughput")
            ]
            yield (
                actual == expected,
                f"interval {header['interval']} has {actual}, and {expected} were accepted",
            )


def compute_earnings(run: Recording, delay_s: float) -> Array:
    """Returns the metered energy at the headers' prices by period and site, with the intervals shifted by `delay_s`."""
    earnings = np.zeros((list_headers(run)[-1]["period"] + 1, run.plan.site_count))
    previous = run.get_states(0)
    for header in list_headers(run):
        current = run.get_states(header["end_s"] + delay_s)
        discharged_wh, charged_wh = (current - previous)[:, [DISCHARGED, CHARGED]].T
        earnings[header["period"]] += (
            (discharged_wh - charged_wh) * header["energy_price_micros_per_kwh"] / 1e9
        )
        earnings[header["period"]] += (
            (discharged_wh + charged_wh)
            * header["throughput_price_micros_per_kwh"]
            / 1e9
        )
        previous = current
    return earnings


def check_close(run: Recording) -> Cases:
    """Each final amount is the member's earnings minus its weight's part of all earnings, plus that of the payment."""
    closes = [e for e in run.get_events("command") if "--final" in e["arguments"]]
    for period in range(run.plan.period_count):
        yield from compare_close_with_meters(run, period, closes[period])


def compare_close_with_meters(run: Recording, period: int, close: Event) -> Cases:
    rows = {row["site_id"]: row for row in csv.DictReader(close["stdout"].splitlines())}
    total = sum(float(row["amount"]) for row in rows.values())
    yield (
        abs(total - OPERATOR_PAYMENT) < 1e-6,
        f"the amounts sum to {total}: {close['stderr']}",
    )
    weights = compute_weights_kwh(run, period)
    earnings = np.array(
        [
            compute_earnings(run, delay_s)[period]
            for delay_s in (-0.5, -READING_AGE_S, 0)
        ]
    )
    lost = [int(site) for site in list_lost_sites(run)]
    margins = 0.01 + np.ptp(earnings, axis=0)
    for id in map(int, list_stalled_sites(run)):
        unnoticed_wh = 2 * run.parameters[id].rating_w * UNNOTICED_STALL_S / 3600
        margins[id] += unnoticed_wh * MAX_PRICE_SPREAD_PER_WH
    margins += (margins.sum() + abs(earnings[0, lost]).sum()) * weights / weights.sum()
    amounts = (
        earnings[0] + (OPERATOR_PAYMENT - earnings[0].sum()) * weights / weights.sum()
    )
    ends_s = [h["end_s"] for h in list_headers(run) if h["period"] == period]
    members = run.list_members(ends_s[0] - INTERVAL_S) | run.list_members(ends_s[-1])
    final = {site for site, row in rows.items() if row["status"] == "final"}
    missing = members - final - list_lost_sites(run)
    yield not missing, f"period {period}: sites {missing} have no final amount"
    for site, row in rows.items():
        if site != "pool" and int(site) in lost:
            owed = float(row["amount"]) - amounts[int(site)]
            yield (
                owed <= float(row["max_owed"]),
                f"site {site} still owes {owed:.2f}: {row}",
            )
        elif site != "pool":
            yield (
                abs(float(row["amount"]) - amounts[int(site)]) <= margins[int(site)],
                f"period {period}: site {site} gets {row['amount']}, the meters give {amounts[int(site)]:.3f} +- {margins[int(site)]:.3f}",
            )
