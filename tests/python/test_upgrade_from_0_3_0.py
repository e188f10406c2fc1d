"""Upgrades a running fleet of release 0.3.0, which `scripts/build-release-0.3.0` builds, by the changelog's steps.

`cli/tests/fleet/ledger/release_0_3_0.rs` checks the same on a stored fleet, without that binary.
"""

import json
from pathlib import Path

import pytest

from running_fleet import BINARY, wait_until
from upgraded_host import SITES, Host, run_fleet

OLD_BINARY = Path(BINARY).parents[1] / "release-0.3.0/nexbridge"
pytestmark = pytest.mark.skipif(
    not OLD_BINARY.exists(), reason="run scripts/build-release-0.3.0 first"
)


def list_prices(host: Host) -> list[list[str]]:
    """Omits the start of each row, which for the first is that of the running interval."""
    return [row.split(",")[2:] for row in host.run_command("prices show").splitlines()]


def test_every_record_price_stop_limit_and_backup_is_intact(tmp_path: Path) -> None:
    host = Host(tmp_path)
    host.install_release(OLD_BINARY)
    with run_fleet(host):
        host.run_command("prices set 0.50")
        host.run_command("prices set 0.70 --from 2040-01-01T00:00Z")
        host.run_command("site limits --data fleet/data/1 --max-discharge-power 250kW")
        host.run_command("fleet end-period")
        host.run_command("setpoint 2MW --hold 15s")
        host.run_command("stop")
        host.wait_for_new_intervals(SITES)
        prices = list_prices(host)
        settings = [host.fetch_site_status(site)["settings"] for site in SITES]
        for site in SITES:
            host.run_command(f"site backup --data fleet/data/{site} backup-{site}")
        export_backup = "ledger export --content records --data"
        backups = [
            host.run_command(f"{export_backup} backup-{site}/ledger-backup.sqlite")
            for site in SITES
        ]
        host.run_command("fleet down")
        records = [host.export_ledger(site, "records") for site in SITES]

        host.install_release(Path(BINARY))
        host.run_command("fleet up")
        host.wait_for_new_intervals(SITES)
        assert json.loads(host.run_command("status --json"))["stop"]
        assert list_prices(host) == prices
        assert [host.fetch_site_status(site)["settings"] for site in SITES] == settings
        host.run_command("stop --release")
        host.run_command("setpoint 3MW --once")

        def sum_power_w() -> int:
            return sum(
                host.fetch_site_status(site)["battery_power_w"] for site in SITES
            )

        wait_until("the fleet delivers", lambda: abs(sum_power_w() - 3e6) < 3e4)
        assert host.fetch_site_status("1")["battery_power_w"] <= 250_000
        host.wait_for_new_intervals(SITES)

    host.verify_ledgers()
    for site, old_records, backup in zip(SITES, records, backups, strict=True):
        assert host.export_ledger(site, "records").startswith(old_records)
        host.run_command(f"site restore --data restored-{site} backup-{site}")
        assert host.run_command(f"{export_backup} restored-{site}") == backup


def test_rolling_restart_stops_at_the_first_site(tmp_path: Path) -> None:
    host = Host(tmp_path)
    host.install_release(OLD_BINARY)
    with run_fleet(host):
        host.install_release(Path(BINARY))
        error = host.run_command("fleet restart --timeout 5", 2)
        assert "after 0 of 9 nodes" in error
        assert "another wire version" in error
