"""A cue is sent 13 s ahead during a take. Its studio stops its part off the air, and rejoins before the cue is due.

Expected: the merged take has the cue once, so a replay sends it once. In the control, the studio does not stop.
"""

import time
from pathlib import Path

from harness import osc_studio as osc
from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process, wait_for_precondition

PORTS = {"nyc": 7400, "lon": 7420}
SITE_KEYS = 'viewers = ["recorder"]\ntracks = ["recorder", "take", "cues"]'
LEAD_S = 13


def get_credential(site, name):
    return f"bundles/clients/{site}/{name}/credential.pem"


def list_take_arguments(site, track_name, *arguments):
    options = [f"--gateway=127.0.0.1:{PORTS[site]}", f"--viewer-credential={get_credential(site, 'viewer-recorder')}"]
    return ["take", *arguments, *options, f"--credential={get_credential(site, f'track-{track_name}')}"]


def run_take_command(name):
    return run_viewcast(*list_take_arguments("nyc", "take", name), check=False)


def check_take():
    write_bundles("".join(format_site(site, [port], SITE_KEYS) for site, port in PORTS.items()))
    for site in PORTS:
        start_bundled_gateway(f"{site}-gateway-0")
        start_process([VIEWCAST, *list_take_arguments(site, "recorder", "recorder", site)], f"{site}-recorder.log")
    bridge_options = ["--gateway=127.0.0.1:7420", "--credential", get_credential("lon", "track-cues")]
    start_process([VIEWCAST, "osc", *bridge_options], "bridge.log")
    wait_for_precondition(lambda: run_take_command("status").stdout.count("idle") == 2, "both recorders")
    wait_for_precondition(lambda: "connected" in Path("bridge.log").read_text(), "the bridge")
    run_take_command("start")
    due_time_s = time.time() + LEAD_S
    osc.send_packet(osc.encode_bundle([osc.encode_message("/blackout")], due_time_s))
    time.sleep(1)
    run_viewcast("air", "off", "http://127.0.0.1:8420")
    if not IS_CONTROL:
        osc.send_packet(osc.encode_message("/viewcast/take/stop"))
    time.sleep(6)
    run_viewcast("air", "on", "http://127.0.0.1:8420")
    time.sleep(max(due_time_s + 0.5 - time.time(), 0))
    run_take_command("stop")
    run_viewcast("take", "merge", *Path().glob("*/on-air/*"), "--output=take.mcap", check=False)
    count = Path("take.mcap").read_bytes().count(b"/blackout")
    # On a busy machine, the cue may be published off the air.
    return count <= 1, "no repetition of the cue", f"{count} times"


run_case(check_take)
