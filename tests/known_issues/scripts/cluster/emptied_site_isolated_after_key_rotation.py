"""FLEET-4, DUR-7: an emptied node catches up from its neighbors, and regains its saved records.

Trigger: the neighbors of site 5 are rekeyed one after the other, and it follows each revision. It later loses its disk.
Expected: it returns to service. Got: its installed manifest has no current key of a neighbor, so no link ever comes up.
`--control` leaves one neighbor's key unchanged.
"""

import shutil
import time

from fleet_harness import build_sites, run_script, wait_until


def check_promise(create_fleet, is_control):
    fleet = create_fleet(build_sites([50] * 8))
    fleet.start_fleet()
    fleet.hold_setpoint(2_000_000)
    for neighbor in fleet.list_neighbors("5")[1 if is_control else 0 :]:
        fleet.create_enrollment(neighbor, fleet.directory / "new-keys")
        fleet.run_checked("fleet", "rekey", f"new-keys/{neighbor}.enrollment")
        fleet.kill_nodes([neighbor])
        shutil.copy(
            fleet.directory / "new-keys" / f"{neighbor}.key", fleet.directory / "keys"
        )
        fleet.start_nodes([neighbor])
        time.sleep(3)
    interval = fleet.get_running_interval()
    fleet.wait_for_save(["5"], interval)
    fleet.kill_nodes(["5"])
    fleet.wipe_disks(["5"])
    fleet.start_nodes(["5"])
    is_restored = wait_until(lambda: fleet.get_saved_interval("5") >= interval, 40)
    unreachable_count = wait_until(
        fleet.get_best_status, 10, "a gateway holds the command"
    )["unreachable_site_count"]
    return (
        not is_restored,
        f"site 5 has {'' if is_restored else 'not '}regained its records within 40 s; {unreachable_count} sites are unreachable",
    )


if __name__ == "__main__":
    run_script(check_promise)
