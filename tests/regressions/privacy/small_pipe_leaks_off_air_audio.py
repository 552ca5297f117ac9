"""`audio send` reads a pipe of 8 KiB with a declared delay, and is stopped across `air on`. Its source drops samples
while the pipe is full, and has a tone only during the off period.

Expected (privacy.md): the other site gets only silence. The control has a pipe of 64 KiB.
"""

import array
import contextlib
import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

from harness.case import (
    IS_CONTROL,
    VIEWCAST,
    run_case,
    run_viewcast,
    start_process,
    start_thread,
    wait_for_precondition,
)
from harness.inter_coded_take import start_two_sites

SILENT_BLOCK = bytes(1920)
TONE_BLOCK = array.array("h", ([8000] * 48 + [-8000] * 48) * 10).tobytes()


def write_newest_block(descriptor: int, blocks: list[bytes]) -> None:
    os.set_blocking(descriptor, False)
    due_time = time.monotonic()
    while True:
        due_time += 0.01
        time.sleep(max(0, due_time - time.monotonic()))
        with contextlib.suppress(BlockingIOError):
            os.write(descriptor, blocks[-1])


def check_case() -> tuple[bool, str, str]:
    space, blocks = start_two_sites(), [SILENT_BLOCK]
    messages = space.open_subscriber("a", ["b/voice"]).messages["b/voice"]
    receiver_options = [*space.get_connection_options("viewer", "a", "lobby"), "--track", "b/voice", "--output", "mix"]
    start_process([VIEWCAST, "audio", "receive", *receiver_options], "receive.log")
    command = [VIEWCAST, "audio", "send", *space.get_connection_options("track", "b", "voice"), "--live"]
    sender = start_process([*command, "--max-capture-delay-ms", 40], "send.log", stdin=subprocess.PIPE)
    fcntl.fcntl(sender.stdin, fcntl.F_SETPIPE_SZ, 65_536 if IS_CONTROL else 8192)
    start_thread(write_newest_block, sender.stdin.fileno(), blocks)
    wait_for_precondition(lambda: messages, "a message")
    gateway_url = f"http://127.0.0.1:{space.get_http_port('b', 0)}"
    run_viewcast("air", "off", gateway_url)
    blocks.append(TONE_BLOCK)
    time.sleep(1)
    sender.send_signal(signal.SIGSTOP)
    time.sleep(1)
    blocks.append(SILENT_BLOCK)
    run_viewcast("air", "on", gateway_url)
    time.sleep(1)
    expected_count = len(messages) + 50
    sender.send_signal(signal.SIGCONT)
    wait_for_precondition(lambda: len(messages) > expected_count, "messages after `air on`")
    peak = max(array.array("h", Path("mix").read_bytes()))
    return peak < 1000, "only silence", f"a peak of {peak}"


run_case(check_case)
