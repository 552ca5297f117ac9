"""A site is upgraded from 0.3.0 and renamed from "a" to "z" (control: it is not). It is rolled back to 0.3.0 and "a",
and goes off the air. Then it is upgraded and renamed.

Expected: the site is off the air.
"""

from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.loopback_space import create_space
from harness.renamed_site import OFF_STATE, run_air_command

# What release 0.3.0 stores for the site "a" after `air off`.
OLD_FILE_CONTENT = b"viewcast air state 1\n71126e455dad426d\n" + bytes.fromhex(
    "01182c290ce4130111f1a4bedaca81a0dea8010105010302010000"
)


def check_state():
    create_space(["a", "z"])
    if not IS_CONTROL:
        run_air_command("z", "on")
    Path("state").mkdir(exist_ok=True)
    Path("state/a-gateway-0.air").write_bytes(OLD_FILE_CONTENT)
    state = run_air_command("z", "show")
    return state == OFF_STATE, OFF_STATE, state


run_case(check_state)
