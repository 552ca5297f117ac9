"""An off-air site restarts with a new name, address and file path. The control only renames it.

Expected: the site is off the air.
"""

from harness.case import IS_CONTROL, run_case
from harness.loopback_space import create_space
from harness.renamed_site import OFF_STATE, run_air_command


def check_state():
    create_space(["a", "z"])
    run_air_command("a", "off")
    changes = {} if IS_CONTROL else {"address": "127.0.0.2:7401", "config_path": "moved.toml"}
    state = run_air_command("z", "show", **changes)
    return state == OFF_STATE, OFF_STATE, state


run_case(check_state)
