"""An encoder without lookahead writes Annex B to `camera --live`. It pauses while the studio is off the air, and
resumes after `air on`.

Expected (privacy.md, promise 1): the other site gets no picture of the off period. The control uses the `framed`
format.
"""

import struct
import subprocess
import time

import viewcast
from harness.case import (
    IS_CONTROL,
    VIEWCAST,
    require_condition,
    require_programs,
    run_case,
    run_viewcast,
    start_process,
    start_thread,
)
from harness.inter_coded_take import start_two_sites

MARKER = b"write_time="


def encode_picture():
    command = "ffmpeg -v error -f lavfi -i testsrc=size=64x64 -frames 1 -c:v libx264 -tune zerolatency -f h264 -"
    return subprocess.run(command.split(), capture_output=True, check=True).stdout


def write_frames(camera, picture, frame_count):
    for _ in range(frame_count):
        payload = picture + MARKER + f"{time.monotonic():.6f}".encode()
        camera.stdin.write((struct.pack("<IBBH", len(payload), 1, 1, 0) if IS_CONTROL else b"") + payload)
        time.sleep(-time.monotonic() % (1 / 15))


def record_frames(viewer, records):
    for event in viewer:
        if isinstance(event, viewcast.Instant):
            frame = event.frames[0]
            records.append((float(frame.payload.split(MARKER)[1].rstrip(b"\0")), frame.capture_time_us / 1e6))


def check_case():
    require_programs("ffmpeg")
    space, picture, records = start_two_sites(), encode_picture(), []
    viewer = viewcast.Viewer(space.get_addresses("a"), space.get_credential("viewer", "a", "display"))
    viewer.set_ranking(["b/0"])
    start_thread(record_frames, viewer, records)
    options = ["--input", "-", "--max-capture-delay-ms", 20, "--format", "framed" if IS_CONTROL else "h264"]
    command = [VIEWCAST, "camera", *space.get_connection_options("camera", "b", 0), *options]
    camera = start_process(command, "camera.log", stdin=subprocess.PIPE, bufsize=0)
    url = f"http://127.0.0.1:{space.get_http_port('b', 0)}"
    write_frames(camera, picture, 45)
    run_viewcast("air", "off", url)
    off_time = time.monotonic()
    write_frames(camera, picture, 30)
    time.sleep(1.5)
    on_time = time.monotonic()
    run_viewcast("air", "on", url)
    time.sleep(0.4)
    write_frames(camera, picture, 45)
    require_condition(sum(write_time > on_time for write_time, _ in records) > 20, "the stream did not resume")
    errors_s = [round(stated - written, 2) for written, stated in records if off_time < written < on_time]
    return not errors_s, "no frame of the off period", f"{len(errors_s)}, with capture times that are {errors_s} s late"


run_case(check_case)
