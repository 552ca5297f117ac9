#!/usr/bin/python3
"""Measures when OSC cues from nyc leave the bridges of three studios, while each active gateway is killed in turn.

Every 20 ms, it sends one cue for at once and one for 500 ms later.
"""

import argparse
import selectors
import socket
import struct
import sys
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from viewcast_tools.emulated_space import SITE_NAMES, EmulatedSpace

PERIOD_S = 0.02
TIMED_DELAY_S = 0.5
SECONDS_FROM_1900_TO_1970 = 2_208_988_800


def make_packets(time_s: float) -> list[bytes]:
    """Each message holds the time with which its arrival is compared."""
    due_time_s = time_s + TIMED_DELAY_S
    timed = b"/timed\0\0,d\0\0" + struct.pack(">d", due_time_s)
    header = b"#bundle\0" + struct.pack(">QI", int((due_time_s + SECONDS_FROM_1900_TO_1970) * 2**32), len(timed))
    return [b"/plain\0\0,d\0\0" + struct.pack(">d", time_s), header + timed]


def start_bridge(space: EmulatedSpace, site: str, selector: selectors.BaseSelector) -> int:
    """Returns its port."""
    receiver = space.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    receiver.bind(("127.0.0.1", 0))
    selector.register(receiver, selectors.EVENT_READ, (site, receiver))
    options = [f"--viewer-credential={space.get_credential(site, 'viewer-lobby')}", "--echo", "--listen=127.0.0.1:0"]
    options += [f"--send-to={receiver.getsockname()[1]}", "--messages-per-second=120"]
    return int(space.start_client(site, "osc", "track-cues", *options).wait_for_log(r"listens on \S+:(\d+),")[1])


def run_measurement(space: EmulatedSpace, cue_count: int) -> None:
    selector = selectors.DefaultSelector()
    ports = [start_bridge(space, site, selector) for site in SITE_NAMES]
    sender = space.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    delays_ms: dict[tuple[str, str], list[float]] = defaultdict(list)

    def receive_cues(end_time_s: float) -> None:
        while (timeout_s := end_time_s - time.time()) > 0:
            for key, _ in selector.select(timeout_s):
                site, receiver = key.data
                message = receiver.recv(1024)
                delay_s = time.time() - struct.unpack(">d", message[-8:])[0]
                delays_ms[message.split(b"\0")[0].decode(), site].append(1000 * delay_s)

    receive_cues(time.time() + 2)
    crash_indexes = {cue_count * (index + 1) // 4: site for index, site in enumerate(SITE_NAMES)}
    for index in range(cue_count):
        for packet in make_packets(time.time()):
            sender.sendto(packet, ("127.0.0.1", ports[0]))
        if index in crash_indexes:
            space.kill_active_gateway(crash_indexes[index])
        receive_cues(time.time() + PERIOD_S)
    receive_cues(time.time() + 2)
    for (address, site), values in sorted(delays_ms.items()):
        figures = ", ".join(f"{value:+.2f}" for value in np.percentile(values, [0, 50, 99, 100]))
        print(f"{address} at {site}: {len(values)} of {cue_count}; minimum, median, p99 and maximum in ms: {figures}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=Path("build/viewcast"))
    parser.add_argument("--cue-count", type=int, default=600)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with EmulatedSpace(options.executable.resolve(), 300, seed=options.seed, loss_percent=1) as space:
        run_measurement(space, options.cue_count)


if __name__ == "__main__":
    main()
