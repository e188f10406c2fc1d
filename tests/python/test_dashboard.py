"""Tests the dashboard of a running fleet in Chromium."""

import re
import shutil
import signal
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect, sync_playwright

from running_fleet import TIMEOUT_S, run_fleet


@pytest.fixture
def page() -> Iterator[Page]:
    executable_path = shutil.which("chromium")
    assert executable_path is not None, "chromium is not on PATH"
    expect.set_options(timeout=TIMEOUT_S * 1000)
    with sync_playwright() as playwright:
        arguments = ["--disable-gpu", "--disable-quic"]
        yield playwright.chromium.launch(
            executable_path=executable_path, args=arguments
        ).new_page()


def test_dashboard_shows_power_outages_and_a_lost_gateway(
    page: Page, tmp_path: Path
) -> None:
    errors: list[str] = []
    page.on("pageerror", lambda error: errors.append(error.message))
    with run_fleet(tmp_path) as fleet, ExitStack() as commands:
        page.goto(fleet.url)
        expect(page.get_by_role("status")).to_have_text("Holds the command")
        expect(page.locator("#commanded .value")).to_have_text("None")
        expect(page.locator("#balancing .value")).to_have_text("Idle")

        commands.enter_context(fleet.start_command("setpoint 10MW --hold 10min"))
        fleet.run_command("site drain --data fleet/data/1")
        fleet.send_signal("4", signal.SIGSTOP)
        expect(page.locator("#outages tr")).to_have_text(
            [
                re.compile("^1out of servicemaintenance.*2 MWh$"),
                re.compile("^4unreachablefault.*2 MWh$"),
            ]
        )
        for tile, expected_value in {
            "commanded": "10 MW",
            "delivered": "4 MW",
            "shortfall": "6 MW",
            "unreachable": "1 of 6",
        }.items():
            expect(page.locator(f"#{tile} .value")).to_have_text(expected_value)
        expect(page.locator("#chart .delivered")).to_have_attribute(
            "d", re.compile(r"^M[\d.,ML-]+$")
        )
        expect(page.locator("#events")).to_contain_text("Site 4 is unreachable")
        page.reload()
        expect(page.locator("#events")).to_contain_text("Site 4 is unreachable")
        assert "%" not in page.inner_text("body")
        fleet.send_signal("4", signal.SIGCONT)

        fleet.send_signal("g0", signal.SIGSTOP)
        expect(page.get_by_role("status")).to_have_text("No connection to the gateway")
        fleet.send_signal("g0", signal.SIGCONT)
        expect(page.get_by_role("status")).to_have_text("Holds the command")
    assert errors == []
