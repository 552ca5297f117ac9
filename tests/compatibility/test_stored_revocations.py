"""What release 0.4.0 revoked stays revoked. Never edit 0.4.0/revocations; its keys protect nothing.

That release wrote the files, in a restored space of 0.1.0. It revoked the credentials in lost/ by their member's or
site's name only, because its ledger lacked them. It revoked nyc/wall with its clock 1 h ahead, and renewed that viewer
and nyc/critic. The gateway of nyc had met the sites lon and sao before sao was revoked.
"""

import json
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from support import EXECUTABLE, run_program

from viewcast_tools.local_site import LoggedProcess, wait_until

GATEWAY_FILE = """
gateway = {listen = "127.0.0.1:0", credential = "space/credentials/nyc/gateway-0.pem"}
site = {name = "nyc", uplink_mbps = 100, downlink_mbps = 100}
time.source = "none"
http.listen = "127.0.0.1:0"
"""
SPACE_FILE = """
[[sites]]
name = "nyc"
gateways = ["127.0.0.1:7400"]
uplink_mbps = 100
downlink_mbps = 100
viewers = ["critic", "wall"]
"""
LOST_CREDENTIALS = {"lost/nyc-critic.pem", "lost/sao-guest.pem", "lost/studio-lobby.pem"}
CRITIC_CREDENTIAL = "space/credentials/nyc/viewer-critic.pem"
WALL_CREDENTIAL = "space/credentials/nyc/viewer-wall.pem"


class StoredRevocationsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="viewcast-compatibility-")))
        shutil.copytree(Path(__file__).parent / "0.4.0/revocations", self.directory, dirs_exist_ok=True)
        run_program("chmod", "-R", "go=", self.directory)
        self.install_list()

    def run_command(self, arguments: str) -> str:
        return run_program(EXECUTABLE, *arguments.split(), cwd=self.directory).stdout

    def install_list(self) -> None:
        shutil.copy(self.directory / "space/revocations.crl", self.directory)

    def list_revoked_credentials(self) -> set[str]:
        paths = set()
        for path in [*LOST_CREDENTIALS, CRITIC_CREDENTIAL, WALL_CREDENTIAL]:
            (self.directory / "check.toml").write_text(f'{GATEWAY_FILE}http.viewer_credential = "{path}"')
            command = [EXECUTABLE, "gateway", self.directory / "check.toml", "--check"]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            if result.returncode != 0:
                self.assertIn("http.viewer_credential is revoked", result.stderr)
                paths.add(path)
        return paths

    def test_the_stored_list_and_its_successors_revoke_the_same_credentials(self) -> None:
        self.assertEqual(
            self.run_command("credential list space"), (self.directory / "credential_list.txt").read_text()
        )
        self.assertEqual(self.list_revoked_credentials(), LOST_CREDENTIALS)
        self.run_command("credential revoke space viewer nyc/wall")
        self.install_list()
        self.assertEqual(self.list_revoked_credentials(), LOST_CREDENTIALS | {WALL_CREDENTIAL})
        self.run_command("credential issue space viewer nyc/wall")
        self.install_list()
        self.assertEqual(self.list_revoked_credentials(), LOST_CREDENTIALS)

    def test_bundling_keeps_the_stored_history_and_its_revocations(self) -> None:
        history_path = self.directory / "space/history.txt"
        stored_lines = set(history_path.read_text().splitlines())
        (self.directory / "space.toml").write_text(SPACE_FILE)
        self.run_command("bundle space.toml")
        self.assertLess(stored_lines, set(history_path.read_text().splitlines()))
        shutil.copy(self.directory / "bundles/gateways/nyc-gateway-0/revocations.crl", self.directory)
        self.assertEqual(self.list_revoked_credentials(), LOST_CREDENTIALS)

    def test_a_stored_peer_is_reported_until_either_release_has_revoked_it(self) -> None:
        (self.directory / "gateway.toml").write_text(GATEWAY_FILE)
        gateway = LoggedProcess([EXECUTABLE, "gateway", "gateway.toml"], self.directory / "log", cwd=self.directory)
        self.addCleanup(gateway.stop_process)
        url = gateway.wait_for_log(r"serves (\S+)\n")[1]

        def list_unknown_sites() -> list[str]:
            problems = json.loads(self.run_command(f"status {url} --json"))["problems"]
            return [problem["site"] for problem in problems if problem["kind"] == "site_unknown"]

        self.assertEqual(wait_until(list_unknown_sites, gateway.read_log), ["lon"])
        self.assertRegex(
            self.run_command(f"status {url}"), r"not confirmed the newest revocation list\n.*\n.* site lon"
        )
        revocations = json.loads(self.run_command(f"status {url} --json"))["gateways"][0]["revocations"]
        self.assertEqual(revocations["unconfirmed_members"], ["site lon"])
        self.run_command("credential revoke space site lon")
        self.install_list()
        wait_until(lambda: not list_unknown_sites(), gateway.read_log)
