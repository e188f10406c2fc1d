"""P3 and P4: the copies, signatures, save times and durability of flow records."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from receipts import list_problems
from recording import Recording, RecordKey, Result
from scenario_files import DISK_ACTIONS

SAVE_DEADLINE_S = 30.0
# A snapshot takes less time than this, and an outage after a power loss more.
OBSERVATION_S = 3.0


def list_saved_observations(run: Recording) -> Iterator[tuple[float, RecordKey, float]]:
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
    """A saved copy has an equal counterpart, unless the pool is its counterparty."""
    result = Result()
    result.require(
        run.duplicate_count == 0,
        f"{run.duplicate_count} records or statements occur twice",
    )
    for key in (key for key in run.saved_keys if key.site_b >= 0):
        counterpart = run.records.get(
            key._replace(holder=key.site_a + key.site_b - key.holder)
        )
        result.require(
            counterpart == run.records[key],
            f"{key} is {run.records[key]} Wh, its counterpart {counterpart}",
        )
    return result


def check_permanence(run: Recording) -> Result:
    """What was once saved is in the final ledger with the same value, also after disk loss."""
    result = Result()
    first_seen_s: dict[tuple[RecordKey, float], float] = {}
    for time_s, key, energy_wh in sorted(list_saved_observations(run)):
        first_seen_s.setdefault((key, energy_wh), time_s)
    for (key, energy_wh), time_s in first_seen_s.items():
        result.require(
            key in run.saved_keys and run.records[key] == energy_wh,
            f"{key} was saved as {energy_wh} Wh at {time_s} s, and ends as {run.records.get(key)} (saved: {key in run.saved_keys})",
        )
    return result


def check_incomplete_marker(run: Recording) -> Result:
    """A statement that claims completeness lacks no record that was saved, up to its end."""
    result = Result()
    seen: dict[int, set[tuple[int, ...]]] = defaultdict(set)
    for snapshot in run.snapshots:
        site_id, saved = snapshot["site_id"], set(map(tuple, snapshot["saved"]))
        if snapshot["is_complete"]:
            last_interval = max((record[2] for record in saved), default=-np.inf)
            missing = {row for row in seen[site_id] - saved if row[2] <= last_interval}
            result.require(
                not missing,
                f"{snapshot['time_s']} s: site {site_id} is complete without {sorted(missing)}",
            )
        seen[site_id] |= saved
    return result


def find_save_deadline_s(run: Recording, site_index: int, start_s: float) -> float:
    """Returns the end of the first 30 s from `start_s` in which the site can save."""
    site_id = str(run.site_ids[site_index])
    outages = [
        (phase.start_s, phase.end_s if phase is not run.phases[-1] else np.inf)
        for phase in run.phases
        if not phase.connected[site_index]
    ] + [
        (fault.start_s, fault.end_s)
        for fault in run.faults
        if fault.action == "disk_full" and site_id in fault.node_ids
    ]
    for outage_start_s, outage_end_s in sorted(outages):
        if outage_start_s < start_s + SAVE_DEADLINE_S:
            start_s = max(start_s, outage_end_s)
    return start_s + SAVE_DEADLINE_S


def check_save_time(run: Recording) -> Result:
    """A site saves an interval once it has been connected for 30 s after the interval's end."""
    result = Result()
    seen: dict[int, set[tuple[float, int]]] = defaultdict(set)
    for time_s, key, _ in run.saves:
        seen[key.holder].add((time_s, key.interval))
    last_intervals = dict.fromkeys(run.site_ids, -1)
    for key in run.saved_keys:
        last_intervals[key.holder] = max(last_intervals[key.holder], key.interval)
    snapshots = defaultdict(list)
    for snapshot in run.snapshots:
        last_interval = max((row[2] for row in snapshot["saved"]), default=-1)
        snapshots[snapshot["site_id"]].append((snapshot["time_s"], last_interval))
    for index, site_id in enumerate(run.site_ids):
        for interval in range(run.interval_count):
            end_s = (interval + 1) * run.interval_s
            deadline_s = find_save_deadline_s(run, index, end_s)
            if deadline_s > run.duration_s + SAVE_DEADLINE_S:
                continue
            # A receipt also covers the intervals since its predecessor.
            saved_s = min(
                (t for t, last in seen[site_id] if last >= interval), default=0
            )
            is_late = saved_s > deadline_s or any(
                last < interval
                and find_save_deadline_s(run, index, time_s - SAVE_DEADLINE_S) <= time_s
                for time_s, last in snapshots[site_id]
                if time_s > deadline_s
            )
            result.require(
                last_intervals[site_id] >= interval and not is_late,
                f"site {site_id} has not saved interval {interval} by {deadline_s:.1f} s",
            )
    return result


def check_signatures(run: Recording) -> Result:
    """Each saved record opens a commitment that its site and a gateway majority have signed."""
    return Result(
        len(run.signed_records), list_problems(run.signed_records, run.signing_keys)
    )


def check_durability(run: Recording) -> Result:
    """After a power loss, the disks of both ends hold each saved record, pending or saved.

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
