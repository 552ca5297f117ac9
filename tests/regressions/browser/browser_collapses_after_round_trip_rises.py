"""A browser watches four streams of 2.4 Mbps over a link without a rate limit. Its round trip rises from 20 to 140 ms.

Expected: every stream keeps its frames, as in a session that starts at 140 ms, which is the control.
"""

import time

from harness.browser import HTTP_PORT, STUDIO_URL, Page
from harness.case import IS_CONTROL, require_condition, run_case, start_process
from harness.clients import make_camera_command
from harness.delay_proxy import DelayProxy
from harness.loopback_space import GATEWAY_ADDRESS, TIME_TABLE, create_space, get_credential, start_gateway

PROXY_PORT = 8401
STREAMS = [f"a/{index}" for index in range(4)]
SCRIPT = f"""(async () => {{
  const {{ Viewer }} = await import("/viewcast.js");
  window.frameCounts = {{}};
  const onEvent = ({{ frames = [] }}) => {{
    for (const {{ stream }} of frames) frameCounts[stream] = (frameCounts[stream] ?? 0) + 1;
  }};
  (await Viewer.connect({{ urls: ["http://127.0.0.1:{PROXY_PORT}"], onEvent }})).setRanking({STREAMS});
}})()"""


def count_frames(page, duration_s):
    page.call_method("evaluate", "frameCounts = {}")
    time.sleep(duration_s)
    frame_counts = page.call_method("evaluate", "frameCounts")
    return [frame_counts.get(stream, 0) for stream in STREAMS]


def check_delivery():
    create_space(["a"], len(STREAMS))
    http_table = (
        f'[http]\nlisten = "127.0.0.1:{HTTP_PORT}"\nallowed_origins = ["{STUDIO_URL}"]\n'
        f'viewer_credential = "{get_credential("a", "viewer-display")}"\n'
    )
    start_gateway("a", 0, GATEWAY_ADDRESS, tables=TIME_TABLE + http_table)
    for index in range(len(STREAMS)):
        start_process(
            make_camera_command(get_credential("a", f"camera-{index}"), [GATEWAY_ADDRESS], 20_000), "camera.log"
        )
    time.sleep(2)
    proxy = DelayProxy(PROXY_PORT, HTTP_PORT, round_trip_ms=140 if IS_CONTROL else 20)
    page = Page(f"{STUDIO_URL}/healthz")
    page.call_method("evaluate", SCRIPT)
    time.sleep(2)
    initial_counts = count_frames(page, 4)
    require_condition(min(initial_counts) >= 50, f"initial_counts = {initial_counts}")
    proxy.round_trip_ms = 140
    time.sleep(10)
    frame_counts = count_frames(page, 10)
    return min(frame_counts) >= 135, "135 of 150 frames of each stream, 10 s after the change", frame_counts


run_case(check_delivery)
