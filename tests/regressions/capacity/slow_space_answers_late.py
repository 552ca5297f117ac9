"""A space has one frame in 4 s. A viewer adds healthy streams to its ranking, one each second.

Expected: each is delivered or refused within 1 s.
"""

import time

from harness.case import IS_CONTROL, run_case
from harness.wan_space import WanSpace

FRAMES_PER_SECOND = 2 if IS_CONTROL else 0.25


def check_answer_delays():
    space = WanSpace()
    space.add_mesh("ab", camera_count=5, tables=f"[space]\nframes_per_second = {FRAMES_PER_SECOND}")
    space.start_sites()
    space.start_cameras("a", frames_per_second=FRAMES_PER_SECOND)
    streams = [f"a/{index}" for index in range(5)]
    log = space.open_viewer("b", streams[:1])
    log.require_frames("a/0", 2)
    rank_times = {}
    for index, stream in enumerate(streams[1:], 2):
        rank_times[stream] = time.monotonic()
        log.viewer.set_ranking(streams[:index])
        time.sleep(1)
    log.require_frames("a/4", 1)
    delays_s = []
    for stream, rank_time in rank_times.items():
        answer_times = [frame.time for frame in log.frames[stream]]
        answer_times += [refusal.start_time for refusal in log.list_refusals(stream)]
        delays_s.append(round(min(answer_times) - rank_time, 2))
    return max(delays_s) <= 1, "each stream delivered or refused within 1 s", f"after {delays_s} s"


run_case(check_answer_delays)
