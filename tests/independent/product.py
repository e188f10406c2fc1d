"""Runs the binary that NEXBRIDGE_BINARY names, and reads ledgers through it."""

import csv
import os
import subprocess
import sys
from pathlib import Path


def build_command(*arguments: object) -> list[str]:
    return [os.path.realpath(os.environ["NEXBRIDGE_BINARY"]), *map(str, arguments)]


def try_command(*arguments: object) -> "subprocess.CompletedProcess[str]":
    command = build_command(*arguments)
    return subprocess.run(
        command, capture_output=True, text=True, check=False, timeout=1200
    )


def run_command(*arguments: object) -> str:
    """Returns the standard output. Warnings are shown only if the command fails."""
    process = try_command(*arguments)
    if process.returncode:
        sys.stderr.write(process.stderr)
    process.check_returncode()
    return process.stdout


def export_ledger(data_directory: Path, content: str) -> list[dict[str, str]]:
    text = run_command(
        "ledger", "export", "--data", data_directory, "--content", content
    )
    return list(csv.DictReader(text.splitlines()))
