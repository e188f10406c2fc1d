"""P3 and P4: records, statements, and their agreement with the battery models."""

import struct
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from recording import Floats, Mask, Recording, RecordKey, Result, separates
from scenario_files import DISK_ACTIONS

SAVE_DEADLINE_S = 30.0


def list_saved_observations(run: Recording) -> Iterator[tuple[float, RecordKey, int]]:
    """Yields (time, key, energy) for each time that a copy was seen as saved."""
    yield from run.saves
    for snapshot in run.snapshots:
        for site_a, site_b, interval, energy_wh in snapshot["saved"]:
            yield (
                snapshot["time_s"],
                RecordKey(snapshot["site_id"], site_a, site_b, interval),
                energy_wh,
            )


def check_matching_copies(run: Recording) -> Result:
    """A saved copy has an equal counterpart, so saved intervals sum to zero."""
    result = Result()
    result.require(
        run.duplicate_count == 0,
        f"{run.duplicate_count} records or statements occur twice",
    )
    for key in run.saved_keys:
        counterpart = run.records.get(
            key._replace(holder=key.site_a + key.site_b - key.holder)
        )
        result.require(
            counterpart == run.records[key],
            f"{key} is {run.records[key]} Wh, its counterpart {counterpart}",
        )
    return result


def loses_both_disks_early(run: Recording, key: RecordKey, saved_s: float) -> bool:
    """P4 covers the loss of both disks only from one interval after the save."""
    return all(
        any(
            fault.action in DISK_ACTIONS
            and str(site_id) in fault.node_ids
            and fault.start_s < saved_s + run.interval_s
            and fault.end_s > saved_s
            for fault in run.faults
        )
        for site_id in (key.site_a, key.site_b)
    )


def check_permanence(run: Recording) -> Result:
    """What was once saved is in the final ledger with the same value, also after disk loss."""
    result = Result()
    first_seen_s: dict[tuple[RecordKey, int], float] = {}
    for time_s, key, energy_wh in sorted(list_saved_observations(run)):
        first_seen_s.setdefault((key, energy_wh), time_s)
    for (key, energy_wh), time_s in first_seen_s.items():
        result.require(
            (key in run.saved_keys and run.records[key] == energy_wh)
            or loses_both_disks_early(run, key, time_s),
            f"{key} was saved as {energy_wh} Wh at {time_s} s, and ends as {run.records.get(key)} (saved: {key in run.saved_keys})",
        )
    return result


def check_incomplete_marker(run: Recording) -> Result:
    """A statement that claims completeness comes from a ledger with all earlier saved records."""
    result = Result()
    seen: dict[int, set[tuple[int, ...]]] = defaultdict(set)
    for snapshot in run.snapshots:
        site_id, saved = snapshot["site_id"], set(map(tuple, snapshot["saved"]))
        if snapshot["is_complete"]:
            missing = seen[site_id] - saved
            result.require(
                not missing,
                f"{snapshot['time_s']} s: site {site_id} is complete without {sorted(missing)}",
            )
        seen[site_id] |= saved
    return result


def check_save_time(run: Recording) -> Result:
    """Both copies are saved once a link has worked for 30 s after the interval's end."""
    result = Result()
    first_seen_s: dict[RecordKey, float] = {}
    for time_s, key, _ in sorted(run.saves):
        first_seen_s.setdefault(key, time_s)
    for key, time_s in first_seen_s.items():
        # A kill can hide a first save from the trace. The next save on that chain implies it.
        first_seen_s[key] = min(
            time_s, first_seen_s.get(key._replace(interval=key.interval + 1), np.inf)
        )
    snapshots = defaultdict(list)
    for snapshot in run.snapshots:
        snapshots[snapshot["site_id"]].append(
            (snapshot["time_s"], {tuple(row[:3]) for row in snapshot["saved"]})
        )
    for link in run.site_links:
        site_a, site_b = sorted(map(int, link))
        outages = sorted(
            (fault.start_s, fault.end_s)
            for fault in run.faults
            if separates(fault, *link)
        )
        for interval in range(run.interval_count):
            start_s = float((interval + 1) * run.interval_s)
            for outage_start_s, outage_end_s in outages:
                if outage_start_s < start_s + SAVE_DEADLINE_S:
                    start_s = max(start_s, outage_end_s)
            deadline_s = start_s + SAVE_DEADLINE_S
            next_outage_s = min(
                (time_s for time_s, _ in outages if time_s >= deadline_s),
                default=np.inf,
            )
            for holder in (site_a, site_b) if start_s <= run.duration_s else ():
                key = RecordKey(holder, site_a, site_b, interval)
                is_late = first_seen_s.get(key, 0) > deadline_s or any(
                    deadline_s < time_s < next_outage_s and key[1:] not in saved
                    for time_s, saved in snapshots[holder]
                )
                result.require(
                    key in run.saved_keys and not is_late,
                    f"{key} is not saved by {deadline_s:.1f} s (saved at {first_seen_s.get(key)})",
                )
    return result


