"""The only gateway of a site that is called "a" or "z". Its state directory stays the same."""

from pathlib import Path

from harness.case import VIEWCAST, run_viewcast, start_process, wait_for_precondition
from harness.loopback_space import GATEWAY_ADDRESS, TIME_TABLE, get_credential

URL = "127.0.0.1:8400"
OFF_STATE = "the site is off the air"


def run_air_command(site, command, address=GATEWAY_ADDRESS, config_path="gateway.toml"):
    """Starts the gateway as `site`, runs `viewcast air COMMAND`, stops the gateway and returns the output."""
    Path("state").mkdir(exist_ok=True)
    Path(config_path).write_text(
        f'[gateway]\nlisten = "{address}"\nstate_directory = "state"\n'
        f'credential = "{get_credential(site, "gateway-0")}"\n'
        f'[site]\nname = "{site}"\nuplink_mbps = 200\ndownlink_mbps = 200\nstarts_off_air = false\n'
        f'[http]\nlisten = "{URL}"\n{TIME_TABLE}'
    )
    gateway = start_process([VIEWCAST, "gateway", config_path], "gateway.log")
    wait_for_precondition(lambda: run_viewcast("air", "show", URL, check=False).returncode == 0, "a listener")
    output = run_viewcast("air", command, URL).stdout.strip()
    gateway.terminate()
    gateway.wait()
    return output
