"""The Python module of the depth-plus-colour payload."""

import math
import unittest
from array import array
from dataclasses import replace

from support import SOURCE_DIRECTORY, SiteTestCase

import viewcast
from viewcast import rgbd
from viewcast_tools.local_site import wait_until

CAMERA = rgbd.Camera(16, 8, viewcast.Pose(position=(0, 1, 5)), (100, 50), (4, 2), color_format="bgra")
DEPTHS = array("H", [2000] * 128)
COLORS = bytes([0, 0, 255, 0] * 128)


class CodecTest(unittest.TestCase):
    def test_each_prefix_decodes_to_points_in_the_shared_space(self):
        layers = rgbd.Encoder().encode_image(CAMERA, DEPTHS, COLORS)
        clouds = [rgbd.Decoder().decode_layers(layers[:count]) for count in (1, 2, 3)]
        self.assertEqual([cloud.point_count for cloud in clouds], [32, 128, 128])
        self.assertEqual([round(value, 4) for value in clouds[0].positions[:3]], [-0.08, 1.08, 3])
        self.assertEqual([round(value / 255) for value in clouds[0].colors[:3]], [1, 0, 0])

    def test_target_sizes_select_the_layers_and_raise_the_depth_error(self):
        depths = array("H", [2000 + index * 37 % 23 for index in range(128)])
        encoder = rgbd.Encoder(color_quality=99)
        encoder.encode_image(CAMERA, depths, COLORS)
        self.assertLess(encoder.get_depth_error_meters(), 0.0015)
        encoder.set_target_sizes([0, 20])
        self.assertEqual([len(layer) for layer in encoder.encode_image(CAMERA, depths, COLORS)[1:]], [20])
        self.assertGreater(encoder.get_depth_error_meters(), 0.003)

    def test_a_studio_image_keeps_its_colour_scale_and_moves_with_the_stage(self):
        layers = rgbd.Encoder().encode_studio_image(CAMERA, DEPTHS, COLORS * 4, color_scale=2)
        site = viewcast.SiteLayout("studio", stage=(10, 0, 1), cameras=[])
        image = rgbd.Decoder().decode_image(layers, site)
        self.assertEqual((image.depths.shape, image.colors.shape, image.color_scale), ((8, 16), (16, 32, 4), 2))
        self.assertEqual((image.depths[7, 15], image.colors[15, 31, 0], image.colors[15, 31, 3]), (2000, 255, 255))
        self.assertEqual((image.camera.pose.position, image.camera.principal_point_pixels), ((10, 1, 6), (4, 2)))
        cloud = rgbd.Decoder().decode_layers(layers, site)
        self.assertEqual([round(value, 4) for value in cloud.positions[:3]], [9.92, 1.08, 4])
        cloud = rgbd.Decoder().decode_layers(layers, replace(site, stage_yaw_radians=math.pi / 2))
        self.assertEqual([round(value, 4) for value in cloud.positions[:3]], [13, 1.08, 1.08])
        with self.assertRaisesRegex(viewcast.InvalidArgumentError, "expected 16 rows of 32 pixels"):
            rgbd.Encoder().encode_studio_image(CAMERA, DEPTHS, COLORS, color_scale=2)

    def test_an_image_without_foreground_has_no_points(self):
        layers = rgbd.Encoder(max_depth_meters=1).encode_image(CAMERA, DEPTHS, COLORS)
        self.assertEqual(len(rgbd.Decoder().decode_layers(layers).positions), 0)

    def test_the_extractor_leaves_only_what_was_not_in_the_empty_room(self):
        extractor = rgbd.Extractor(volume_min_meters=(-9, 0, -9), volume_max_meters=(9, 3, 9))
        extractor.learn_background(CAMERA, DEPTHS)
        foreground = extractor.extract_foreground(CAMERA, array("H", [1500] * 64 + [2000] * 64))
        self.assertEqual(foreground.tolist(), [[1500] * 16] * 4 + [[0] * 16] * 4)
        layers = rgbd.Encoder().encode_image(CAMERA, foreground, COLORS)
        self.assertEqual(rgbd.Decoder().decode_layers(layers).point_count, 64)
        with self.assertRaisesRegex(viewcast.InvalidArgumentError, "volume_min_meters has 2 values"):
            rgbd.Extractor(volume_min_meters=(1, 2))
        with self.assertRaisesRegex(viewcast.InvalidArgumentError, "volume_min_meters has 0 values"):
            rgbd.Extractor(volume_max_meters=(3, 3, 3))

    def test_a_payload_of_release_0_1_0_is_a_whole_dancer(self):
        payload = (SOURCE_DIRECTORY / "tests/compatibility/0.1.0/payload.bin").read_bytes()
        heights = rgbd.Decoder().decode_layers([payload]).positions[1::3]
        self.assertGreater(max(heights) - min(heights), 1.4)

    def test_errors_name_the_argument(self):
        transposed = memoryview(DEPTHS).cast("B").cast("H", (16, 8))
        for camera, depths, message in [
            (CAMERA, array("f", [2] * 64), "depths has .* format 'f'"),
            (CAMERA, transposed, r"depths has shape \(16, 8\)"),
            (replace(CAMERA, color_format="rgb"), DEPTHS, "colors has"),
            (replace(CAMERA, distortion=[0] * 14), DEPTHS, "distortion has 14 values"),
            (replace(CAMERA, depth_unit_meters=1), DEPTHS, "depth_unit_meters = 1"),
        ]:
            with self.subTest(message), self.assertRaisesRegex(viewcast.InvalidArgumentError, message):
                rgbd.Encoder().encode_image(camera, depths, COLORS)
        with self.assertRaisesRegex(viewcast.InvalidArgumentError, "VCDC"):
            rgbd.Decoder().decode_layers([b"other"])


class DeliveryTest(SiteTestCase):
    def test_a_viewer_decodes_the_published_layers(self):
        publisher = self.enterContext(
            viewcast.Publisher(
                [self.site.address],
                self.site.get_credential("camera-0"),
                layer_utilities=rgbd.Encoder().get_layer_utilities(),
            )
        )
        viewer = self.enterContext(viewcast.Viewer([self.site.address], self.site.get_credential("viewer-lobby")))
        viewer.set_ranking(["studio/0"])
        layers = rgbd.Encoder().encode_studio_image(CAMERA, DEPTHS, COLORS)
        frames = []

        def exchange_frame():
            tick_time_us = publisher.take_tick_us()
            publisher.wait_until(tick_time_us)
            rgbd.publish_layers(publisher, layers, capture_time_us=tick_time_us, tick_time_us=tick_time_us)
            while event := viewer.poll_event():
                frames.extend(event.frames if isinstance(event, viewcast.Instant) else [])
            return frames

        wait_until(exchange_frame, self.site.gateway.read_log)
        layout = [viewcast.SiteLayout(name, stage=(x, 0, 0), cameras=[]) for name, x in (("stud", 3), ("studio", 7))]
        cloud = rgbd.Decoder().decode_frame(frames[0], layout)
        self.assertEqual((cloud.point_count, round(cloud.positions[0], 4)), (128, 6.92))
