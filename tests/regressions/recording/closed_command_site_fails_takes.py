"""A site without a camera lists only the track `take`, as an office that starts takes. It is shut down.

Expected: a take of the studio does not miss it, whether or not the recorder has seen it, because no take stores that
track. In the control, the recorder starts before the shutdown.
"""

import time
from pathlib import Path

from harness.bundled_space import format_site, start_bundled_gateway, write_bundles
from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process, wait_for_precondition
from harness.clients import make_camera_command

ADDRESS = "127.0.0.1:7400"


def get_credential(name):
    return f"bundles/clients/nyc/{name}/credential.pem"


def list_take_arguments(track_name, *arguments):
    options = [f"--gateway={ADDRESS}", f"--viewer-credential={get_credential('viewer-recorder')}"]
    return ["take", *arguments, *options, f"--credential={get_credential(f'track-{track_name}')}"]


def run_take_command(name):
    return run_viewcast(*list_take_arguments("take", name), check=False)


def start_recorder():
    start_process([VIEWCAST, *list_take_arguments("recorder", "recorder", "nyc")], "recorder.log")
    wait_for_precondition(lambda: "idle" in run_take_command("status").stdout, "the recorder")


def check_take():
    studio_table = format_site("nyc", [7400], 'viewers = ["recorder"]\ntracks = ["recorder", "take"]\ncamera_count = 1')
    write_bundles(studio_table + format_site("office", [7420], 'viewers = ["desk"]\ntracks = ["take"]'))
    start_bundled_gateway("nyc-gateway-0")
    office_gateway = start_bundled_gateway("office-gateway-0")
    start_process(make_camera_command(get_credential("camera-0"), [ADDRESS], 500), "camera.log")
    if IS_CONTROL:
        start_recorder()
    time.sleep(3)
    office_gateway.terminate()
    office_gateway.wait()
    if not IS_CONTROL:
        start_recorder()
    results = [run_take_command("start"), run_take_command("stop")]
    results.append(run_viewcast("take", "merge", *Path("nyc/on-air").iterdir(), "--output=take.mcap", check=False))
    outputs = [result.stdout for result in results]
    is_correct = all("nyc" in output and "office" not in output for output in outputs)
    return is_correct, "start, stop and merge to name only nyc", f"{[run.returncode for run in results]}: {outputs}"


run_case(check_take)
