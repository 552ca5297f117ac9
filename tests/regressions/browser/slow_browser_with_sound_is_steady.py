"""A browser behind a token bucket of 1.2 Mbps watches 5 Mbps from three studios, and plays two Opus tracks.

Expected: each studio's first camera is in nearly every instant, and 98% of the audio arrives. The control has no limit.
"""

import array
import random
import time
from pathlib import Path

from harness.browser import Page
from harness.case import (
    IS_CONTROL,
    VIEWCAST,
    require_feature,
    run_case,
    run_command,
    start_process,
    wait_for_precondition,
)
from harness.wan_space import WanSpace

RANKING = [f"{site}/{index}" for index in range(2) for site in "abc"]
TRACKS = ["b/music", "c/music"]
START_VIEWER = f"""(async () => {{
  const {{ Viewer }} = await import("/viewcast.js");
  Object.assign(window, {{ instants: [], sequences: {{}} }});
  const onEvent = ({{ frames }}) => frames && instants.push(frames.map((frame) => frame.stream));
  const onTrackMessage = ({{ track, sequence }}) => (sequences[track] ??= []).push(Number(sequence));
  const options = {{ acceptsPartialFrames: true, onEvent, onTrackMessage }};
  const viewer = await Viewer.connect({{ urls: [location.origin], ...options }});
  viewer.setRanking({RANKING});
  viewer.setSubscriptions({TRACKS});
}})()"""


def limit_port(port):
    run_command("ip", "link", "set", "lo", "mtu", 1500)
    for arguments in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 1500",
        "qdisc add dev lo parent 1:1 tbf rate 1200kbit burst 4000 latency 100ms",
        f"filter add dev lo u32 match ip sport {port} 0xffff flowid 1:1",
    ):
        require_feature("tc with htb, tbf and u32", "tc", *arguments.split())


def check_steadiness():
    space = WanSpace()
    space.add_mesh("abc", delay_ms=40, camera_count=2)
    space.sites["a"]["http_keys"] = f'viewer_credential = "{space.get_credential("viewer", "a", "display")}"'
    space.start_sites()
    samples = array.array("h", random.Random(1).choices(range(-2000, 2000), k=48000))
    Path("noise").write_bytes(samples.tobytes() * 60)
    for site in "abc":
        space.start_cameras(site, layer_sizes=[1500, 2500, 3000])
    for site in "bc":
        options = [*space.get_connection_options("track", site, "music"), "--input", "noise", "--channels", 1]
        start_process([VIEWCAST, "audio", "send", *options], f"{site}-audio.log")
    port = space.get_http_port("a", space.find_active_index("a"))
    page = Page(f"http://127.0.0.1:{port}/healthz")
    page.call_method("evaluate", START_VIEWER)
    has_everything = "instants.some((streams) => streams.length === 6) && Object.keys(sequences).length === 2"
    wait_for_precondition(lambda: page.call_method("evaluate", has_everything), "six streams and two tracks")
    if not IS_CONTROL:
        limit_port(port)
    time.sleep(5)
    page.call_method("evaluate", "instants = []; sequences = {}")
    time.sleep(10)
    instants, sequences = page.call_method("evaluate", "[instants, Object.values(sequences)]")
    whole_count = sum(set(RANKING[:3]) <= set(streams) for streams in instants)
    audio_share = min((len(track) / (track[-1] - track[0] + 1) for track in sequences), default=0)
    return (
        whole_count >= 143 and len(sequences) == len(TRACKS) and audio_share >= 0.98,
        "all three studios in 143 of 150 instants, and 98% of the audio",
        f"{whole_count} of {len(instants)} instants, and {audio_share:.1%}",
    )


run_case(check_steadiness)
