"""Verifies the exports of a real run, and recomputes each bill, with no project code."""

import csv
import subprocess
from collections import Counter
from decimal import Decimal
from pathlib import Path

from product import build_command, export_ledger, run_command
from receipts import Row, list_problems

SITE_COUNT = 5


def compute_money_picos(row: Row) -> Decimal:
    """Applies the share rule of docs/settlement.md to a row of `--content positions`."""
    discharged_mwh, charged_mwh = (
        1000 * int(row[name]) for name in ("discharged_wh", "charged_wh")
    )
    share_mwh, fair_throughput_mwh = (
        int(row["weight_kwh"]) * int(row[name])
        for name in ("share_index", "throughput_index")
    )
    return 10**6 * (
        (discharged_mwh - charged_mwh - share_mwh) * Decimal(row["price_per_kwh"])
        + (discharged_mwh + charged_mwh - fair_throughput_mwh)
        * Decimal(row["throughput_price_per_kwh"])
    )


def test_export_verifies_and_pays_each_position(tmp_path: Path) -> None:
    scenario, fleet = tmp_path / "scenario", tmp_path / "output" / "fleet"
    options = f"--sites {SITE_COUNT} --duration 28 --settlement-interval 10".split()
    run_command("scenario", "generate", scenario, *options)
    (scenario / "prices.csv").write_text("time_s,price_per_mwh\n0,120\n10,-35.5\n")
    command = build_command("scenario", "run", scenario, "--output", fleet.parent)
    # Exit code 1 reports a broken promise, such as late dispatch on a slow machine.
    assert subprocess.run(command, timeout=180, check=False).returncode in (0, 1)
    text = run_command("ledger", "keys", "--manifest", fleet / "fleet.manifest")
    keys = dict(list(csv.reader(text.splitlines()))[1:])
    link_sums: Counter[frozenset[str]] = Counter()
    for site in range(SITE_COUNT):
        rows = export_ledger(fleet / "data" / str(site), "records")
        assert list_problems(rows, keys) == []
        positions = export_ledger(fleet / "data" / str(site), "positions")
        assert [row["price_per_kwh"] for row in positions[:2]] == ["0.12", "-0.0355"]
        # A late site's receipt for interval 1 also covers later intervals, and names the last.
        last_interval = min({int(row["interval"]) for row in rows} - {0})
        positions = positions[: last_interval + 1]
        records = [row for row in rows if int(row["interval"]) <= last_interval]
        paid_picos = sum(int(row["money_picos"]) for row in records)
        assert paid_picos == sum(map(compute_money_picos, positions)) != 0
        for row in records:
            if row["counterparty"] != "pool" and int(row["interval"]) < 2:
                link = frozenset((row["holder"], row["peer"]))
                link_sums[link] += int(row["money_picos"])
    assert set(link_sums.values()) == {0}

    altered = {**rows[1], "energy_mwh": str(int(rows[1]["energy_mwh"]) + 1)}
    assert list_problems([rows[0], altered, *rows[2:]], keys)
    assert list_problems(rows[1:], keys)
