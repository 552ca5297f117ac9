"""A microphone feeds `audio send --live --packet-ms 60`. It hears a tone only while the studio is off the air, pauses
in the middle of a packet, and resumes with silence after `air on`.

Expected (privacy.md): the other site hears only silence. The control writes silence instead of pausing.
"""

import array
import math
import subprocess
import time
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, require_condition, run_case, run_viewcast, start_process
from harness.inter_coded_take import start_two_sites


def write_chunks(sender, amplitude, chunk_count):
    """Each chunk has 10 ms of a tone of 1 kHz."""
    chunk = array.array("h", (round(amplitude * math.sin(math.tau * (index // 2) / 48)) for index in range(960)))
    start_time = time.monotonic()
    for index in range(chunk_count):
        time.sleep(max(0, start_time + (index + 1) / 100 - time.monotonic()))
        sender.stdin.write(chunk)


def check_case():
    space = start_two_sites()
    subscriber = space.open_subscriber("a", ["b/voice"])
    options = [*space.get_connection_options("viewer", "a", "lobby"), "--track", "b/voice", "--duration-s", 10]
    receiver = start_process([VIEWCAST, "audio", "receive", *options, "--output", "output.raw"], "receive.log")
    options = [*space.get_connection_options("track", "b", "voice"), "--max-capture-delay-ms", 40, "--packet-ms", 60]
    sender = start_process([VIEWCAST, "audio", "send", *options], "send.log", stdin=subprocess.PIPE, bufsize=0)
    url = f"http://127.0.0.1:{space.get_http_port('b', 0)}"
    write_chunks(sender, 0, 240)
    run_viewcast("air", "off", url)
    write_chunks(sender, 10_000, 125)
    if IS_CONTROL:
        write_chunks(sender, 0, 200)
    else:
        time.sleep(2)
    run_viewcast("air", "on", url)
    time.sleep(1)
    message_count = len(subscriber.messages["b/voice"])
    write_chunks(sender, 0, 180)
    require_condition(receiver.wait() == 0, "audio receive failed")
    require_condition(len(subscriber.messages["b/voice"]) > message_count + 20, "the track did not resume")
    samples = array.array("h", Path("output.raw").read_bytes())
    tone_ms = sum(abs(sample) > 1000 for sample in samples) / 96
    return tone_ms == 0, "only silence", f"{tone_ms:.0f} ms of the tone"


run_case(check_case)
