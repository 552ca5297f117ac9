"""Cameras of the site of start_single_site, whose sensors all expose at multiples of their period."""

import itertools

import viewcast
from harness.loopback_space import GATEWAY_ADDRESS, get_credential


def publish_exposures(camera_index, selects_exposures):
    """Publishes a 30 fps sensor for good, as an intra-coded preview and an inter-coded main layer."""
    credential = get_credential("a", f"camera-{camera_index}")
    publisher = viewcast.Publisher([GATEWAY_ADDRESS], credential, layer_utilities=[0.25, 1])
    keyframe_flags = itertools.cycle([True] + [False] * 6)
    for exposure_index in itertools.count(publisher.get_time_us() * 30 // 10**6):
        publisher.wait_until(time_us := exposure_index * 10**6 // 30)
        if not selects_exposures or publisher.select_exposure(time_us):
            layer = viewcast.Layer(bytes(2000), next(keyframe_flags))
            publisher.publish_frame(bytes(200), capture_time_us=time_us, is_keyframe=True, upper_layers=[layer])
