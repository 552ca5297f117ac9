"""30 viewers outside studio a listen to its 256 kbit/s track over its 20 Mbps uplink, while site b watches one 3 Mbps
camera (control: they are inside).

Expected: tracks stay near their 10% of the uplink, or at least outside viewers get only idle capacity, so b keeps its
stream.
"""

import time

from harness.case import IS_CONTROL, require_condition, run_case, wait_until
from harness.wan_space import WanSpace


def read_wan_byte_count():
    with open("/proc/net/dev") as file:
        return next(int(line.split(":")[1].split()[8]) for line in file if "wan:" in line)


def check_case():
    space = WanSpace()
    space.add_site(
        "a",
        gateway_count=2,
        camera_count=1,
        uplink_mbps=20,
        site_keys='uplink_limit_mbps = 20\nlocal_networks = ["10.1.0.0/16"]',
    )
    space.add_site("b", peers=["a"])
    space.set_link("a", None, delay_ms=20)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[25000])
    space.start_track("a", "music", messages_per_second=50, message_size=640)
    log = space.open_viewer("b", ["a/0"])
    require_condition(wait_until(lambda: log.count_frames("a/0", 3) >= 42, 20), "no frames at the start")
    subscribers = [
        space.open_subscriber("a", ["a/music"], space.get_addresses("a", 1 if IS_CONTROL else 2)) for _ in range(30)
    ]
    time.sleep(8)
    start_byte_count = read_wan_byte_count()
    time.sleep(10)
    rate_mbps = (read_wan_byte_count() - start_byte_count) * 8e-7
    frame_count = log.count_frames("a/0", 10)
    print(
        "messages of 500 for each subscriber:", [subscriber.count_messages("a/music", 10) for subscriber in subscribers]
    )
    return (
        frame_count >= 135 and rate_mbps <= 22,
        "at least 135 of 150 frames at b and at most 22 Mbps in both directions together",
        f"{frame_count} frames ({log.statuses.get('a/0')}) and {rate_mbps:.1f} Mbps",
    )


run_case(check_case, expected_failure="intermittent")
