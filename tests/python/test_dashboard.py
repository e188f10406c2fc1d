"""Tests the dashboard of a running fleet, and the scenario report, in Chromium."""

import re
import shutil
import signal
import sqlite3
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from playwright.sync_api import Page, Route, expect, sync_playwright

from running_fleet import BINARY, SITE_COUNT, TIMEOUT_S, Fleet, run_fleet

# Lists the elements that extend beyond the screen, or that scroll sideways.
FIND_OVERFLOW = """[...document.querySelectorAll("html, table, .scroll, section, svg")]
    .filter((element) => element.getBoundingClientRect().right > innerWidth
        || element.scrollWidth > element.clientWidth + 1)
    .map((element) => element.outerHTML.slice(0, 80))"""


@pytest.fixture
def page() -> Iterator[Page]:
    executable_path = shutil.which("chromium")
    assert executable_path is not None, "chromium is not on PATH"
    expect.set_options(timeout=TIMEOUT_S * 1000)
    errors: list[str] = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=executable_path, args=["--disable-gpu", "--disable-quic"]
        )
        page = browser.new_context().new_page()
        page.on("pageerror", lambda error: errors.append(error.message))
        yield page
    assert errors == []


def expect_state(page: Page, severity: str, text: str) -> None:
    expect(page.get_by_role("status")).to_contain_text(text)
    expect(page.get_by_role("status")).to_have_class(severity)


def assert_fits_phone(page: Page) -> None:
    page.set_viewport_size({"width": 360, "height": 740})
    assert page.evaluate(FIND_OVERFLOW) == []


def signal_sites(fleet: Fleet, signal_number: int) -> None:
    for site_id in range(SITE_COUNT):
        fleet.send_signal(str(site_id), signal_number)


def test_seventh_tab_shows_power_outages_a_shortfall_and_a_stop(
    page: Page, tmp_path: Path
) -> None:
    with run_fleet(tmp_path) as fleet, ExitStack() as commands:
        for _ in range(6):
            page.context.new_page().goto(fleet.url)
        page.goto(fleet.url)
        expect_state(page, "good", "Holds the command")
        expect(page.locator("#commanded .value")).to_have_text("None")
        expect(page.locator("#balancing .value")).to_have_text("Idle")
        expect(page.locator("#discharge .detail")).to_contain_text("MW for 60 min")

        commands.enter_context(fleet.start_command("setpoint 10MW --hold 10min"))
        fleet.run_command("site drain --data fleet/data/1")
        fleet.send_signal("4", signal.SIGSTOP)
        expect(page.locator("#outages tr")).to_have_text(
            [
                re.compile("^1out of servicemaintenance.*2 MWh$"),
                re.compile("^4unreachablefault.*2 MWh$"),
            ]
        )
        # A saturated site stays just below its rating to observe its gain, so metered values are within 10 kW.
        expected_values: dict[str, str | re.Pattern[str]] = {
            "commanded": "10 MW",
            "delivered": re.compile(r"^(4|3\.99\d) MW$"),
            "shortfall": re.compile(r"^(6|6\.00\d) MW$"),
            "unreachable": "1 of 6",
            "out-of-service": "2 MWh",
        }
        for tile, expected_value in expected_values.items():
            expect(page.locator(f"#{tile} .value")).to_have_text(expected_value)
        expect_state(page, "critical", "Shortfall of")
        expect_state(page, "critical", "Capacity out of service: 2 MWh of 12 MWh")
        expect(page.locator("#events")).to_contain_text("Site 4 is unreachable")
        expect(page.locator("#scores tr").first).to_contain_text(
            re.compile(r":000\.\d")
        )
        assert "%" not in page.inner_text("body")
        assert_fits_phone(page)
        expect(page.locator("#outages td").last).to_be_visible()

        commands.close()
        expect(page.locator("#events")).to_contain_text(
            "The command of 10 MW ended without being met"
        )
        assert "matches the command" not in page.inner_text("#events")
        fleet.send_signal("4", signal.SIGCONT)
        fleet.run_command("stop")
        expect_state(page, "critical", "Stopped by the operator")
        expect(page.locator("#commanded .value")).to_have_text("Stopped")


