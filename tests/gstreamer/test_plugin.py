"""viewcastsink and viewcastsrc with real encoders and decoders, through real gateways."""

import hashlib
import itertools
import socket
import statistics

import gi
from support import DEADLINE_MS, EXECUTABLE, SiteTestCase

import viewcast
from viewcast import rgbd
from viewcast_tools.local_site import LoggedProcess, wait_until

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # noqa: E402

Gst.init(None)

# The encoders make key frames only on request.
X264 = "x264enc tune=zerolatency speed-preset=ultrafast key-int-max=100000"
X265 = "x265enc tune=zerolatency speed-preset=ultrafast key-int-max=100000 ! h265parse config-interval=-1"
VP9 = "vp9enc deadline=1 cpu-used=8 lag-in-frames=0 end-usage=cbr keyframe-mode=disabled"
# av1enc of GStreamer 1.22 ignores requests.
AV1 = "av1enc usage-profile=realtime cpu-used=5 max-quantizer=63 lag-in-frames=0 keyframe-max-dist=5 ! av1parse"
DECODERS = {
    X264: "h264parse ! avdec_h264 max-threads=1",
    X265: "h265parse ! avdec_h265 max-threads=1",
    VP9: "vp9parse ! vp9dec",
    AV1: "av1parse ! av1dec",
}
SOURCE = "videotestsrc is-live=true horizontal-speed=1 ! video/x-raw,format=I420,width=256,height=128,framerate=30/1"
PREVIEW = "videoscale ! video/x-raw,width=128,height=64"
PREVIEW_SIZE = 128 * 64 * 3 // 2


class Pipeline:
    """A playing pipeline, with the errors and warnings that it has posted."""

    def __init__(self, description: str) -> None:
        self.bin = Gst.parse_launch(description)
        self.log = ""

    def read_log(self) -> str:
        while message := self.bin.get_bus().pop_filtered(Gst.MessageType.ERROR | Gst.MessageType.WARNING):
            is_error = message.type == Gst.MessageType.ERROR
            error, _ = message.parse_error() if is_error else message.parse_warning()
            self.log += f"{'error' if is_error else 'warning'}: {error.message}\n"
        return self.log

    def wait_for_log(self, text: str) -> None:
        wait_until(lambda: text in self.read_log(), self.read_log)

    def record_buffers(self, element_name: str, pad_name: str) -> list[tuple[int, bytes, int]]:
        """Returns a list that receives the size, digest and timestamp of each buffer at a pad."""
        records = []

        def record_buffer(_pad: Gst.Pad, info: Gst.PadProbeInfo) -> Gst.PadProbeReturn:
            buffer = info.get_buffer()
            data = buffer.extract_dup(0, buffer.get_size())
            records.append((len(data), hashlib.md5(data).digest(), buffer.pts))
            return Gst.PadProbeReturn.OK

        self.bin.get_by_name(element_name).get_static_pad(pad_name).add_probe(Gst.PadProbeType.BUFFER, record_buffer)
        return records


