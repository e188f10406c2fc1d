"""Enrolls a plan's members as independent owners would, and commissions their inverters."""

import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from secrets import token_hex

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from feature_profiles import format_links
from plan import INTERVAL_S, Plan
from product import run_command, try_command


def create_credentials(plan: Plan, directory: Path) -> None:
    names = ",".join(f"IP:{address}" for address in plan.host_addresses)
    options = (
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 -subj /CN=gateway "
        f"-keyout tls.key -out tls.pem -addext basicConstraints=critical,CA:FALSE -addext subjectAltName={names}"
    )
    subprocess.run(
        ["openssl", *options.split()], cwd=directory, check=True, capture_output=True
    )
    (directory / "token").write_text(token_hex(32))


def create_enrollment(plan: Plan, node: str, key_directory: Path) -> None:
    options = [f"--id={node}", f"--address={plan.get_mesh_address(node)}"]
    if node not in plan.gateways:
        parameters = plan.parameters[int(node)]
        options.append(f"--capacity-kwh={parameters.capacity_wh // 1000}")
        options += [
            f"--max-{name}-kw={parameters.rating_w // 1000}"
            for name in ("charge", "discharge")
        ]
    run_command("site", "init", key_directory, *options)


def sign_enrollments(plan: Plan, directory: Path) -> None:
    """Writes `fleet-INDEX`, the fleet directory after each add or rekey, so that no host needs a file during the run."""
    fleet_directory = directory / "fleet"
    for index, fault in enumerate(plan.enrollments):
        fleet_directory = shutil.copytree(fleet_directory, directory / f"fleet-{index}")
        for node in fault.nodes:
            create_enrollment(plan, node, directory / "new-keys")
            run_command(
                "fleet",
                fault.action,
                directory / "new-keys" / f"{node}.enrollment",
                f"--fleet={fleet_directory}",
                "--no-publish",
            )


def prepare_fleet(plan: Plan, directory: Path) -> None:
    directory.mkdir(parents=True)
    (directory / "plan.json").write_text(json.dumps(asdict(plan)))
    create_credentials(plan, directory)
    for node in plan.sites + plan.gateways:
        if node not in plan.join_times_s:
            create_enrollment(plan, node, directory / "keys")
        elif plan.has_ideal_inverters:
            create_enrollment(plan, node, directory / "new-keys")
    (directory / "links.csv").write_text(format_links(plan.links))
    client_key = Ed25519PrivateKey.generate()
    (directory / "client.key").write_bytes(client_key.private_bytes_raw())
    text = run_command("fleet", "operator", "create-key", directory / "station.key")
    run_command(
        "fleet",
        "init",
        directory / "fleet",
        f"--enrollments={directory}/keys",
        f"--links={directory}/links.csv",
        f"--settlement-interval={INTERVAL_S}",
        f"--operator-key={re.findall('[0-9a-f]{64}', text)[0]}",
        f"--operator-key={client_key.public_key().public_bytes_raw().hex()}",
    )
    sign_enrollments(plan, directory)


def commission_sites(plan: Plan, directory: Path) -> None:
    """Writes each missing `keys/ID.inverter.json`, and prints each report that has a failed check."""

    def commission_site(site_id: int) -> None:
        if (directory / "keys" / f"{site_id}.inverter.json").exists():
            return
        process = try_command(
            "site",
            "commission",
            f"--key={directory}/keys/{site_id}.key",
            f"--test-power-kw={plan.parameters[site_id].rating_w // 1000}",
            *plan.get_battery_options(site_id),
        )
        if process.returncode:
            print(
                site_id,
                plan.parameters[site_id],
                process.stdout,
                process.stderr,
                flush=True,
            )

    with ThreadPoolExecutor(plan.site_count) as pool:
        list(pool.map(commission_site, range(plan.site_count)))
