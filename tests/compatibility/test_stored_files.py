"""What release 0.1.0 stored opens whole. Never edit the directory 0.1.0; its keys protect nothing.

That release wrote the space, the recording, the payload, the scenario and the two listings, and ran the gateway file.
The authority code of release 0.3.0 issued the credentials in 0.3.0/guests for that space.
"""

import json
import shutil
import struct
import tempfile
import unittest
from pathlib import Path

from http_client import read_response
from support import EXECUTABLE, run_program

from viewcast_tools.local_site import LoggedProcess

FIXTURE_DIRECTORY = Path(__file__).resolve().parent / "0.1.0"


def flatten_json(value, path=()):
    if not isinstance(value, dict | list):
        return {(path, value)}
    members = value.items() if isinstance(value, dict) else enumerate(value)
    return {leaf for key, member in members for leaf in flatten_json(member, (*path, key))}


def split_payloads(data):
    payloads = []
    while (start := data.find(b"VCDC")) >= 0:
        end = start + 64 + sum(struct.unpack_from("<II", data, start + 12))
        payloads.append(data[start:end])
        data = data[end:]
    return payloads


class StoredFilesTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="viewcast-compatibility-")))
        shutil.copytree(FIXTURE_DIRECTORY, self.directory, dirs_exist_ok=True)
        for path in self.directory.glob("space/**/*.*"):
            path.chmod(0o600)

    def run_command(self, *arguments):
        return run_program(EXECUTABLE, *arguments, cwd=self.directory)

    def start_command(self, name, *arguments):
        process = LoggedProcess([EXECUTABLE, name, *arguments], self.directory / f"{name}.log", cwd=self.directory)
        self.addCleanup(process.stop_process)
        return process

    def start_gateway(self):
        # Otherwise the gateway would query this machine's chronyd.
        with (self.directory / "gateway.toml").open("a") as file:
            file.write('[time]\nsource = "none"\n')
        self.gateway = self.start_command("gateway", "gateway.toml")
        return self.gateway.wait_for_log(r"listens on (\S+)\n")[1]

    def test_the_space_lists_every_credential_and_revocation(self):
        expected_list = (self.directory / "credential_list.txt").read_text()
        self.assertEqual(self.run_command("credential", "list", "space").stdout, expected_list)

    def test_the_recording_lists_every_frame(self):
        listing = self.run_command("replay", "take.mcap").stdout
        for expected_line in (self.directory / "recording_list.txt").read_text().splitlines():
            self.assertIn(expected_line, listing)

    def test_the_recording_replays_through_the_stored_gateway_to_a_newly_issued_viewer(self):
        connection = ["--gateway", self.start_gateway()]
        camera = "studio/0=space/credentials/studio/camera-0.pem"
        self.start_command("replay", "take.mcap", *connection, "--camera", camera, "--loop")
        credential = self.run_command("credential", "issue", "space", "viewer", "studio/new").stdout.strip()
        output_options = ["--stream", "studio/0", "--frame-count", "27", "--output", "frames.bin"]
        self.run_command("viewer", *connection, "--credential", credential, *output_options)
        received = set(split_payloads((self.directory / "frames.bin").read_bytes()))
        self.assertEqual(len(received), 9)
        self.assertLess(received, set(split_payloads((self.directory / "take.mcap").read_bytes())))

    def test_a_revoked_credential_stays_refused(self):
        connection = ["--gateway", self.start_gateway(), "--credential", "space/credentials/studio/camera-2.pem"]
        camera = self.start_command("camera", *connection, "--input", "payload.bin", "--format", "files", "--loop")
        camera.wait_for_log("revoked")

    def test_the_guests_of_0_3_0_keep_their_limits(self):
        directory = self.directory / "space/credentials/studio"
        for path in (FIXTURE_DIRECTORY.parent / "0.3.0/guests").iterdir():
            Path(shutil.copy(path, directory)).chmod(0o600)
        listing = self.run_command("credential", "list", "space").stdout
        self.assertIn("valid    viewer studio/guest  sites lon,studio  until 2100-01-01T00:00:00Z\n", listing)
        self.assertIn("expired  viewer studio/expired  until 2020-01-01T00:00:00Z\n", listing)
        self.start_gateway()
        url = self.gateway.wait_for_log(r"serves (\S+?)/?\n")[1]
        for name, path, expected_response in (
            ("guest", "/api/viewer", "expects a WebSocket"),
            ("guest", "/api/publisher", "a guest's link cannot publish"),
            ("expired", "/api/viewer", "expired at 2020-01-01T00:00:00Z"),
        ):
            link = self.run_command("credential", "link", directory / f"viewer-{name}.pem", url).stdout
            self.assertIn(expected_response, read_response(url + path, link.strip().split("#token=")[1]))

    def test_the_scenario_keeps_every_value(self):
        result = self.run_command("simulate", "scenario.json", "--output-directory", "run")
        self.assertEqual(result.stderr, "")
        stored, as_run = (json.loads((self.directory / name / "scenario.json").read_text()) for name in (".", "run"))
        self.assertEqual(flatten_json(stored) - flatten_json(as_run), set())
