"""Verifies a finished run's exports with the product and with receipts.py, unchanged and with one altered amount."""

import csv
from pathlib import Path

from event_log import EventLog
from plan import Plan
from product import run_command, try_command
from receipts import list_problems

# receipts.py needs about a second per site.
INDEPENDENT_SITE_COUNT = 3


def verify_exports(plan: Plan, output_directory: Path) -> None:
    log = EventLog(output_directory / "verification.jsonl", 0)
    option = f"--manifest={output_directory}/fleet.manifest"
    paths = [output_directory / f"{site}.records.csv" for site in plan.sites]
    rows = [
        row
        for path in paths[:INDEPENDENT_SITE_COUNT]
        for row in csv.DictReader(path.read_text().splitlines())
    ]
    key_rows = csv.reader(run_command("ledger", "keys", option).splitlines())
    keys = {row[0]: row[1] for row in list(key_rows)[1:]}
    for is_altered in (False, True):
        if is_altered:
            row = [row for row in rows if row["is_saved"] == "true"][-1]
            row["money_picos"] = str(int(row["money_picos"]) + 1)
            paths = [output_directory / "altered.csv"]
            with paths[0].open("w") as file:
                writer = csv.DictWriter(file, rows[0])
                writer.writeheader()
                writer.writerows(rows)
        process = try_command("ledger", "verify", option, *paths)
        results = {
            "ledger verify": (process.returncode, process.stdout + process.stderr)
        }
        # receipts.py knows one key per node.
        if not plan.enrollments:
            problems = list_problems(rows, keys)
            results["receipts.py"] = (len(problems), str(problems))
        for subject, (code, text) in results.items():
            log.write_event(
                "verification",
                subject=subject,
                is_altered=is_altered,
                code=code,
                text=text,
            )
