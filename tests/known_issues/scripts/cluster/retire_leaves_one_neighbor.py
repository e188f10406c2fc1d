"""BRIEF-2, BRIEF-5, FLEET-7: a retirement leaves no site with a single neighbor unannounced. That neighbor learns the site's offset level.

Trigger (plain use): sites 4 to 6 have no address, and sites 0 to 2 of the four with one are retired.
Expected: a refusal or a warning. Got: each command succeeds without one, and sites 4 to 6 keep only site 3.
Control: every site has an address.
"""

import re

from fleet_harness import Fleet, HarnessError, build_sites, run_script


def check_promise(create_fleet, is_control):
    run_checked = Fleet.run_checked

    def run_without_address(fleet, *arguments):
        if (
            not is_control
            and arguments[:2] == ("site", "init")
            and arguments[3] in ("--id=4", "--id=5", "--id=6")
        ):
            arguments = [
                argument
                for argument in arguments
                if not str(argument).startswith("--address")
            ]
        return run_checked(fleet, *arguments)

    Fleet.run_checked = run_without_address
    fleet = create_fleet(
        build_sites([50] * 7), links=[(a, b) for a in range(4) for b in range(a + 1, 7)]
    )
    fleet.start_fleet()
    for node in "012":
        fleet.kill_nodes([node])
        process = fleet.run_command("fleet", "retire", node, "--force")
        print(output := process.stdout + process.stderr)
        if process.returncode and "neighbors" not in output:
            raise HarnessError(output)
        if process.returncode:
            return False, "the retirement is refused"
    degrees = re.search(r"Degrees: +(.*)", fleet.run_command("fleet", "check").stdout)[
        1
    ]
    return degrees.startswith(
        "1:"
    ) and "neighbor" not in output, f"site counts by degree: {degrees}"


if __name__ == "__main__":
    run_script(check_promise)
