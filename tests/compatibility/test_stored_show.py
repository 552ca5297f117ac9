"""What release 0.5.0 stored opens whole. Never edit the directory 0.5.0; its keys protect nothing.

That release wrote the space, the bundles, the tickets, the room, the gateway's state, the take and the listings. The
site went off the air during the take. The second ticket and the viewer nyc/critic are revoked.
"""

import shutil
import socket
import tempfile
import unittest
import wave
from pathlib import Path

from http_client import read_response
from support import EXECUTABLE, run_program

import viewcast
from viewcast import rgbd
from viewcast_tools.local_site import LoggedProcess, wait_until

GATEWAY_FILE = "bundles/gateways/nyc-gateway-0/gateway.toml"
EDGE_FILE = "bundles/edges/eu-edge-0/edge.toml"


class StoredShowTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="viewcast-compatibility-")))
        shutil.copytree(Path(__file__).parent / "0.5.0", self.directory, dirs_exist_ok=True)
        run_program("chmod", "-R", "go=", self.directory)

    def run_command(self, arguments: str) -> str:
        return run_program(EXECUTABLE, *arguments.split(), cwd=self.directory).stdout

    def start_command(self, name: str, path: str) -> LoggedProcess:
        process = LoggedProcess([EXECUTABLE, name, path], self.directory / f"{name}.log", cwd=self.directory)
        self.addCleanup(process.stop_process)
        return process

    def start_gateway(self) -> tuple[str, str]:
        """Moves the bundles to free ports and to the stored state directory. Returns the gateway's address and URL."""
        replacements = {"/var/lib/viewcast": f"{self.directory}/state", "deadline_ms = 300": "deadline_ms = 5000"}
        kinds = {7400: socket.SOCK_DGRAM, 7401: socket.SOCK_DGRAM, 7480: socket.SOCK_STREAM, 7481: socket.SOCK_STREAM}
        reservations = {port: socket.socket(type=kind) for port, kind in kinds.items()}
        for port, reservation in reservations.items():
            reservation.bind(("127.0.0.1", 0))
            replacements[f"127.0.0.1:{port}"] = f"127.0.0.1:{reservation.getsockname()[1]}"
        for name in (GATEWAY_FILE, EDGE_FILE, "bundles/clients/nyc/camera-0/options"):
            text = (self.directory / name).read_text()
            for old, new in replacements.items():
                text = text.replace(old, new)
            (self.directory / name).write_text(text)
        for reservation in reservations.values():
            reservation.close()
        url = self.start_command("gateway", GATEWAY_FILE).wait_for_log(r"serves (\S+)\n")[1]
        return replacements["127.0.0.1:7400"], url

    def test_the_space_keeps_its_credentials_and_bundles_its_file_again(self) -> None:
        self.run_command("bundle space.toml")
        self.assertEqual(
            self.run_command("credential list space"), (self.directory / "credential_list.txt").read_text()
        )

    def test_the_parts_merge_with_the_same_gaps(self) -> None:
        (self.directory / "take.mcap").unlink()
        report = self.run_command("take merge parts --output take.mcap")
        self.assertEqual(report, (self.directory / "merge_report.txt").read_text())
        self.assertNotIn(
            "withheld", self.run_command("take merge parts off_air_parts --with-off-air --output all.mcap")
        )

    def test_the_merged_parts_export_as_the_stored_take_does(self) -> None:
        self.run_command("take merge parts --output new.mcap")
        self.assertEqual(self.run_command("replay new.mcap"), (self.directory / "recording_list.txt").read_text())
        files = {}
        for name in ("take", "new"):
            log = run_program(EXECUTABLE, "export", f"{name}.mcap", name, cwd=self.directory).stderr
            self.assertIn("nyc/0: withheld from 1.20 to 1.60 s", log)
            files[name] = {path.name: path.read_bytes() for path in (self.directory / name).iterdir()}
        self.assertEqual(files["new"], files["take"])
        self.assertEqual(files["new"]["instants.csv"], (self.directory / "instants.csv").read_bytes())
        self.run_command("export new.mcap new.wav")
        with wave.open(str(self.directory / "new.wav")) as sound:
            self.assertGreater(sound.getnframes(), 48_000)
            self.assertTrue(any(sound.readframes(sound.getnframes())))
        self.run_command("export new.mcap new.mp4 --size 64x48")
        options = ["-v", "error", "-show_entries", "stream=codec_name", "-of", "csv=p=0", "new.mp4"]
        self.assertEqual(run_program("ffprobe", *options, cwd=self.directory).stdout.split(), ["h264", "aac"])

    def test_the_site_stays_off_the_air_and_its_rig_removes_the_learned_room(self) -> None:
        address, url = self.start_gateway()
        self.assertEqual(self.run_command(f"air show {url}"), "the site is off the air\n")
        capture = self.start_command("capture", "rig.toml")
        credential = self.directory / "bundles/clients/nyc/viewer-recorder/credential.pem"
        viewer = self.enterContext(viewcast.Viewer([address], credential))
        viewer.set_ranking(["nyc/0"])
        frames = wait_until(lambda: getattr(viewer.poll_event(), "frames", None), capture.read_log)
        # The dancer covers 23 by 35 of the 64 by 48 pixels.
        self.assertEqual(len(bytes(rgbd.Decoder().decode_frame(frames[0]).colors)), 3 * 23 * 35)

    def test_the_limits_of_the_director_and_the_guest_are_read_from_their_credentials(self) -> None:
        for name in ("ledger.json", "limits.json"):
            (self.directory / "space" / name).write_text('{"version": 1, "credentials": []}')
        self.assertCountEqual(
            self.run_command("credential list space").splitlines(),
            (self.directory / "credential_list.txt").read_text().splitlines(),
        )

    def test_the_gateway_lets_the_director_publish_and_refuses_the_revoked_guest(self) -> None:
        _, url = self.start_gateway()
        url = url.removesuffix("/")

        def read_admission(name: str, path: str) -> str:
            link = self.run_command(f"credential link space/credentials/nyc/viewer-{name}.pem {url}")
            return read_response(url + path, link.strip().split("#token=")[1])

        for path in ("/api/viewer", "/api/publisher"):
            self.assertEqual(read_admission("anna", path), "this path expects a WebSocket\n")
            self.assertEqual(read_admission("critic", path), "the access of viewer nyc/critic is revoked\n")

    def test_the_edge_admits_only_the_ticket_that_is_not_revoked(self) -> None:
        self.start_gateway()
        edge = self.start_command("edge", EDGE_FILE)
        url = edge.wait_for_log(r"serves (\S+) ")[1] + "/api/viewer"
        lines = (self.directory / "tickets.txt").read_text().splitlines()
        valid_ticket, revoked_ticket = (line.split("#token=")[1] for line in lines)
        wait_until(lambda: "expects a WebSocket" in read_response(url, valid_ticket), edge.read_log)
        self.assertEqual(read_response(url, revoked_ticket), "the ticket is revoked\n")
