"""A rig file sets only volume_max_meters, to raise the top of the capture volume.

Expected (capture.md gives each of the two keys a default): the file is accepted. The control sets both keys.
"""

from pathlib import Path

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.marker_scene import create_studio, make_ring, render_frame, take_snapshots


def check_volume_key():
    create_studio(1)
    take_snapshots([render_frame(make_ring(1)[0], [])])
    keys = "volume_max_meters = [3, 5, 3]\n" + ("volume_min_meters = [-3, 0, -3]\n" if IS_CONTROL else "")
    Path("rig.toml").write_text(keys + Path("rig.toml").read_text())
    result = run_viewcast("capture", "rig.toml", "--learn-room", check=False)
    return result.returncode == 0, "exit code 0", f"exit code {result.returncode}: {result.stderr}"


run_case(check_volume_key, expected_failure="deterministic")
