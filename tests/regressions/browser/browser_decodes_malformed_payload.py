"""decodePointCloud in Chromium gets a payload of version 2 with a cut JPEG, which the native decoder rejects.

Expected: it rejects the payload too. The control has the whole payload.
"""

import struct
from pathlib import Path

import viewcast
from harness.browser import STUDIO_URL, Page, start_studio
from harness.case import IS_CONTROL, require_condition, run_case
from viewcast import rgbd

SAMPLE_PATH = Path(__file__).parents[3] / "fuzz/samples/rgbd/three_layers.bin"
COUNT_POINTS = """async (bytes) => {
  const { decodePointCloud } = await import("/viewcast.js");
  return decodePointCloud(Uint8Array.from(bytes)).then((cloud) => cloud.positions.length / 3, () => null);
}"""


def make_payloads():
    payload = SAMPLE_PATH.read_bytes().partition(b"VCDL")[0]
    if IS_CONTROL:
        return {"unchanged": payload}
    [color_size] = struct.unpack_from("<I", payload, 16)
    cut_size = color_size // 10
    return {"cut JPEG": payload[:16] + struct.pack("<I", color_size - cut_size) + payload[20:-cut_size]}


def count_native_points(payload):
    try:
        return rgbd.Decoder().decode_layers([payload]).point_count
    except viewcast.InvalidArgumentError:
        return None


def check_decoders():
    start_studio(camera_count=1)
    page, payloads = Page(f"{STUDIO_URL}/healthz"), make_payloads()
    expected = {name: count_native_points(payload) for name, payload in payloads.items()}
    require_condition(IS_CONTROL or set(expected.values()) == {None}, f"native point counts = {expected}")
    actual = {name: page.call_method("evaluate", f"({COUNT_POINTS})({list(data)})") for name, data in payloads.items()}
    return actual == expected, f"the point counts {expected}", actual


run_case(check_decoders)
