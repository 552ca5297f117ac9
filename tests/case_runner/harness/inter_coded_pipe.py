"""Writes inter-coded FLV or `framed` frames to `viewcast camera` on a schedule, and counts what a viewer misses."""

import struct
import subprocess
import time

import viewcast
from harness.case import VIEWCAST, require_condition, start_process, start_thread
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site

KEYFRAME_INTERVAL = 7  # As in docs/video.md.
WARMUP_FRAME_COUNT = 42
FLV_HEADER = b"FLV\x01\x01\x00\x00\x00\x09" + bytes(4)


def make_ffmpeg_camera_command(source, encoder_options, connection_options):
    """Returns a shell pipeline from a lavfi source, whose pictures are dated on CLOCK_REALTIME, to `camera --live`."""
    return (
        f"ffmpeg -nostdin -v error -copyts -f lavfi -i {source},realtime,settb=AVTB,setpts=RTCSTART+PTS "
        f"-fps_mode passthrough -enc_time_base 1:1000 -pix_fmt yuv420p -c:v libx264 {encoder_options} -f flv - | "
        f"'{VIEWCAST}' camera --input - --format flv --live --timestamp-clock realtime {' '.join(connection_options)}"
    )


def encode_flv_tag(index, capture_time, keyframe_interval):
    is_keyframe = index % keyframe_interval == 0
    units = [b"\x67\x42\x00\x1e\x80", b"\x68\xce\x38\x80", b"\x65\x88"] if is_keyframe else [b"\x41\x88"]
    units[-1] += b"%020d" % index
    body = b"\x17\x01\x00\x00\x00" if is_keyframe else b"\x27\x01\x00\x00\x00"
    body += b"".join(len(unit).to_bytes(4, "big") + unit for unit in units)
    timestamp = (round(capture_time * 1000) % 2**31).to_bytes(4, "big")
    tag = b"\x09" + len(body).to_bytes(3, "big") + timestamp[1:] + timestamp[:1] + bytes(3) + body
    return tag + len(tag).to_bytes(4, "big")


def encode_framed_frame(index, capture_time, keyframe_interval):
    return struct.pack("<IBBHq", 20, 2, index % keyframe_interval == 0, 0, round(capture_time * 1e6)) + b"%020d" % index


def check_lost_frames(
    input_format,
    frames_per_second,
    delays_s,
    max_lost_count,
    keyframe_interval=KEYFRAME_INTERVAL,
    deadline_us=0,
    delay_range_ms=None,
):
    """Writes one frame for each entry of `delays_s`, that long after it is due. Returns the result of a case.

    A frame states that it was captured when it was due, unless `delay_range_ms` declares its delay instead.
    """
    start_single_site()
    is_flv = input_format == "flv"
    options = ["--input", "-", "--format", input_format, "--timestamp-clock=monotonic" if is_flv else "--live"]
    if delay_range_ms:
        options += ["--capture-delay-ms", delay_range_ms[0], "--max-capture-delay-ms", delay_range_ms[1]]
    arguments = [VIEWCAST, "camera", *get_connection_options("a", "camera-0"), *options]
    camera = start_process(arguments, "camera.log", stdin=subprocess.PIPE, bufsize=0)
    viewer = viewcast.Viewer([GATEWAY_ADDRESS], get_credential("a", "viewer-display"), deadline_us=deadline_us)
    viewer.set_ranking(["a/0"])
    delivered_indexes = set()

    def record_frames():
        for event in viewer:
            delivered_indexes.update(int(frame.payload[-20:]) for frame in getattr(event, "frames", []))

    start_thread(record_frames)
    encode_frame = encode_flv_tag if is_flv else encode_framed_frame
    if is_flv:
        camera.stdin.write(FLV_HEADER)
    start_time = time.monotonic() + 2
    for index, delay_s in enumerate([0] * WARMUP_FRAME_COUNT + delays_s):
        due_time = start_time + index / frames_per_second
        time.sleep(max(0, due_time + delay_s - time.monotonic()))
        capture_time = 0 if delay_range_ms else due_time
        camera.stdin.write(encode_frame(index, capture_time, keyframe_interval))
    time.sleep(0.5)
    require_condition(delivered_indexes, "no frame arrived")
    lost_count = len({WARMUP_FRAME_COUNT + index for index in range(len(delays_s))} - delivered_indexes)
    status = viewer.get_status()
    actual = f"{lost_count}, with {status.overtaken_frame_count} overtaken and {status.late_frame_count} late"
    return lost_count <= max_lost_count, f"at most {max_lost_count} of {len(delays_s)} frames lost", actual
