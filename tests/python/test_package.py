"""Builds the tarball, and runs its binary outside the checkout."""

import subprocess
from pathlib import Path

from running_fleet import TIMEOUT_S

BUILD_SCRIPT = Path(__file__).parents[2] / "packaging/build-packages"


def test_packaged_demo_writes_a_report_in_any_directory(tmp_path: Path) -> None:
    subprocess.run([BUILD_SCRIPT, tmp_path], check=True)
    [tarball] = tmp_path.glob("*.tar.gz")
    command = ["tar", "--extract", "--strip-components", "1", "--file", tarball.name]
    subprocess.run(command, cwd=tmp_path, check=True)
    command = ["bin/nexbridge", "demo", "--sites", "8", "--duration", "5"]
    command += ["--output", "results"]
    subprocess.run(command, cwd=tmp_path, env={}, timeout=2 * TIMEOUT_S, check=True)
    assert "<svg" in (tmp_path / "results/report.html").read_text()
    documents = tmp_path / "share/doc/nexbridge"
    assert (documents / "docs/site-owner.md").is_file()
    assert (documents / "docs/images/dashboard.png").is_file()
    assert (documents / "deploy/prometheus/alerts.yml").is_file()
