"""A site has a music track and 12 silent cue tracks that declare one message a second. Another site and four outside
subscribers subscribe to all, which fills the uplink's share for tracks. No link loses a packet.

Expected: no subscriber that gets the music loses a message. The control has no cue tracks.
"""

import contextlib
import time

from harness.case import IS_CONTROL, require_condition, run_case, start_thread
from harness.wan_space import WanSpace
from viewcast.tracks import LimitError, TrackClient


def check_delivery():
    space = WanSpace()
    space.add_mesh("ab", uplink_mbps=5)
    space.start_sites()

    def create_publisher(name, **rates):
        return TrackClient(space.get_addresses("a"), space.get_credential("track", "a", name), **rates)

    def publish_music():
        client, send_time = create_publisher("music"), time.monotonic()
        while True:
            send_time += 0.02
            time.sleep(max(0, send_time - time.monotonic()))
            with contextlib.suppress(LimitError):
                client.publish_message(bytes(160))

    start_thread(publish_music)
    rates = {"bits_per_second": 200, "messages_per_second": 1}
    _cue_publishers = [create_publisher(f"cue{index}", **rates) for index in range(0 if IS_CONTROL else 12)]
    logs = [space.open_subscriber("b", ["a/*"])]
    logs += [space.open_subscriber("a", ["a/*"], space.get_addresses("a", 2)) for _ in range(4)]
    time.sleep(22)
    lost_counts = []
    for log in logs:
        sequences = [entry[2] for entry in log.messages["a/music"][:] if entry[0] > time.monotonic() - 10]
        if sequences:
            lost_counts.append(sequences[-1] - sequences[0] + 1 - len(sequences))
    require_condition(lost_counts, "no subscriber gets the music")
    return max(lost_counts) == 0, "no lost message of 500", f"{lost_counts} by subscriber"


run_case(check_delivery)
