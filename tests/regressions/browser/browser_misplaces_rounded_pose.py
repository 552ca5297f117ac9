"""A camera's pose has the rounded quaternion 0, 0.7, 0, 0.7, which the encoder accepts.

Expected (docs/payload-format.md): decodePointCloud gives the native decoder's point. The control has more digits.
"""

import math

import viewcast
from harness.browser import STUDIO_URL, Page, start_studio
from harness.case import IS_CONTROL, run_case
from viewcast import rgbd


def check_position():
    start_studio()
    component = math.sqrt(0.5) if IS_CONTROL else 0.7
    pose = viewcast.Pose(position=(3, 1.5, 0), orientation=(0, component, 0, component))
    camera = rgbd.Camera(1, 1, pose, (500, 500), (0, 0))
    layers = rgbd.Encoder(layer_count=1).encode_image(camera, (3000).to_bytes(2, "little"), bytes(3))
    position = Page(f"{STUDIO_URL}/dashboard").call_method(
        "evaluate",
        f"import('/viewcast.js').then((sdk) => sdk.decodePointCloud(new Uint8Array({list(layers[0])})))"
        ".then((cloud) => [...cloud.positions])",
    )
    distance_mm = 1000 * math.dist(position, rgbd.Decoder().decode_layers(layers).positions)
    return distance_mm < 1, "the native decoder's point within 1 mm", f"a distance of {distance_mm:.0f} mm"


run_case(check_position)