def encode_record(row: dict[str, str]) -> bytes:
    """Returns the signed bytes, as docs/auditor.md describes them."""
    numbers = [
        int(row[name])
        for name in (
            "site_a",
            "site_b",
            "interval",
            "energy_wh",
            "tariff_micros_per_kwh",
        )
    ]
    return (
        b"nexbridge flow record v1\0"
        + bytes.fromhex(row["fleet_id"])
        + struct.pack("<IIIqq", *numbers)
        + bytes.fromhex(row["previous_hash"])
    )


def check_signatures(run: Recording) -> Result:
    """Both signatures of every saved record are valid, and no hash chain has a gap."""
    result = Result()
    heads: dict[tuple[str, ...], bytes] = {}
    verified = set()
    for row in sorted(run.signed_records, key=lambda row: int(row["interval"])):
        if row["is_saved"] != "true":
            continue
        message = encode_record(row)
        label = f"link {row['site_a']}-{row['site_b']}, interval {row['interval']}"
        chain = (row["holder"], row["site_a"], row["site_b"])
        result.require(
            bytes.fromhex(row["previous_hash"]) == heads.get(chain, bytes(32)),
            f"holder {row['holder']}: the chain breaks before {label}",
        )
        heads[chain] = blake3(message).digest()
        for end in "ab":
            signature = bytes.fromhex(row[f"signature_{end}"])
            if (message, end, signature) not in verified:
                try:
                    Ed25519PublicKey.from_public_bytes(
                        bytes.fromhex(run.signing_keys[row[f"site_{end}"]])
                    ).verify(signature, message)
                    verified.add((message, end, signature))
                except InvalidSignature:
                    result.violations.append(
                        f"holder {row['holder']}: signature_{end} of {label} is invalid"
                    )
    return result


def check_position_identity(run: Recording) -> Result:
    """After every statement, exactly: positions = saved + pending + carried."""
    result = Result()
    paid_wh: Counter[tuple[int, int]] = Counter()
    for key, energy_wh in run.records.items():
        paid_wh[key.holder, key.interval] += (
            energy_wh if key.holder == key.site_a else -energy_wh
        )
    for site_id in run.site_ids:
        balance_wh = 0
        for interval in range(-run.interval_offset, run.interval_count):
            balance_wh -= paid_wh[site_id, interval]
            if statement := run.statements.get((site_id, interval)):
                balance_wh += statement.metered_wh - statement.fair_share_wh
                result.require(
                    balance_wh == statement.carried_wh,
                    f"site {site_id}, interval {interval}: carried {statement.carried_wh} Wh, expected {balance_wh}",
                )
    return result


def sum_statements(run: Recording, column: str, interval_count: int) -> Floats:
    totals = dict.fromkeys(run.site_ids, 0)
    for (site_id, interval), statement in run.statements.items():
        totals[site_id] += getattr(statement, column) * (interval < interval_count)
    return np.array(list(totals.values()), dtype=np.float64)


def find_sites_without_time(run: Recording, time_s: float) -> Mask:
    """Returns the sites that have not been connected for 2 s since they were last stopped."""
    mask = np.zeros(len(run.site_ids), dtype=np.bool_)
    for phase in (phase for phase in run.phases if phase.start_s <= time_s):
        mask = (mask | phase.stopped) & ~(
            phase.connected & (min(phase.end_s, time_s) - phase.start_s >= 2)
        )
    return mask


