"""The loop of sdk_bench.cpp, with the same arguments.

The mode `python-busy` adds a thread that runs Python code, and `python-busy-tuned` also shortens the switch interval.
"""

import sys
import threading

import viewcast

WARMUP_US = 1_000_000
LOSS_TIMEOUT_US = 300_000


def occupy_interpreter() -> None:
    while True:
        pass


def run_loop(publisher: viewcast.Publisher, viewer: viewcast.Viewer, size: int, window: int, duration_s: int) -> None:
    payload = b"x" * size
    start_us = publisher.get_time_us() + WARMUP_US
    tick_us = publisher.take_tick_us()
    publish_us = published_count = received_sequence = 0
    latencies_us = []
    while (now_us := publisher.get_time_us()) < start_us + duration_s * 1_000_000:
        if now_us - publish_us > LOSS_TIMEOUT_US:
            received_sequence = published_count
        has_room = published_count - received_sequence < window
        if has_room and now_us >= tick_us:
            publisher.publish_frame(payload, capture_time_us=(publish_us := now_us), is_keyframe=True)
            published_count += 1
            tick_us = publisher.take_tick_us()
            continue
        event = viewer.wait_for_event((tick_us - now_us if has_room else LOSS_TIMEOUT_US) / 1e6)
        if isinstance(event, viewcast.Instant):
            received_sequence = event.frames[0].sequence
            if now_us >= start_us:
                latencies_us.append(publisher.get_time_us() - event.frames[0].source_capture_time_us)
    print(*latencies_us, sep="\n")


def main() -> None:
    mode, gateway, camera_credential, viewer_credential, *numbers = sys.argv[1:]
    if mode == "python-busy-tuned":
        sys.setswitchinterval(0.0002)
    if mode != "python":
        threading.Thread(target=occupy_interpreter, daemon=True).start()
    with (
        viewcast.Publisher([gateway], camera_credential) as publisher,
        viewcast.Viewer([gateway], viewer_credential) as viewer,
    ):
        viewer.set_ranking(["studio/0"])
        run_loop(publisher, viewer, *map(int, numbers))


if __name__ == "__main__":
    main()
