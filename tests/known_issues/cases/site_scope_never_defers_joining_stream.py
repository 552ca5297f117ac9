"""Four inter-coded cameras arrive at least 25 ms before their deadlines, and one of them has 5 fps. Rank 1 captures
39 ms after rank 3. In the control, every frame is a key frame.

Expected (docs/playout.md): a frame that arrives after its instant's deadline is left for the next instant.
"""

from harness.case import IS_CONTROL, run_case
from harness.phased_cameras import Camera, view_cameras

KEYFRAME_INTERVAL = 1 if IS_CONTROL else 30
CAMERAS = {
    "b/0": Camera(15, 49, 255, KEYFRAME_INTERVAL),
    "a/0": Camera(15, 36, 0, KEYFRAME_INTERVAL),
    "c/0": Camera(15, 10, 240, KEYFRAME_INTERVAL),
    "b/1": Camera(5, 125, 255, KEYFRAME_INTERVAL),
}


def check_delivery():
    viewer = view_cameras(CAMERAS)
    counts = {stream: viewer.count_frames(stream, 10) for stream in CAMERAS}
    is_correct = all(counts[stream] >= 9 * camera.frames_per_second for stream, camera in CAMERAS.items())
    return is_correct, "90% of each stream's frames of 10 s", f"{counts}, with {viewer.statuses}"


run_case(check_delivery, expected_failure="intermittent")
