"""An application sets a viewcastsrc pipeline to PAUSED for 2 s, and to PLAYING again.

Expected: the source pushes no frame whose deadline passed long ago.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.gstreamer_camera import format_connection_properties, import_gstreamer
from harness.loopback_space import start_file_camera, start_single_site


def check_pause():
    gst = import_gstreamer()
    start_single_site()
    start_file_camera(0)
    time.sleep(2)
    pipeline = gst.parse_launch(
        f"viewcastsrc name=source {format_connection_properties('viewer-display')} streams=a/0 ! fakesink sync=false"
    )
    ages = []

    def record_age(pad, info):
        buffer = info.get_buffer()
        ages.append(
            (
                (time.monotonic_ns() - buffer.get_reference_timestamp_meta(None).timestamp) // 10**6,
                (pipeline.get_current_running_time() - buffer.pts) // 10**6,
            )
        )
        return gst.PadProbeReturn.OK

    pipeline.get_by_name("source").get_static_pad("src").add_probe(gst.PadProbeType.BUFFER, record_age)
    pipeline.set_state(gst.State.PLAYING)
    for _ in range(3):
        time.sleep(1.5)
        if not IS_CONTROL:
            pipeline.set_state(gst.State.PAUSED)
            time.sleep(2)
            pipeline.set_state(gst.State.PLAYING)
    time.sleep(1)
    pipeline.set_state(gst.State.NULL)
    require_condition(len(ages) > 30, f"only {len(ages)} frames arrived")
    late = [age for age in ages if age[0] > 1000]
    return not late, "no frame older than the deadline", f"{len(late)} of {len(ages)}; (age ms, age by PTS ms) = {late}"


run_case(check_pause)
