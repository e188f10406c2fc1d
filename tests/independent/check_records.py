"""P3 and P4: the copies, signatures, save times and durability of flow records."""

import struct
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from recording import Recording, RecordKey, Result, separates
from scenario_files import DISK_ACTIONS

SAVE_DEADLINE_S = 30.0
# A snapshot takes less time than this, and an outage after a power loss more.
OBSERVATION_S = 3.0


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
            or (fault.action == "disk_full" and fault.node_ids.intersection(link))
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


def check_durability(run: Recording) -> Result:
    """After a power loss, the disks of both ends hold each saved record with both signatures.

    A crash image is a copy of a ledger from between the power loss and the restart.
    """
    result = Result()
    saved_times_s: dict[int, dict[tuple[int, ...], float]] = defaultdict(dict)
    for observations, shift_s in (
        (run.snapshots, OBSERVATION_S),
        (run.crash_images, -OBSERVATION_S),
    ):
        for observation in observations:
            for record in map(tuple, observation["saved"]):
                for times_s in (saved_times_s[site_id] for site_id in record[:2]):
                    times_s[record] = min(
                        observation["time_s"] + shift_s, times_s.get(record, np.inf)
                    )
    for image in run.crash_images:
        site_id, signed = image["site_id"], set(map(tuple, image["signed"]))
        # An injected disk loss can remove the records of the intervals that ended before its restart.
        disk_loss_s = max(
            (
                fault.end_s
                for fault in run.faults
                if fault.action in DISK_ACTIONS
                and str(site_id) in fault.node_ids
                and fault.start_s < image["time_s"]
            ),
            default=-np.inf,
        )
        for record, saved_s in saved_times_s[site_id].items():
            if (
                saved_s <= image["time_s"]
                and (record[2] + 1) * run.interval_s > disk_loss_s
            ):
                result.require(
                    record in signed,
                    f"{image['time_s']} s: the disk of site {site_id} lacks {record}, saved by {saved_s:.1f} s",
                )
    return result
