"""A site is off the air. Its state file cannot be read (control: it can), and its gateway starts with a new site name.

Expected: the site is off the air, as after either event alone.
"""

from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.loopback_space import create_space
from harness.renamed_site import OFF_STATE, run_air_command


def check_state():
    create_space(["a", "z"])
    run_air_command("a", "off")
    if not IS_CONTROL:
        # A file's mode does not restrict the root user of the case's namespace.
        path = Path("state/a-gateway-0.air")
        path.unlink()
        path.mkdir()
    state = run_air_command("z", "show")
    return state == OFF_STATE, OFF_STATE, state


run_case(check_state)
