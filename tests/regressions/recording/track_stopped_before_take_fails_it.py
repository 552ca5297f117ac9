"""A take without a fault is complete. A track's publisher exits just before `take start`. In the control it stays."""

from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process, wait_for_precondition
from harness.single_studio import GATEWAY_ADDRESS, get_connection_options, get_credential, start_gateway, write_bundles
from viewcast.tracks import TrackClient


def list_take_arguments(track_name, *arguments):
    viewer_option = f"--viewer-credential={get_credential('viewer-recorder')}"
    return ["take", *arguments, viewer_option, *get_connection_options(f"track-{track_name}")]


def check_take():
    write_bundles("camera_count = 0")
    start_gateway()
    start_process([VIEWCAST, *list_take_arguments("recorder", "recorder", "takes")], "recorder.log")
    publisher = TrackClient([GATEWAY_ADDRESS], get_credential("track-music"))
    wait_for_precondition(lambda: not publisher.get_connection_error(), "the publisher")
    wait_for_precondition(
        lambda: "idle" in run_viewcast(*list_take_arguments("take", "status"), check=False).stdout, "the recorder"
    )
    if not IS_CONTROL:
        publisher.close()
    run_viewcast(*list_take_arguments("take", "start"), check=False)
    result = run_viewcast(*list_take_arguments("take", "stop"), check=False)
    return result.returncode == 0, "a complete take", result.stdout.strip()


run_case(check_take)
