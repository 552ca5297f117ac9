"""`viewcast viewer` writes what a single decoder can decode.

It receives a camera of `viewcast capture` with `--format framed`, and each payload goes to rgbd.Decoder. In the
control, it has `--max-layers 1`.
"""

import struct
from pathlib import Path

import viewcast
from harness.capture_rig import connect_sensor, get_options, start_capture, start_studios, write_rig
from harness.case import IS_CONTROL, run_case, run_viewcast
from viewcast import rgbd

HEADER, FRAME_COUNT = struct.Struct("<IBBH"), 45


def check_output():
    start_studios({"nyc": "camera_count = 1"})
    write_rig("nyc")
    connect_sensor(persons=[[0, 2.5, 0, 0]])
    start_capture()
    options = [*get_options("nyc", "viewer-display"), "--stream", "nyc/0", "--output", "frames"]
    options += ["--format", "framed", "--frame-count", FRAME_COUNT, *(["--max-layers", 1] if IS_CONTROL else [])]
    print(run_viewcast("viewer", *options).stderr, end="")
    data, decoded_count, errors = Path("frames").read_bytes(), 0, set()
    while data:
        end = HEADER.size + HEADER.unpack_from(data)[0]
        try:
            decoded_count += rgbd.Decoder().decode_layers([data[HEADER.size : end]]).point_count > 0
        except viewcast.Error as error:
            errors.add(str(error))
        data = data[end:]
    print(*errors, sep="\n")
    return (
        decoded_count == FRAME_COUNT,
        "every frame to decode",
        (f"{decoded_count} of {FRAME_COUNT} written frames decode"),
    )


run_case(check_output)
