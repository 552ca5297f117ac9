"""A studio's only gateway gets SIGTERM, as at a reboot, while its camera with a pose and its recorder keep running.

Expected (docs/takes.md): the next take is incomplete, because that camera is expected in every take. Each command says
that the studio was shut down, and none names a relay that has never started. In the control, the gateway gets SIGKILL.
"""

import re
import signal
from pathlib import Path

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process, wait_for_precondition
from harness.clients import make_camera_command, read_status

PORTS = {"nyc": 7400, "lon": 7410}
SITE_KEYS = """viewers = ["recorder"]
tracks = ["recorder", "take"]
[[sites.cameras]]
index = 0
position = [0, 1, 2.5]
orientation = [0, 0, 0, 1]
"""


def get_credential(site, name):
    return f"bundles/clients/{site}/{name}/credential.pem"


def list_take_arguments(site, track_name, *arguments):
    return [
        "take",
        *arguments,
        f"--gateway=127.0.0.1:{PORTS[site]}",
        f"--viewer-credential={get_credential(site, 'viewer-recorder')}",
        f"--credential={get_credential(site, f'track-{track_name}')}",
    ]


def run_take_command(name):
    return run_viewcast(*list_take_arguments("nyc", "take", name), check=False)


def is_site_reported_missing():
    return any(problem["severity"] == "critical" for problem in read_status(PORTS["nyc"] + 1000)["problems"])


def check_take():
    studio_tables = "".join(format_site(site, [port], SITE_KEYS) for site, port in PORTS.items())
    write_bundles(studio_tables + format_site("relay", [7420]))
    gateways = {site: start_bundled_gateway(f"{site}-gateway-0") for site in PORTS}
    for site, port in PORTS.items():
        start_process(make_camera_command(get_credential(site, "camera-0"), [f"127.0.0.1:{port}"], 500), "cameras.log")
        start_process([VIEWCAST, *list_take_arguments(site, "recorder", "recorder", site)], f"{site}-recorder.log")
    wait_for_precondition(lambda: run_take_command("status").stdout.count("idle") == 2, "both recorders")
    gateways["lon"].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    wait_for_precondition(is_site_reported_missing, "a critical problem in the status")
    results = [run_take_command("start"), run_take_command("stop")]
    results.append(run_viewcast("take", "merge", *Path("nyc/on-air").iterdir(), "--output=take.mcap", check=False))
    exit_codes = [result.returncode for result in results]
    outputs = [result.stdout for result in results]
    is_described = all(
        "relay" not in output and bool(re.search("lon: .*shut down", output)) != IS_CONTROL for output in outputs
    )
    expected = "exit code 1 of start, stop and merge, which name only lon as missing"
    return exit_codes == [1, 1, 1] and is_described, expected, f"{exit_codes}: {outputs}"


run_case(check_take)
