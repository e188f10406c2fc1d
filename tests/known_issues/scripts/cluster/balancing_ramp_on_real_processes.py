"""Twelve real sites balance under 1 MW, and restart twice. Exits with 1 if that breaks P1.

Their balancing flows exceed the command, so a few ms between their writes move the sum by its tolerance.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

BINARY = os.environ["NEXBRIDGE_BINARY"]
GENERATE = "scenario generate scenario --sites 12 --duration 24 --settlement-interval 6"
RUN = "scenario run scenario --output output"
FAULTS = """time_s,action,sites,duration_s,value
3,kill,0-11 g0 g1 g2,1,
10,kill,0-11 g0 g1 g2,3,
"""


def run_scenario(directory: Path) -> int:
    subprocess.run([BINARY, *GENERATE.split()], cwd=directory, check=True)
    (directory / "scenario/setpoints.csv").write_text("time_s,power_mw\n0,1\n")
    (directory / "scenario/faults.csv").write_text(FAULTS)
    return subprocess.run([BINARY, *RUN.split()], cwd=directory, check=False).returncode


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        sys.exit(run_scenario(Path(name)))
