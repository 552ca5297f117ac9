"""One camera of the picture benchmark. It publishes a sequence in real time, and saves what it has published."""

import pickle
import statistics
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import depth_video
from depth_video import Array

import viewcast
from viewcast import rgbd

PERIOD_NS = 10**9 // depth_video.FRAMES_PER_SECOND
# From capture, for the sensor's readout and the encoder. A frame that is encoded sooner waits.
PUBLISH_DELAY_NS = 55_000_000
# The options of x264enc's main layer, and whether viewcastsink follows the advice.
VIDEO_ENCODERS = {
    "uncapped": ("vbv-buf-capacity=1000 key-int-max=30", False),
    "capped": ("vbv-buf-capacity=133", False),
    "advised": ("vbv-buf-capacity=133", True),
}
ENCODERS = [*VIDEO_ENCODERS, "rgbd", "rgbd_advised"]
# By layer, the payload of each tick that has the layer.
Payloads = list[dict[int, bytes]]


def sleep_until(time_ns: int) -> None:
    time.sleep(max(0, time_ns - time.monotonic_ns()) / 1e9)


@dataclass(frozen=True)
class Camera:
    calibration: rgbd.Camera
    images: list[tuple[Array, Array]]
    first_image_index: int
    encoder: str
    rate_scale: float
    output_path: Path
    publish_delays_ns: list[int] = field(default_factory=list)

    def get_image_index(self, tick: int) -> int:
        """The sequence runs forward and backward, so that it has no cut."""
        last_index = len(self.images) - 1
        return abs((self.first_image_index + tick) % (2 * last_index) - last_index)

    def publish_frames(self, address: str, credential: Path, start_time_ns: int, tick_count: int) -> None:
        publish = self._publish_video if self.encoder in VIDEO_ENCODERS else self._publish_rgbd
        self.output_path.write_bytes(pickle.dumps(publish(address, credential, start_time_ns, tick_count)))
        if (delay_ns := statistics.quantiles(self.publish_delays_ns, n=20)[-1]) > 1.1 * PUBLISH_DELAY_NS:
            print(f"the machine is too slow: 5% of a camera's frames took {delay_ns / 1e6:.0f} ms", file=sys.stderr)

    def _wait_for_ticks(self, start_time_ns: int, tick_count: int) -> Iterator[tuple[int, int]]:
        """Yields each tick and its capture time, at that time."""
        for tick in range(tick_count):
            capture_time_ns = start_time_ns + tick * PERIOD_NS
            sleep_until(capture_time_ns)
            yield tick, capture_time_ns

    def _publish_video(self, address: str, credential: Path, start_time_ns: int, tick_count: int) -> Payloads:
        from gi.repository import Gst

        Gst.init(None)
        main_options, follows_advice = VIDEO_ENCODERS[self.encoder]
        height, width = self.images[0][0].shape
        pipeline = depth_video.create_camera_pipeline(
            width,
            height,
            f'gateways={address} credential="{credential}" follow-advice={follows_advice}',
            (
                f"threads=1 vbv-buf-capacity=133 bitrate={1500 * self.rate_scale:.0f}",
                f"threads=1 {main_options} bitrate={15_000 * self.rate_scale:.0f}",
            ),
        )
        payloads: Payloads = [{}, {}]

        def record_buffer(pad: Any, info: Any, layer: int) -> Any:
            buffer, segment = info.get_buffer(), pad.get_sticky_event(Gst.EventType.SEGMENT, 0).parse_segment()
            time_ns = pipeline.get_base_time() + segment.to_running_time(Gst.Format.TIME, buffer.pts)
            payloads[layer][(time_ns - start_time_ns) // PERIOD_NS] = buffer.extract_dup(0, buffer.get_size())
            sleep_until(time_ns + PUBLISH_DELAY_NS)
            self.publish_delays_ns.append(time.monotonic_ns() - time_ns)
            return Gst.PadProbeReturn.OK

        for layer in range(2):
            pad = pipeline.get_by_name("sink").get_static_pad(f"sink_{layer}")
            pad.add_probe(Gst.PadProbeType.BUFFER, record_buffer, layer)
        pictures = [depth_video.pack_picture(*image) for image in self.images]
        pipeline.set_state(Gst.State.PLAYING)
        for tick, capture_time_ns in self._wait_for_ticks(start_time_ns, tick_count):
            depth_video.push_picture(pipeline, pictures[self.get_image_index(tick)], capture_time_ns)
        pipeline.set_state(Gst.State.NULL)
        return payloads

    def _publish_rgbd(self, address: str, credential: Path, start_time_ns: int, tick_count: int) -> Payloads:
        encoder = rgbd.Encoder()
        payloads: Payloads = [{}, {}, {}]
        with viewcast.Publisher([address], credential, layer_utilities=encoder.get_layer_utilities()) as publisher:
            for tick, capture_time_ns in self._wait_for_ticks(start_time_ns, tick_count):
                if self.encoder == "rgbd_advised":
                    encoder.follow_advice(publisher)
                layers = encoder.encode_studio_image(self.calibration, *self.images[self.get_image_index(tick)])
                sleep_until(capture_time_ns + PUBLISH_DELAY_NS)
                self.publish_delays_ns.append(time.monotonic_ns() - capture_time_ns)
                rgbd.publish_layers(publisher, layers, capture_time_us=capture_time_ns // 1000)
                for layer, payload in enumerate(layers):
                    payloads[layer][tick] = payload
        return payloads
