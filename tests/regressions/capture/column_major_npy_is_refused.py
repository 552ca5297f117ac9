"""A depth image is a two-dimensional float32 array that numpy.save wrote in column order, as after a transposition.

Expected: it is read, or the message names the order. The control's array is in row order.
"""

import struct

from harness.case import IS_CONTROL, run_case, run_viewcast
from harness.single_studio import write_bundles, write_file, write_rig


def check_array():
    write_bundles()
    header = f"{{'descr': '<f4', 'fortran_order': {not IS_CONTROL}, 'shape': (48, 64), }}".ljust(117) + "\n"
    prefix = b"\x93NUMPY\x01\x00" + struct.pack("<H", len(header))
    write_file("take/depth/0.npy", prefix + header.encode() + struct.pack("<f", 2) * 48 * 64)
    write_file("take/intrinsics.json", '{"fx": 60, "fy": 60, "cx": 31.5, "cy": 23.5}')
    write_rig('directory = "take"')
    result = run_viewcast("capture", "rig.toml", "--learn-room", check=False)
    return (
        not (result.returncode != 0 and "order" not in result.stderr),
        "the depths, or a message that names the order",
        (f"exit code {result.returncode} {result.stderr.strip()}"),
    )


run_case(check_array)
