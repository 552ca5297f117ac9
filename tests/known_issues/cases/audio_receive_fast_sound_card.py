"""Each of 12 `audio receive` writes to a model of `aplay -B 40000` (four periods of 10 ms) whose sound card is 0.1%
fast.

Expected: "the player's sound card may differ from 48 kHz by 0.1%", so no player's buffer drains.
"""

import concurrent.futures
import os
import statistics
import subprocess
import time

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process
from harness.loopback_space import get_connection_options, start_single_site

CARD_RATE = 1 + (300 if IS_CONTROL else 1000) / 1e6
PERIOD_S = 0.01 / CARD_RATE
PERIOD_SIZE = 1920


def read_period(descriptor):
    remaining_size = PERIOD_SIZE
    while remaining_size:
        chunk = os.read(descriptor, remaining_size)
        require_condition(chunk, "audio receive has exited")
        remaining_size -= len(chunk)


def measure_buffer_levels_ms(player_index):
    """The median for every 5 s. A level below 0 is an underrun."""
    time.sleep(player_index * 0.137)
    arguments = ["audio", "receive", *get_connection_options("a", "viewer-display"), "--track", "a/music"]
    receiver = start_process([VIEWCAST, *arguments], "receive.log", stdout=subprocess.PIPE, bufsize=0)
    for _ in range(4):
        read_period(receiver.stdout.fileno())
    start_time, levels_ms = time.monotonic(), []
    for index in range(1, 7500):
        time.sleep(max(0, start_time + index * PERIOD_S - time.monotonic()))
        read_period(receiver.stdout.fileno())
        levels_ms.append(1000 * (start_time + (index + 3) * PERIOD_S - time.monotonic()))
    return [round(statistics.median(levels_ms[start : start + 500])) for start in range(0, 7500, 500)]


def check_case():
    start_single_site(tracks=["a/music"])
    start_process(
        [VIEWCAST, "audio", "send", *get_connection_options("a", "track-music"), "--input", "/dev/zero"], "send.log"
    )
    time.sleep(3)
    with concurrent.futures.ThreadPoolExecutor(12) as executor:
        players = list(executor.map(measure_buffer_levels_ms, range(12)))
    drained_count = sum(levels_ms[-1] < 15 for levels_ms in players)
    worst_levels_ms = min(players, key=lambda levels_ms: levels_ms[-1])
    return (
        drained_count == 0,
        "12 buffers that stay near 30 ms",
        f"{drained_count} drained; the worst every 5 s: {worst_levels_ms} ms",
    )


run_case(check_case, expected_failure="intermittent")