def check_metered_energy(run: Recording) -> Result:
    """Cumulative statements equal the model's meter, within 2 Wh and 1.5 s of the site's power.

    A site that was stopped near a boundary, or that may have no fleet time,
    may book energy in a neighboring interval. It is compared at the other boundaries.
    """
    result = Result()
    for interval in range(run.interval_count):
        end_s = (interval + 1) * run.interval_s
        index = run.find_sample_index(end_s)
        booked = sum_statements(run, "metered_wh", interval + 1)
        peak_w = np.abs(run.power_w[max(0, index - 2) : index + 3]).max(axis=0)
        # The samples do not show the power between two setpoints that are less than 1 s apart,
        # or after the end of the run.
        if any(abs(time_s - end_s) < 1.5 for time_s, _ in run.setpoints):
            peak_w = np.maximum(run.max_charge_w, run.max_discharge_w)
        allowed = 2 + 1.5 * peak_w / 3600
        stopped = np.any(
            [
                phase.stopped
                for phase in run.phases
                if phase.start_s < end_s + SAVE_DEADLINE_S and phase.end_s > end_s - 2
            ],
            axis=0,
        )
        for site_index in np.flatnonzero(
            ~(stopped | find_sites_without_time(run, end_s))
        ):
            site_id, expected = (
                run.site_ids[site_index],
                run.energy_wh[index, site_index] - run.energy_wh[0, site_index],
            )
            result.require(
                (site_id, interval) in run.statements
                and abs(booked[site_index] - expected) <= allowed[site_index],
                f"site {site_id}, {end_s} s: booked {booked[site_index]} Wh, metered {expected:.1f} ± {allowed[site_index]:.1f}",
            )
    return result


def check_meter_registers(run: Recording) -> Result:
    """The registers that sites read over Modbus agree with the traces that the checks use."""
    result = Result()
    for start_s, end_s, site_id, energy_wh in run.meter_readings:
        index = run.site_ids.index(site_id)
        traced_wh = run.energy_wh[
            run.find_sample_index(start_s) : run.find_sample_index(end_s) + 2, index
        ]
        # The power can reverse between two samples.
        allowed_wh = 2 + max(run.max_charge_w[index], run.max_discharge_w[index]) / 7200
        result.require(
            traced_wh.min() - allowed_wh <= energy_wh <= traced_wh.max() + allowed_wh,
            f"{start_s} s: site {site_id:.0f} reads {energy_wh} Wh, traced {traced_wh}",
        )
    return result


def is_last_interval_stable(run: Recording) -> bool:
    phase = run.phases[-1]
    return (
        run.interval_count > 0
        and phase.start_s <= (run.interval_count - 1) * run.interval_s
        and bool(phase.connected.all())
    )


def check_fair_share(run: Recording) -> Result:
    """The final cumulative share follows capacity and time in service.

    The allowance is 1% of the gross share, 1.5 s at the last boundary, its part of the energy
    that unconnected sites moved, and 5 s at each change of membership. For a site that stays,
    those 5 s are scaled by the fraction of the capacity that joins or leaves.
    """
    result = Result()
    if not is_last_interval_stable(run):
        return result
    end_index = run.find_sample_index(run.interval_count * run.interval_s)
    members = np.array(
        [
            run.find_phase(time_s + 0.5).connected
            for time_s in run.sample_times_s[:end_index]
        ]
    )
    steps_wh = np.diff(run.energy_wh[: end_index + 1], axis=0)
    rates = (steps_wh * members).sum(axis=1) / np.maximum(
        (run.capacity_wh * members).sum(axis=1), 1
    )
    expected = rates @ members * run.capacity_wh
    unassigned_wh = np.abs((steps_wh * ~members).sum(axis=1)).sum()
    allowed = np.full(
        len(run.site_ids),
        0.01 * np.abs(rates).sum()
        + 1.5 * np.abs(rates[-2:]).max()
        + unassigned_wh / run.capacity_wh.sum(),
    )
    for previous, phase in pairwise(run.phases):
        window = rates[
            run.find_sample_index(phase.start_s - 5) : run.find_sample_index(
                phase.start_s + 6
            )
        ]
        changed = previous.connected != phase.connected
        fraction = (run.capacity_wh @ changed) / max(
            1, run.capacity_wh @ (previous.connected | phase.connected)
        )
        allowed += 5 * np.abs(window).max() * np.maximum(changed, fraction)
    shares = sum_statements(run, "fair_share_wh", run.interval_count)
    for site_id, share_wh, expected_wh, allowed_wh in zip(
        run.site_ids, shares, expected, allowed * run.capacity_wh + 5, strict=True
    ):
        result.require(
            abs(share_wh - expected_wh) <= allowed_wh,
            f"site {site_id}: fair share {share_wh} Wh, expected {expected_wh:.0f} ± {allowed_wh:.0f}",
        )
    return result


def check_carried_balance(run: Recording) -> Result:
    result = Result()
    if is_last_interval_stable(run):
        last = run.interval_count - 1
        carried_wh = sum(
            abs(row.carried_wh)
            for (_, interval), row in run.statements.items()
            if interval == last
        )
        moved_wh = np.abs(
            np.diff(run.energy_wh[run.sample_times_s <= run.duration_s], axis=0)
        ).sum()
        result.require(
            carried_wh <= 1e-3 * moved_wh,
            f"{carried_wh} Wh are carried, of {moved_wh:.0f} Wh moved",
        )
    return result
