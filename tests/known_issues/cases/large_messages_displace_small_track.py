"""An uplink of 6 Mbps carries a stream and a voice to three sites. Two more tracks send 8,192 bytes every 2 s.

Expected: the voice has no gap. In the control, the uplink has 30 Mbps.
"""

import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.sized_tracks import start_sized_track
from harness.wan_space import WanSpace
from viewcast.tracks import TrackClient


def check_voice():
    space = WanSpace()
    space.add_mesh("abcd", delay_ms=60)
    space.limit_rate("a", 30 if IS_CONTROL else 6, queue_ms=100)
    space.start_sites()
    space.start_cameras("a")
    start_sized_track(space, "voice", 320)
    rates = {"bits_per_second": 8192 * 4, "messages_per_second": 1}
    publishers = [
        TrackClient(space.get_addresses("a"), space.get_credential("track", "a", name), **rates)
        for name in ("mesh", "scene")
    ]
    voice_logs = []
    for site in "bcd":
        space.open_viewer(site, ["a/0"])
        voice_logs.append(space.open_subscriber(site, ["a/*"]).messages["a/voice"])
    wait_for_precondition(lambda: min(map(len, voice_logs)) > 150, "150 messages at each site")
    first_indices = [len(messages) for messages in voice_logs]
    for _ in range(10):
        for publisher in publishers:
            publisher.publish_message(bytes(8192), capture_time_us=publisher.get_time_us())
        time.sleep(2)
    lost_counts = []
    for messages, first_index in zip(voice_logs, first_indices, strict=True):
        sequences = [entry[2] for entry in messages[first_index:]]
        lost_counts.append(sequences[-1] - sequences[0] + 1 - len(sequences))
    return not any(lost_counts), "no lost message of a/voice", lost_counts


run_case(check_voice, expected_failure="intermittent")
