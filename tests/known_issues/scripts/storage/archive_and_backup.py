"""A gateway's archive or backup does not behave as docs/gateway-log.md says.

killed_backup: a killed `gateway backup` has left NAME.part. Expected: the same command succeeds. Got: "File exists".
unmounted_backup: archive/ is an empty mount point. Expected: the backup fails. Got: it succeeds without the archive.
unmounted_repair: the same while the gateway has no usable state. Expected: it writes nothing there. Got: the history.
Control: the backup is not killed, the archive stays, or the state stays.
"""

from fleet_harness import require_condition, run_test, wait_until


def list_segments(directory):
    return sorted(path.name for path in directory.glob("*.segment"))


def back_up_gateway(fleet):
    data = fleet.get_data_directory("g0")
    return fleet.run_command("gateway", "backup", "--data", data, "backup", check=False)


def wait_for_archive(fleet):
    archive = fleet.get_data_directory("g0") / "settlement" / "archive"
    marker = archive.with_name("archive-in-use")
    require_condition(marker.exists, 120, "a segment in the archive of g0")
    return archive


def unmount_archive(fleet, archive):
    archive.rename(fleet.root_directory / "unmounted")
    archive.mkdir()


def test_killed_backup(fleet, options):
    if not options.control:
        (fleet.root_directory / "backup.part" / "settlement").mkdir(parents=True)
    result = back_up_gateway(fleet)
    return result.returncode != 0, f"exit code {result.returncode}: {result.stderr}"


def test_unmounted_backup(fleet, options):
    archive = wait_for_archive(fleet)
    fleet.kill_nodes("g0")
    expected = list_segments(archive)
    if not options.control:
        unmount_archive(fleet, archive)
    result = back_up_gateway(fleet)
    copied = list_segments(fleet.root_directory / "backup" / "settlement" / "archive")
    summary = f"exit code {result.returncode} with {copied}, expected {expected}"
    return result.returncode == 0 and copied != expected, summary


def test_unmounted_repair(fleet, options):
    archive = wait_for_archive(fleet)
    fleet.kill_nodes("g0")
    unmount_archive(fleet, archive)
    if not options.control:
        for path in archive.parent.glob("segments/*.state"):
            path.unlink()
    fleet.start_nodes("g0")
    fleet.wait_until_running(["g0"])
    names = wait_until(lambda: list_segments(archive), 15)
    return bool(names), f"the files below the mount point are {names}"


TESTS = {
    "killed_backup": test_killed_backup,
    "unmounted_backup": test_unmounted_backup,
    "unmounted_repair": test_unmounted_repair,
}


def test_case(fleet, options):
    fleet.create(site_count=4, interval_s=3, period_intervals=1)
    fleet.start_all()
    return TESTS[options.case](fleet, options)


run_test(
    test_case, __doc__, lambda parser: parser.add_argument("case", choices=list(TESTS))
)
