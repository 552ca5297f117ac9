"""Records two sites of real gateways, replays both with one command, and exports the recording."""

import array
import csv
import json
import struct
import tomllib

from support import DEADLINE_MS, EXECUTABLE, SiteTestCase

import viewcast
from viewcast import rgbd
from viewcast_tools.local_site import TIMEOUT_S, wait_until

DEPTHS_MM = {"studio": 1000, "annex": 3000}
IMAGE_SIZE = 16


def encode_wall(depth_mm):
    camera = rgbd.Camera(
        width=IMAGE_SIZE,
        height=IMAGE_SIZE,
        pose=viewcast.Pose(position=(0, 0, 0)),
        focal_length_pixels=(16, 16),
        principal_point_pixels=(8, 8),
    )
    return rgbd.Encoder().encode_studio_image(
        camera, array.array("H", [depth_mm] * IMAGE_SIZE**2), b"\xff\0\0" * IMAGE_SIZE**2
    )


class RecordingTest(SiteTestCase):
    def setUp(self):
        super().setUp()
        self.site.run_command("credential", "issue", "space", "site", "annex", "--cameras", "1")
        (self.site.directory / "annex.toml").write_text(
            'gateway = { listen = "127.0.0.1:0", credential = "space/credentials/annex/gateway-0.pem" }\n'
            'site = { name = "annex", uplink_mbps = 100, downlink_mbps = 100, stage = [8, 0, 0], '
            "starts_off_air = false }\n"
            f"space = {{ frames_per_second = 30, deadline_ms = {DEADLINE_MS} }}\n"
            f'time = {{ source = "none" }}\npeers = [{{ addresses = ["{self.site.address}"] }}]\n'
        )
        annex = self.site.start_process([EXECUTABLE, "gateway", "annex.toml"])
        self.addresses = {"studio": self.site.address, "annex": annex.wait_for_log(r"listens on (\S+)\n")[1]}
        credential = self.site.get_credential("viewer-lobby")
        self.viewer = self.enterContext(viewcast.Viewer([self.site.address], credential))
        self.viewer.set_ranking(["studio/0", "annex/0"])

    def run_command(self, *arguments):
        command = self.site.start_process([EXECUTABLE, *arguments])
        return command.process.wait(TIMEOUT_S), command.read_log()

    def poll_epochs(self):
        """Of an instant with both sites, if there is one."""
        for event in iter(self.viewer.poll_event, None):
            if isinstance(event, viewcast.Instant) and len(event.frames) == 2:
                return {frame.epoch for frame in event.frames}
        return None

    def record_sites(self):
        publishers = {
            site: viewcast.Publisher(
                [address],
                self.site.directory / f"space/credentials/{site}/camera-0.pem",
                layer_utilities=[0.25, 0.5, 1],
            )
            for site, address in self.addresses.items()
        }

        def publish_instant():
            for site, time_us in {site: publisher.take_tick_us() for site, publisher in publishers.items()}.items():
                publishers[site].wait_until(time_us)
                layers = encode_wall(DEPTHS_MM[site])
                rgbd.publish_layers(publishers[site], layers, capture_time_us=time_us, tick_time_us=time_us)

        epochs = wait_until(lambda: publish_instant() or self.poll_epochs(), self.site.gateway.read_log)
        arguments = ["take.mcap", "--duration-s", "3", "--stream", "studio/0", "annex/0"]
        recorder = self.site.start_client("record", "viewer-lobby", *arguments)
        while recorder.process.poll() is None:
            publish_instant()
        for publisher in publishers.values():
            publisher.close()
        return epochs

    def test_one_command_replays_both_sites_into_the_same_instants(self):
        live_epochs = self.record_sites()
        gateways = [f"--gateway={site}={address}" for site, address in self.addresses.items()]
        arguments = ["replay", "take.mcap", "--credentials", "space/credentials"]
        replay = self.site.start_process([EXECUTABLE, *arguments, *gateways, "--loop"])
        wait_until(lambda: (self.poll_epochs() or live_epochs).isdisjoint(live_epochs), replay.read_log)

        exit_code, log = self.run_command(*arguments, f"--gateway=other={self.site.address}")
        self.assertEqual(exit_code, 2)
        self.assertIn("no --gateway belongs to a recorded site", log)

    def test_export_writes_each_instant_and_the_layout(self):
        self.record_sites()
        self.assertEqual(self.run_command("export", "take.mcap", "all")[0], 0)
        directory = self.site.directory / "all"
        rows = list(csv.DictReader((directory / "instants.csv").read_text().splitlines()))
        self.assertEqual([row["file"] for row in rows], sorted(path.name for path in directory.glob("*.ply")))
        largest = max(rows, key=lambda row: int(row["point_count"]))
        header, body = (directory / largest["file"]).read_bytes().split(b"end_header\n", 1)
        self.assertIn(b"element vertex 512\n", header)
        points = list(struct.iter_unpack("<3f3B", body))
        self.assertEqual([round(point[2], 3) for point in points], [-3] * 256 + [-1] * 256)
        self.assertEqual([round(points[index][0], 3) for index in (0, 256)], [8 - 1.5, -0.5])  # By their stages.
        self.assertTrue(all(red > 240 and green < 15 and blue < 15 for *_, red, green, blue in points))

        sites = json.loads((directory / "layout.json").read_text())["sites"]
        self.assertEqual({site["name"]: site["stage"] for site in sites}, {"studio": [0, 0, 0], "annex": [8, 0, 0]})
        cameras = tomllib.loads((directory / "studio-cameras.toml").read_text())["cameras"]
        self.assertEqual([camera["position"] for camera in cameras], [[0, 1.5, 2.5], [0, 0.5, 2]])
        self.assertEqual([camera["relative_to"] for camera in cameras], ["stage"] * 2)  # As the payloads are.

        self.assertEqual(self.run_command("export", "take.mcap", "all")[0], 2)
        self.run_command("export", "take.mcap", "part", "--stream", "annex/0", "--start-s", "0.5", "--duration-s", "1")
        rows = list(csv.DictReader((self.site.directory / "part/instants.csv").read_text().splitlines()))
        self.assertEqual(max(int(row["point_count"]) for row in rows), 256)
        self.assertTrue(all(0.5 <= float(row["time_s"]) <= 1.5 for row in rows))
