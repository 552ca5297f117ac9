"""A space whose site "a" offers 26 Mbps on an uplink of 10 Mbps, and what `viewcast plan` says of it."""

import json
import time

from harness.case import run_viewcast
from harness.wan_space import WanSpace

REMOTE_STREAMS = [f"a/{index}" for index in range(4)]


def start_overloaded_space(follows_advice=False, **site_settings):
    """Returns the space, and a viewer at the site "b" that ranks REMOTE_STREAMS."""
    space = WanSpace()
    space.add_mesh("ab", camera_count=4, **site_settings)
    space.sites["a"]["uplink_mbps"] = 10
    space.limit_rate("a", 10)
    space.start_sites()
    space.start_cameras("a", layer_sizes=[4000, 50_000], follows_advice=follows_advice)
    return space, space.open_viewer("b", REMOTE_STREAMS, accepts_partial_frames=True)


def compute_upgrade_gain(space, log):
    """Returns the view quality that `plan` promises for upgrading the line of "a"."""
    log.require_frames(REMOTE_STREAMS[-1])
    time.sleep(15)
    url = f"http://127.0.0.1:{space.get_http_port('a', 0)}"
    options = json.loads(run_viewcast("plan", url, "--record-s", 8, "--seeds", 3, "--json").stdout)["options"]
    return next(round(option["gain"], 2) for option in options if (option["kind"], option["site"]) == ("upgrade", "a"))
