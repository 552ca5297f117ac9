"""Writes inter-coded FLV or `framed` frames to `viewcast camera` on a schedule, and counts what a viewer misses."""

import struct
import subprocess
import time

import viewcast
from harness.case import VIEWCAST, require_condition, start_process, start_thread
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site

KEYFRAME_INTERVAL = 7  # As in docs/video.md.
WARMUP_FRAME_COUNT = 42


def encode_flv_tag(index, frames_per_second, keyframe_interval):
    is_keyframe = index % keyframe_interval == 0
    units = [b"\x67\x42\x00\x1e\x80", b"\x68\xce\x38\x80", b"\x65\x88"] if is_keyframe else [b"\x41\x88"]
    units[-1] += b"%020d" % index
    body = b"\x17\x01\x00\x00\x00" if is_keyframe else b"\x27\x01\x00\x00\x00"
    body += b"".join(len(unit).to_bytes(4, "big") + unit for unit in units)
    timestamp = round(index * 1000 / frames_per_second).to_bytes(3, "big")
    tag = b"\x09" + len(body).to_bytes(3, "big") + timestamp + bytes(4) + body
    return tag + len(tag).to_bytes(4, "big")


def encode_framed_frame(index, keyframe_interval):
    return struct.pack("<IBBH", 20, 1, index % keyframe_interval == 0, 0) + b"%020d" % index


def check_lost_frames(
    input_format,
    mode_option,
    frames_per_second,
    delays_s,
    max_lost_count,
    keyframe_interval=KEYFRAME_INTERVAL,
    deadline_us=0,
):
    """Writes one frame for each entry of `delays_s`, that long after it is due. Returns the result of a case."""
    start_single_site()
    options = ["--input", "-", "--format", input_format, *mode_option.split()]
    arguments = [VIEWCAST, "camera", *get_connection_options("a", "camera-0"), *options]
    camera = start_process(arguments, "camera.log", stdin=subprocess.PIPE, bufsize=0)
    viewer = viewcast.Viewer([GATEWAY_ADDRESS], get_credential("a", "viewer-display"), deadline_us=deadline_us)
    viewer.set_ranking(["a/0"])
    delivered_indexes = set()

    def record_frames():
        for event in viewer:
            delivered_indexes.update(int(frame.payload[-20:]) for frame in getattr(event, "frames", []))

    start_thread(record_frames)
    is_flv = input_format == "flv"
    if is_flv:
        camera.stdin.write(b"FLV\x01\x01\x00\x00\x00\x09" + bytes(4))
    start_time = time.monotonic() + 2
    for index, delay_s in enumerate([0] * WARMUP_FRAME_COUNT + delays_s):
        time.sleep(max(0, start_time + index / frames_per_second + delay_s - time.monotonic()))
        camera.stdin.write(
            encode_flv_tag(index, frames_per_second, keyframe_interval)
            if is_flv
            else encode_framed_frame(index, keyframe_interval)
        )
    time.sleep(0.5)
    require_condition(delivered_indexes, "no frame arrived")
    lost_count = len({WARMUP_FRAME_COUNT + index for index in range(len(delays_s))} - delivered_indexes)
    status = viewer.get_status()
    actual = f"{lost_count}, with {status.overtaken_frame_count} overtaken and {status.late_frame_count} late"
    return lost_count <= max_lost_count, f"at most {max_lost_count} of {len(delays_s)} frames lost", actual
