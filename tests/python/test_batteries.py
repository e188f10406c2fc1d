"""Runs the battery cases, which mostly wait, in parallel processes."""

import io
import multiprocessing
import os
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import ExitStack, redirect_stdout
from pathlib import Path

import pytest

from battery_cases import CASES
from battery_fleet import create_fleet
from running_fleet import reserve_ports

PROCESSES_PER_CORE = 8


def run_case(name: str, directory: Path, first_port: int) -> str:
    """Returns what the case has printed."""
    with (
        redirect_stdout(io.StringIO()) as output,
        create_fleet(directory, first_port) as fleet,
    ):
        CASES[name](fleet)
    return output.getvalue()


@pytest.fixture(scope="module")
def outputs(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[dict[str, Future[str]]]:
    """Starts the selected cases."""
    selected = {item.name for item in request.session.items}
    names = [name for name in CASES if f"test_battery[{name}]" in selected]
    process_count = min(len(names), PROCESSES_PER_CORE * len(os.sched_getaffinity(0)))
    with ExitStack() as stack:
        ports = [reserve_ports(stack) for _ in names]
        context = multiprocessing.get_context("spawn")
        pool = stack.enter_context(ProcessPoolExecutor(process_count, context))
        yield {
            name: pool.submit(run_case, name, tmp_path_factory.mktemp(name), port)
            for name, port in zip(names, ports, strict=True)
        }


@pytest.mark.parametrize("name", CASES)
def test_battery(name: str, outputs: dict[str, Future[str]]) -> None:
    print(outputs[name].result())
