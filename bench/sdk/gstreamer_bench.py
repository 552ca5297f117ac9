"""The loop of sdk_bench.cpp through viewcastsink and viewcastsrc, with its arguments and then the frame rate."""

import sys
import time

import gi

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # noqa: E402


def run_loop(gateway: str, credentials: list[str], size: int, duration_s: int, frames_per_second: int) -> None:
    Gst.init(None)
    pipeline = Gst.parse_launch(
        "appsrc name=camera is-live=true format=time block=true max-buffers=4 max-bytes=0 caps=video/x-vp9 ! "
        f"viewcastsink gateways={gateway} credential={credentials[0]} "
        f"viewcastsrc gateways={gateway} credential={credentials[1]} streams=studio/0 ! "
        "fakesink name=display sync=false async=false signal-handoffs=true"
    )
    times_ns: list[tuple[int, int]] = []  # Of each frame's capture and arrival.
    pipeline.get_by_name("display").connect(
        "handoff",
        lambda _sink, buffer, _pad: times_ns.append(
            (buffer.get_reference_timestamp_meta(None).timestamp, time.monotonic_ns())
        ),
    )
    pipeline.set_state(Gst.State.PLAYING)
    payload = Gst.Buffer.new_wrapped(b"x" * size)
    start_ns = time.monotonic_ns() + 10**9
    for index in range(-frames_per_second, duration_s * frames_per_second):
        time.sleep(max(0, index / frames_per_second + (start_ns - time.monotonic_ns()) / 1e9))
        buffer = payload.copy_region(Gst.BufferCopyFlags.MEMORY, 0, size)
        buffer.pts = time.monotonic_ns() - pipeline.get_base_time()
        pipeline.get_by_name("camera").emit("push-buffer", buffer)
    time.sleep(0.1)
    pipeline.set_state(Gst.State.NULL)
    print(
        *((arrival - capture) // 1000 for capture, arrival in times_ns if 0 <= capture - start_ns < duration_s * 10**9),
        sep="\n",
    )


if __name__ == "__main__":
    _mode, address, *credential_paths, frame_size, _window, duration, rate = sys.argv[1:]
    run_loop(address, credential_paths, int(frame_size), int(duration), int(rate))
