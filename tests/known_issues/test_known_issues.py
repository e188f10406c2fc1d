"""Runs the script of each open bug as an expected failure. See README.md."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import pytest

ROOT = Path(__file__).resolve().parent
TIMEOUT_S = 1500
BUG_EXIT_CODE = 1
PRECONDITION_EXIT_CODE = 2


class BrokenPromiseError(AssertionError):
    """A script has observed the bug."""


class Case(NamedTuple):
    is_strict: bool
    script: str
    options: list[str]


def read_cases() -> list[Case]:
    cases = []
    for line in (ROOT / "cases.txt").read_text().splitlines():
        if line and not line.startswith("#"):
            mode, script, *options = line.split()
            cases.append(Case({"strict": True, "racy": False}[mode], script, options))
    return cases


def build_parameter(case: Case) -> object:
    mark = pytest.mark.xfail(strict=case.is_strict, raises=BrokenPromiseError)
    return pytest.param(case, marks=mark, id=" ".join([case.script, *case.options]))


def run_script(case: Case, log_path: Path) -> int:
    """Returns the exit code. No process of the script's group remains."""
    # A background shell ignores these signals, and the nodes would inherit that.
    command = ["env", "--default-signal=INT,HUP", sys.executable]
    with log_path.open("w") as log:
        process = subprocess.Popen(
            [*command, ROOT / "scripts" / case.script, *case.options],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        return process.wait(TIMEOUT_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and mounts need root")
@pytest.mark.parametrize("case", [build_parameter(case) for case in read_cases()])
def test_promise_holds(case: Case, tmp_path: Path) -> None:
    assert (ROOT / "scripts" / case.script).is_file()
    log_path = tmp_path / "output.log"
    exit_code = run_script(case, log_path)
    output = log_path.read_text(errors="replace")[-2000:]
    if exit_code == PRECONDITION_EXIT_CODE:
        pytest.skip(f"the script did not reach its trigger: {output[-300:]}")
    if exit_code == BUG_EXIT_CODE:
        raise BrokenPromiseError(output)
    assert exit_code == 0, output