def test_lost_gateways_and_sites_are_shown_and_the_chart_outlasts_a_restart(
    page: Page, tmp_path: Path
) -> None:
    with run_fleet(tmp_path, gateway_count=3) as fleet:
        page.goto(fleet.url)
        fleet.run_command("setpoint 3MW --once")
        expect(page.locator("#chart")).to_contain_text("3 MW")
        fleet.send_signal("g2", signal.SIGSTOP)
        expect_state(page, "warning", "Reachable gateways: 2 of 3")
        expect(page.locator("#events")).to_contain_text("Gateway g2 is unreachable")
        fleet.send_signal("g2", signal.SIGCONT)

        signal_sites(fleet, signal.SIGSTOP)
        expect_state(page, "critical", "No site is reachable")
        signal_sites(fleet, signal.SIGCONT)

        fleet.run_command("fleet down")
        expect_state(page, "critical", "No connection to the gateway")
        expect(page.locator(".stale-note")).to_have_text([re.compile("^Stale")] * 8)
        assert not re.search(
            r"\d", page.inner_text("header") + page.inner_text(".tiles")
        )
        assert page.inner_text("#outage-note") == ""

        fleet.run_command("fleet up")
        expect_state(page, "good", "Holds the command")
        expect(page.locator(".stale")).to_have_count(0)
        expect(page.locator("#events")).to_contain_text(
            re.compile("The fleet follows commands.*g0 started.*g0 started")
        )
        expect(page.locator("#chart")).to_contain_text("3 MW")


def test_every_range_is_stale_while_the_history_is_locked_or_the_gateway_is_down(
    page: Page, tmp_path: Path
) -> None:
    with run_fleet(tmp_path) as fleet:
        page.goto(fleet.url)
        (history_path,) = tmp_path.rglob("history.sqlite")
        with closing(sqlite3.connect(history_path, timeout=TIMEOUT_S)) as connection:
            connection.execute("BEGIN IMMEDIATE")
            for selector in ["#power", "#event-list", "#score-list"]:
                expect(page.locator(selector)).to_have_class("stale")
            expect(page.locator("#figures")).not_to_have_class("stale")
            with pytest.raises(subprocess.CalledProcessError):
                fleet.run_command("history power")
        expect(page.locator(".stale")).to_have_count(0)

        with page.expect_response(re.compile("duration_s=86400")):
            page.select_option("#range", "86400")
        fleet.run_command("fleet down")
        # The list is overdue after 5 s, and this range is only reloaded every 30 s.
        expect(page.locator("#outage-list .stale-note")).to_have_text(
            re.compile(r"updated ([7-9]|\d\d) s")
        )
        assert page.get_attribute("#power", "class") == "stale"
        for duration_s in ["300", "86400"]:
            page.select_option("#range", duration_s)
            expect(page.locator("#chart path")).to_have_count(0)
            assert page.get_attribute("#power", "class") == "stale"


def test_chart_shows_short_outages_and_follows_a_resize_and_a_step_is_no_shortfall(
    page: Page, tmp_path: Path
) -> None:
    samples = [
        {
            "time_ms": 144_000 * index,
            "commanded_w": 5_000,
            "delivered_w": 5_000 * (144 - unmeasured_s) // 144,
            "unmeasured_s": unmeasured_s,
        }
        for index, unmeasured_s in [(0, 0), (1, 0), (2, 90), (3, 0), (5, 0), (6, 0)]
    ]
    with run_fleet(tmp_path) as fleet:
        status = page.request.get(f"{fleet.url.rstrip('/')}/v1/status").json()
        status |= {"is_fresh": True, "is_settling": True, "shortfall_w": 1_000_000}
        page.route("**/v1/status", lambda route: route.fulfill(json=status))
        day_url = re.compile("duration_s=86400")
        page.route(day_url, lambda route: route.abort())
        page.route(day_url, lambda route: route.fulfill(json=samples), times=1)
        page.goto(fleet.url)
        expect(page.locator("#shortfall")).to_contain_text("during a step")
        assert "MW" not in page.inner_text("#shortfall")
        page.select_option("#range", "86400")
        line = page.locator("#chart .delivered")
        expect(line).to_have_attribute("d", re.compile("[^ML]*".join("^MLMMML$")))
        page.set_viewport_size({"width": 360, "height": 740})
        expect(line).to_have_attribute("d", re.compile(r"^M[23]\d\d[.,]"))


def test_report_names_faulted_nodes_marks_the_failure_and_fits_a_phone(
    page: Page, tmp_path: Path
) -> None:
    def run_scenario_command(arguments: str) -> int:
        command = [BINARY, "scenario", *arguments.split()]
        return subprocess.run(command, cwd=tmp_path, check=False).returncode

    assert run_scenario_command("generate input --sites 8 --duration 30") == 0
    (tmp_path / "input/faults.csv").write_text(
        "time_s,action,sites,duration_s,value\n5,kill,3 5-6 g0,2,\n"
    )
    run_scenario_command("simulate input --output output")
    power_path = tmp_path / "output/power.csv"
    power_path.write_text(
        re.sub(
            r"(?m)^((?:1[2-9]|2[0-8])(?:\.\d+)?),.*$",
            r"\1,9000000",
            power_path.read_text(),
        )
    )
    assert run_scenario_command("check input --output output") == 1
    page.goto((tmp_path / "output/report.html").as_uri())
    expect(page.get_by_role("cell", name="3 5-6 g0")).to_be_visible()
    expect(page.locator("svg .violation").first).to_contain_text(re.compile("P1.* 12"))
    assert_fits_phone(page)