class PluginTest(SiteTestCase):
    def create_pipeline(self, description: str) -> Pipeline:
        for element, credential in [("viewcastsink", "camera-0"), ("viewcastsrc", "viewer-lobby")]:
            options = f'name=viewcast gateways="{self.site.address}" credential={self.site.get_credential(credential)}'
            description = description.replace(element, f"{element} {options}")
        pipeline = Pipeline(description)
        self.addCleanup(pipeline.bin.set_state, Gst.State.NULL)
        return pipeline

    def start_pipeline(self, description: str) -> Pipeline:
        pipeline = self.create_pipeline(description)
        pipeline.bin.set_state(Gst.State.PLAYING)
        return pipeline

    def start_gateway_pair(self) -> list[LoggedProcess]:
        self.site.gateway.stop_process()
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            addresses = [self.site.address, f"127.0.0.1:{probe.getsockname()[1]}"]
        self.site.address = ",".join(addresses)
        gateways = []
        for index, address in enumerate(addresses):
            (self.site.directory / f"{index}.toml").write_text(
                f'[gateway]\nindex = {index}\nlisten = "{address}"\n'
                f'credential = "{self.site.get_credential(f"gateway-{index}")}"\n'
                f'[site]\nname = "studio"\ngateways = {addresses}\nuplink_mbps = 100\ndownlink_mbps = 100\n'
                "starts_off_air = false\n"
                f'[space]\nframes_per_second = 30\ndeadline_ms = {DEADLINE_MS}\n[time]\nsource = "none"\n'
            )
            gateways.append(self.site.start_process([EXECUTABLE, "gateway", f"{index}.toml"]))
            gateways[-1].wait_for_log("standby" if index else "active, term")
        return gateways

    def check_codec(self, encoder: str) -> None:
        """Each picture at the viewer must equal one that a decoder beside the encoder produced."""
        gateways = self.start_gateway_pair()
        branches = [
            f"source. ! queue ! {scaler} ! {encoder} ! tee name=tee{layer} ! viewcast.sink_{layer} "
            f"tee{layer}. ! {DECODERS[encoder]} ! fakesink name=reference{layer} async=false"
            for layer, scaler in enumerate([PREVIEW, "identity"])
        ]
        camera = self.create_pipeline(
            f"viewcastsink stall-timeout-ms=90000 {SOURCE} ! tee name=source {' '.join(branches)}"
        )
        references = [camera.record_buffers(f"reference{layer}", "sink") for layer in range(2)]
        camera.bin.set_state(Gst.State.PLAYING)
        wait_until(lambda: len(references[0]) > 10, camera.read_log)
        viewer = self.create_pipeline(f"viewcastsrc streams=studio/0 ! {DECODERS[encoder]} ! fakesink name=display")
        pictures = viewer.record_buffers("display", "sink")
        viewer.bin.set_state(Gst.State.PLAYING)

        def wait_for_layer(layer: int) -> None:
            start = len(pictures)
            viewer.bin.get_by_name("viewcast").set_property("max-layers", layer + 1)
            wait_until(
                lambda: sum((size > PREVIEW_SIZE) == layer for size, _, _ in pictures[start:]) >= 15,
                lambda: camera.read_log() + viewer.read_log(),
            )

        for layer in (1, 0, 1):
            wait_for_layer(layer)
        gateways[0].stop_process()
        for layer in (1, 0, 1):
            wait_for_layer(layer)
        self.assertNotIn("error", camera.read_log() + viewer.read_log())
        digests = {digest for _, digest, _ in pictures[:]}
        camera.bin.set_state(Gst.State.NULL)
        self.assertGreater(len(digests), 60)
        self.assertEqual(digests - {digest for records in references for _, digest, _ in records}, set())

    def test_h264_is_exact_through_layer_switches_and_a_failover(self) -> None:
        self.check_codec(X264)

    def test_h265_is_exact_through_layer_switches_and_a_failover(self) -> None:
        self.check_codec(X265)

    def test_vp9_is_exact_through_layer_switches_and_a_failover(self) -> None:
        self.check_codec(VP9)

    def test_av1_is_exact_through_layer_switches_and_a_failover(self) -> None:
        self.check_codec(AV1)

    def test_the_source_states_the_codec_of_each_camera_in_turn(self) -> None:
        for encoder, media_type in [(VP9, "x-vp9"), (X265, "x-h265"), (AV1, "x-av1"), (X264, "x-h264")]:
            camera = self.start_pipeline(f"{SOURCE} ! {encoder} ! viewcastsink")
            if encoder == VP9:
                viewer = self.start_pipeline("viewcastsrc streams=studio/0 ! fakesink name=display")
                pad = viewer.bin.get_by_name("display").get_static_pad("sink")
            wait_until(
                lambda pad=pad, name=f"video/{media_type}": (
                    (caps := pad.get_current_caps()) and caps.get_structure(0).has_name(name)
                ),
                viewer.read_log,
            )
            camera.bin.set_state(Gst.State.NULL)

    def test_the_source_labels_the_depth_plus_colour_payload_and_joins_its_layers(self) -> None:
        encoder = rgbd.Encoder()
        camera = rgbd.Camera(16, 8, viewcast.Pose(position=(0, 0, 0)), (20, 20), (8, 4))
        layers = encoder.encode_studio_image(camera, b"\0\x08" * 128, bytes(range(128)) * 3)
        publisher = self.enterContext(
            viewcast.Publisher(
                [self.site.address], self.site.get_credential("camera-0"), layer_utilities=encoder.get_layer_utilities()
            )
        )
        viewer = self.start_pipeline("viewcastsrc streams=studio/0 ! fakesink name=display")
        records = viewer.record_buffers("display", "sink")
        parser = self.start_pipeline("viewcastsrc streams=studio/0 ! h264parse ! fakesink")

        def publish_frame() -> bool:
            time_us = publisher.take_tick_us()
            publisher.wait_until(time_us)
            rgbd.publish_layers(publisher, layers, capture_time_us=time_us, tick_time_us=time_us)
            has_frame = hashlib.md5(b"".join(layers)).digest() in {digest for _, digest, _ in records}
            return has_frame and "error: the stream is application/x-viewcast-rgbd" in parser.read_log()

        wait_until(publish_frame, parser.read_log)
        caps = viewer.bin.get_by_name("display").get_static_pad("sink").get_current_caps()
        self.assertEqual(caps.to_string(), "application/x-viewcast-rgbd")

    def test_a_parser_of_another_codec_is_an_error(self) -> None:
        self.start_pipeline(f"{SOURCE} ! {VP9} ! viewcastsink")
        viewer = self.start_pipeline("viewcastsrc streams=studio/0 independent-sites=true ! h264parse ! fakesink")
        viewer.wait_for_log("error: the stream is video/x-vp9")

    def test_only_the_exposures_for_ticks_are_encoded_and_they_keep_their_capture_times(self) -> None:
        source = SOURCE.replace("30/1", "60/1").replace("is-live=true", "")
        camera = self.start_pipeline(f"{source} ! {X264} ! viewcastsink capture-delay-ms=8")
        viewer = self.enterContext(viewcast.Viewer([self.site.address], self.site.get_credential("viewer-lobby")))
        viewer.set_ranking(["studio/0"])
        frames = []
        wait_until(
            lambda: frames.extend(getattr(viewer.poll_event(), "frames", [])) or len(frames) > 40, camera.read_log
        )
        origin_us = camera.bin.get_base_time() / 1000 - 8000
        indices = [(frame.source_capture_time_us - origin_us) * 60 / 1e6 for frame in frames]
        self.assertLess(statistics.median(abs(index - round(index)) for index in indices), 0.01)
        self.assertAlmostEqual(statistics.median(b - a for a, b in itertools.pairwise(indices)), 2, delta=0.01)

    def test_a_declared_delay_counts_against_the_deadline_of_a_viewer(self) -> None:
        camera = self.start_pipeline(f"{SOURCE} ! {X264} ! viewcastsink max-capture-delay-ms=2000")
        self.check_deadline_excludes_camera(1_500_000, camera.read_log)

    def test_a_source_that_stamps_on_arrival_needs_a_declared_delay(self) -> None:
        source = "fakesrc is-live=true do-timestamp=true format=time sizetype=fixed sizemax=6144 filltype=zero"
        caps = "video/x-raw,format=I420,width=64,height=64,framerate=30/1"
        camera = self.start_pipeline(f"{source} ! {caps} ! {X264} ! viewcastsink")
        camera.wait_for_log("arrival times; set max-capture-delay-ms")

    def test_a_source_behind_a_mixer_that_stamps_on_arrival_needs_a_declared_delay(self) -> None:
        source = "videotestsrc is-live=true do-timestamp=true"
        mixer = f"compositor name=mixer ! {X264} ! viewcastsink"
        camera = self.start_pipeline(f"{mixer} {SOURCE} ! mixer.sink_0 {source} ! mixer.sink_1")
        camera.wait_for_log("arrival times; set max-capture-delay-ms")

    def test_an_encoder_rests_until_it_is_requested_and_then_fits_a_thin_uplink(self) -> None:
        self.site.run_command("credential", "issue", "space", "site", "wings", "--cameras", "1")
        (self.site.directory / "wings.toml").write_text(
            '[gateway]\nlisten = "127.0.0.1:0"\ncredential = "space/credentials/wings/gateway-0.pem"\n'
            '[site]\nname = "wings"\nuplink_mbps = 2\nuplink_limit_mbps = 2\nstarts_off_air = false\n'
            "downlink_mbps = 100\n"
            f'[space]\nframes_per_second = 30\ndeadline_ms = {DEADLINE_MS}\n[time]\nsource = "none"\n'
            f'[[peers]]\nname = "studio"\naddresses = ["{self.site.address}"]\n'
        )
        address = self.site.start_process([EXECUTABLE, "gateway", "wings.toml"]).wait_for_log(r"listens on (\S+)\n")[1]
        camera = self.create_pipeline(
            f"viewcastsink gateways={address} credential={self.site.get_credential('../wings/camera-0')} "
            f"{SOURCE.replace('horizontal-speed=1', 'pattern=snow')} ! tee name=source "
            f"source. ! queue ! {PREVIEW} ! {X264} bitrate=200 ! viewcast.sink_0 "
            f"source. ! queue ! {X264} name=encoder bitrate=3000 vbv-buf-capacity=66 ! viewcast.sink_1"
        )
        previews, mains = (camera.record_buffers("viewcast", f"sink_{layer}") for layer in range(2))
        camera.bin.set_state(Gst.State.PLAYING)
        wait_until(lambda: len(previews) > len(mains) + 30, camera.read_log)
        viewer = self.start_pipeline(f"viewcastsrc streams=wings/0 ! {DECODERS[X264]} ! fakesink name=display")
        pictures = viewer.record_buffers("display", "sink")
        wait_until(lambda: sum(size > PREVIEW_SIZE for size, _, _ in pictures[-60:]) == 60, viewer.read_log)
        self.assertLess(camera.bin.get_by_name("encoder").get_property("bitrate"), 1800)

    def test_a_pipeline_publishes_again_after_each_stop(self) -> None:
        camera = self.create_pipeline(f"{SOURCE.replace('is-live=true', '')} ! {X264} ! viewcastsink")
        buffers = camera.record_buffers("viewcast", "sink_0")
        for _ in range(20):
            buffers.clear()
            camera.bin.set_state(Gst.State.PLAYING)
            wait_until(lambda: len(buffers) > 1, camera.read_log)
            self.assertNotIn("error", camera.read_log())
            camera.bin.set_state(Gst.State.NULL)

    def test_another_sink_of_the_encoder_prerolls_at_the_start_and_in_a_pause(self) -> None:
        camera = self.create_pipeline(
            f"{SOURCE.replace('is-live=true', '')} ! {X264} ! tee name=encoded ! queue ! viewcastsink "
            "encoded. ! queue ! fakesink"
        )
        viewer = self.start_pipeline(f"viewcastsrc streams=studio/0 ! {DECODERS[X264]} ! fakesink name=display")
        pictures = viewer.record_buffers("display", "sink")
        for _ in range(2):
            camera.bin.set_state(Gst.State.PAUSED)
            wait_until(lambda: camera.bin.get_state(0)[0] == Gst.StateChangeReturn.SUCCESS, camera.read_log)
            pictures.clear()
            camera.bin.set_state(Gst.State.PLAYING)
            wait_until(lambda: len(pictures) > 45, camera.read_log)
        self.assertNotIn("error", camera.read_log())

    def test_a_shared_encoder_publishes_no_picture_from_before_a_pause(self) -> None:
        camera = self.create_pipeline(
            f"{SOURCE} ! queue name=input ! {X264} ! tee name=encoded ! queue ! viewcastsink "
            "encoded. ! queue ! fakesink async=false"
        )
        queue = camera.bin.get_by_name("input")
        buffers = camera.record_buffers("viewcast", "sink_0")
        viewer = self.start_pipeline("viewcastsrc streams=studio/0 ! fakesink name=display")
        frames = viewer.record_buffers("display", "sink")
        camera.bin.set_state(Gst.State.PLAYING)
        wait_until(lambda: len(frames) > 10, camera.read_log)
        probe_id = queue.get_static_pad("src").add_probe(Gst.PadProbeType.BLOCK, lambda *_: Gst.PadProbeReturn.OK)
        wait_until(lambda: queue.get_property("current-level-buffers") > 5, camera.read_log)
        camera.bin.set_state(Gst.State.PAUSED)
        stale_buffers = camera.record_buffers("encoded", "sink")
        queue.get_static_pad("src").remove_probe(probe_id)
        wait_until(lambda: len(stale_buffers) >= 5, camera.read_log)
        frames.clear()
        camera.bin.set_state(Gst.State.PLAYING)
        wait_until(lambda: len(frames) > 20, camera.read_log)
        digests = {digest for _, digest, _ in list(frames)}
        self.assertLessEqual(digests, {digest for _, digest, _ in list(buffers)})
        self.assertFalse(digests & {digest for _, digest, _ in stale_buffers[:5]})

    def test_a_stalled_pad_is_named_while_the_preview_continues(self) -> None:
        camera = self.start_pipeline(
            f"viewcastsink follow-advice=false stall-timeout-ms=90000 {SOURCE} ! tee name=source "
            f"source. ! queue ! {X264} ! viewcast.sink_0 "
            f"source. ! queue ! valve drop=true ! {X264} ! viewcast.sink_1"
        )
        viewer = self.start_pipeline("viewcastsrc streams=studio/0 ! fakesink name=display")
        buffers = viewer.record_buffers("display", "sink")
        wait_until(lambda: len(buffers) > 10, camera.read_log)
        camera.wait_for_log("warning: sink_1: frames are published without this layer")
        camera.bin.get_by_name("viewcast").set_property("stall-timeout-ms", 1000)
        camera.wait_for_log("error: sink_1: the pad has stalled")

    def test_bad_input_and_properties_get_an_error_that_names_the_cause(self) -> None:
        for description, message in [
            (f"{SOURCE} ! viewcastsink", "sink_0: add an encoder or a parser: the caps are video/x-raw"),
            (f"{SOURCE} ! {X264} ! video/x-h264,stream-format=avc ! viewcastsink", "stream-format=(string)avc"),
            (f"{SOURCE} ! x264enc bframes=2 b-adapt=false rc-lookahead=0 threads=1 ! viewcastsink", "B-frames"),
            (f"{SOURCE} ! {X264} intra-refresh=true key-int-max=5 ! viewcastsink", "intra refresh"),
            (f"viewcastsink {SOURCE} ! {X264} ! viewcast.sink_1", "sink_0 is missing"),
            (f"{SOURCE} ! {X264} ! viewcastsink layer-utilities=half", "layer-utilities has the entry half"),
            (f"{SOURCE} ! {X264} ! viewcastsink credential=absent.pem", "absent.pem"),
            ("viewcastsrc streams=studio ! fakesink", "SITE/INDEX"),
        ]:
            with self.subTest(message):
                pipeline = self.start_pipeline(description)
                pipeline.wait_for_log(message)
                pipeline.bin.set_state(Gst.State.NULL)
