"""`audio send --live` gets `framed` blocks of 125 ms. Their source stalls for 1 s, and catches up at twice real time.

Expected (audio.md): the samples behind the stall keep their age, and so are dropped at their deadline.
"""

import struct
import subprocess
import time

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, start_process, start_thread
from harness.loopback_space import GATEWAY_ADDRESS, get_connection_options, get_credential, start_single_site
from viewcast.tracks import TrackClient

WRITE_DURATION_S, STALL_INDEX, CATCH_UP_SPEED = 0.125, 24, 100 if IS_CONTROL else 2


def record_messages(client, messages):
    for message in client:
        messages.append((message.sequence, message.capture_time_us / 1e6))


def check_capture_times():
    start_single_site(tracks=["a/music"])
    client, messages = TrackClient([GATEWAY_ADDRESS], get_credential("a", "viewer-display")), []
    client.set_subscriptions(["a/music"])
    start_thread(record_messages, client, messages)
    command = [VIEWCAST, "audio", "send", "--live", "--format", "framed", *get_connection_options("a", "track-music")]
    sender = start_process(command, "send.log", stdin=subprocess.PIPE, bufsize=0)
    start_time = write_time = time.monotonic() + 3
    for index in range(64):
        write_time = max(start_time + (index + 1) * WRITE_DURATION_S, write_time + WRITE_DURATION_S / CATCH_UP_SPEED)
        write_time += index == STALL_INDEX
        time.sleep(max(0, write_time - time.monotonic()))
        time_us = round((start_time + index * WRITE_DURATION_S) * 1e6)
        sender.stdin.write(struct.pack("<IBBHq", 24_000, 2, 1, 0, time_us) + bytes(24_000))
    require_condition(messages and abs(messages[0][1] - start_time) < 0.015, "the first message is missing or late")
    # A message that the sender drops has no sequence number, so only the first ones after the stall are compared.
    error_s = max(
        capture_time - start_time - index * 0.02
        for sequence, capture_time in messages
        if (index := sequence - messages[0][0]) * 0.02 < (STALL_INDEX + 1) * WRITE_DURATION_S
    )
    return error_s < 0.1, "capture times within 0.1 s of the true ones", f"{error_s:.2f} s later"


run_case(check_capture_times)