def test_chart_of_the_selected_range_returns_with_the_back_button(
    page: Page, tmp_path: Path
) -> None:
    with run_fleet(tmp_path) as fleet:
        page.goto(fleet.url)
        page.select_option("#range", "3600")
        expect(page.locator("#chart .commanded")).to_have_count(1)
        page.goto(f"{fleet.url}/v1/status")
        # The browser restores the selection without a change event, while the first request is pending.
        pending_routes: list[Route] = []
        page.route("**/*duration_s=300", lambda route: pending_routes.append(route))
        page.go_back()
        expect(page.locator("#range")).to_have_value("3600")
        expect(page.locator("#commanded .value")).to_have_text("None")
        for route in pending_routes:
            route.continue_()
        expect(page.locator("#chart .commanded")).to_have_count(1)
        expect(page.locator(".stale")).to_have_count(0)


def test_outage_of_ten_minutes_is_a_band_in_the_chart_of_a_day_on_a_phone(
    page: Page, tmp_path: Path
) -> None:
    # The gateway is down in steps 100 to 103, cut off in 300 to 303, and restarts in step 500.
    unmeasured_s = {500: 5} | dict.fromkeys(range(300, 304), 144)
    samples = [
        {
            "time_ms": 144_000 * index,
            "commanded_w": 5_000,
            "delivered_w": None if unmeasured_s.get(index) == 144 else 4_900,
            "unmeasured_s": unmeasured_s.get(index, 0),
        }
        for index in [*range(100), *range(104, 600)]
    ]
    with run_fleet(tmp_path) as fleet:
        page.set_viewport_size({"width": 360, "height": 740})
        page.route("**/*duration_s=86400", lambda route: route.fulfill(json=samples))
        page.goto(fleet.url)
        page.select_option("#range", "86400")
        bands = page.locator("#chart .unmeasured")
        expect(bands).to_have_count(3)
        expect(bands.first).to_have_text(re.compile("04:00:00 to .* 04:09:36"))
        for band in bands.all():
            box = band.bounding_box()
            assert box is not None and box["width"] >= 4 and box["height"] > 200
        expect(page.locator("#power .legend")).to_contain_text("No figures")
        assert_fits_phone(page)


def test_mesh_shows_its_figures_and_draws_the_weak_sites(
    page: Page, tmp_path: Path
) -> None:
    def add_weak_sites(route: Route) -> None:
        mesh = route.fetch().json()
        states = ["working", "degraded", "dead", "dead", "unreachable"]
        links = [
            {"peer": str(99_990 + index), "state": state}
            for index, state in enumerate(states)
        ]
        mesh["weak_site_count"] = 40
        mesh["weak_sites"] = [
            {"site_id": site_id, "dependent_site_count": 2 - site_id, "links": links}
            for site_id in range(3)
        ]
        route.fulfill(json=mesh)

    with run_fleet(tmp_path) as fleet:
        page.goto(fleet.url)
        expect(page.locator("#mesh-summary")).to_contain_text(
            re.compile("Dead links: 0 of [1-9].*Cut points: 0.*Weak sites: 0")
        )
        page.route("**/v1/mesh*", add_weak_sites)
        expect(page.locator("#weak-sites figcaption")).to_have_text(
            ["Site 0, only path of 2", "Site 1, only path of 1", "Site 2"]
        )
        expect(page.locator("#mesh-summary")).to_contain_text("first 3 of 40")
        expect(page.locator("#weak-sites line.dead")).to_have_count(6)
        assert_fits_phone(page)
        page.unroute_all(behavior="wait")


def test_schedule_layers_and_stored_energy_are_shown(
    page: Page, tmp_path: Path
) -> None:
    with run_fleet(tmp_path) as fleet:
        page.goto(fleet.url)
        expect(page.locator("#baseline .value")).to_have_text("None")
        expect(page.locator("#stored .value")).to_contain_text("MWh")
        fleet.import_schedule(power_mw=2)
        fleet.run_command("charge-target 25% --max 100kW --lead 10s")
        fleet.run_command("setpoint 500kW --offset --once")
        expect(page.locator("#commanded")).to_contain_text("an offset of 500 kW")
        expect(page.locator("#baseline")).to_contain_text(
            re.compile("2.1 MW.*Schedule 2 MW.*Recovery 100 kW", re.DOTALL)
        )
        expect(page.locator("#stored")).to_contain_text("Target of 3 MWh")
        expect(page.locator("#steps tr")).to_have_count(2)
        expect(page.locator("#steps")).to_contain_text("2099-01-01 00:00:00")
        assert_fits_phone(page)
        fleet.run_command("stop")
        fleet.run_command("stop --release")
        expect_state(page, "critical", "A stop has suspended the baseline")
