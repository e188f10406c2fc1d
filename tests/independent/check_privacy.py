"""P5, in part: no status, metric, log or export shows a charge level."""

import re

import numpy as np

from generate_workload import CANARY_PERCENT
from recording import Recording, Result

CANARY_PATTERN = f"{CANARY_PERCENT}|{CANARY_PERCENT / 100:.4f}".replace(".", r"\.")
LEVEL_PATTERN = re.compile(
    r"(?<![a-z])soc(?![a-z])|state.of.charge|charge.?level|stored.?energy|\d ?%|percent"
    rf"|(?<![\d.:])(?:{CANARY_PATTERN})0*(?!\d)",
    re.IGNORECASE,
)


def check_disclosures(run: Recording) -> Result:
    """Searches text for a level's name or unit, and status for a number that tracks the mean."""
    result = Result()
    for name, text in run.disclosures.items():
        match = LEVEL_PATTERN.search(text)
        result.require(
            not match,
            f"{name} contains {match and text[max(0, match.start() - 40) : match.end() + 40]!r}",
        )
    statuses = [
        status
        for status in run.gateway_statuses
        if status["is_fresh"] and run.find_phase(status["time_s"]).connected.all()
    ]
    if statuses:
        stored_wh = (
            run.soc_percent[
                [run.find_sample_index(status["time_s"]) for status in statuses]
            ]
            @ run.capacity_wh
            / 100
        )
        capacity_wh = run.capacity_wh.sum()
        for name, value in statuses[0].items():
            if type(value) in (int, float) and not name.endswith("_count"):
                values = np.array([status[name] or 0 for status in statuses])
                for scale in (1, 1 / capacity_wh, 100 / capacity_wh):
                    is_tracking = (
                        np.abs(values / scale - stored_wh) < 0.01 * capacity_wh
                    )
                    result.require(
                        is_tracking.mean() < 0.8,
                        f"the status field {name} tracks the fleet's charge",
                    )
    return result
