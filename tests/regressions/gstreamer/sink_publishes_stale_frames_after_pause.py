"""An application sets a live viewcastsink pipeline to PAUSED for 3 s, and to PLAYING again. A 40 ms processing stage
precedes the encoder.

Expected: no picture from before the pause is delivered after it. Pad probes record each payload's true capture time.
"""

import threading
import time

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case
from harness.gstreamer_camera import format_connection_properties, import_gstreamer
from harness.loopback_space import get_credential, start_single_site


def check_pause():
    gst = import_gstreamer()
    start_single_site()
    time.sleep(2)
    pipeline = gst.parse_launch(
        f"viewcastsink name=sink {format_connection_properties('camera-0')} "
        "videotestsrc name=camera is-live=true pattern=snow ! "
        "video/x-raw,format=I420,width=160,height=120,framerate=15/1 ! "
        "queue ! identity sleep-time=40000 ! x264enc name=encoder tune=zerolatency speed-preset=superfast "
        "vbv-buf-capacity=133 key-int-max=1000000 bitrate=1500 ! sink.sink_0"
    )
    capture_times, payload_times, deliveries = {}, {}, []

    def record_capture(pad, info):
        capture_times[info.get_buffer().pts] = time.monotonic()
        return gst.PadProbeReturn.OK

    def record_payload(pad, info):
        buffer = info.get_buffer()
        segment = pad.get_sticky_event(gst.EventType.SEGMENT, 0).parse_segment()
        payload_times[buffer.extract_dup(0, buffer.get_size())] = capture_times[
            segment.to_running_time(gst.Format.TIME, buffer.pts)
        ]
        return gst.PadProbeReturn.OK

    pipeline.get_by_name("camera").get_static_pad("src").add_probe(gst.PadProbeType.BUFFER, record_capture)
    pipeline.get_by_name("encoder").get_static_pad("src").add_probe(gst.PadProbeType.BUFFER, record_payload)
    viewer = viewcast.Viewer(["127.0.0.1:7400"], get_credential("a", "viewer-display"))
    viewer.set_ranking(["a/0"])

    def receive_frames():
        for event in viewer:
            for frame in getattr(event, "frames", ()):
                now = time.monotonic()
                deliveries.append(
                    (
                        round(1000 * (now - payload_times[frame.payload])),
                        round(1000 * now - frame.capture_time_us / 1000),
                        event.is_deadline_verified,
                    )
                )

    thread = threading.Thread(target=receive_frames, daemon=True)
    thread.start()
    pipeline.set_state(gst.State.PLAYING)
    for index in range(5):
        time.sleep(1.5 + index * 0.013)
        if not IS_CONTROL:
            pipeline.set_state(gst.State.PAUSED)
            time.sleep(3)
            pipeline.set_state(gst.State.PLAYING)
    time.sleep(1)
    pipeline.set_state(gst.State.NULL)
    viewer.close()
    thread.join()
    require_condition(len(deliveries) > 50, f"only {len(deliveries)} frames arrived")
    late = [delivery for delivery in deliveries if delivery[0] > 1000]
    return (
        not late,
        "no frame older than the deadline",
        f"{len(late)} of {len(deliveries)}; (true age ms, stated age ms, is_deadline_verified) = {late}",
    )


run_case(check_pause)
