"""`record` takes three sites. One camera arrives after 220 of 300 ms. Another captures 31 ms later and arrives after
270 ms. In the control, it captures 3 ms later.

Expected (docs/recording.md): the take has the frames of every camera, since they all meet the deadline.
"""

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.inter_coded_take import count_recorded_frames
from harness.phased_cameras import Camera, start_cameras

DURATION_S = 10


def check_frame_counts():
    cameras = {"b/0": Camera(15, 60 if IS_CONTROL else 32, 40), "c/0": Camera(15, 63, 90), "a/0": Camera(15, 60)}
    options = start_cameras(cameras, delay_ms=180).get_connection_options("viewer", "a", "recorder")
    result = run_viewcast(
        "record", "take.mcap", *options, "--duration-s", DURATION_S, "--stream", *cameras, check=False
    )
    frame_counts = [count_recorded_frames(stream) for stream in cameras]
    min_count = 15 * (DURATION_S - 2)
    return min(frame_counts) >= min_count, f"{min_count} frames of each stream", f"{frame_counts}: {result.stderr}"


run_case(check_frame_counts)
