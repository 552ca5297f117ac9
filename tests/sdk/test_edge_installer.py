"""viewcast-install-edge-bundle on a relocated machine. The mock of systemctl only records its arguments."""

import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from support import EXECUTABLE, SOURCE_DIRECTORY, run_program

SPACE_FILE = """audience = { origins = ["hub"], public = true }
[[sites]]
name = "hub"
gateways = ["127.0.0.1:7400"]
public_addresses = ["127.0.0.1:7400"]
uplink_mbps = 200
downlink_mbps = 200
[[edge_sites]]
name = "eu"
edges = ["127.0.0.1:7500"]
uplink_mbps = 1000
"""
MOCKS = """
systemctl() { echo "$1" >>../calls; [ "$1" != show ] || echo 1; }
sleep() { :; }
"""


class EdgeInstallerTest(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.bundle = self.root / "bundles/edges/eu-edge-0"
        (self.root / "etc").mkdir()
        self.write_bundles(SPACE_FILE)
        self.assertEqual(self.install_bundle().stdout, b"started\n")

    def write_bundles(self, text):
        (self.root / "space.toml").write_text(text)
        run_program(EXECUTABLE, "bundle", "space.toml", cwd=self.root)

    def install_bundle(self):
        (self.root / "calls").write_text("")
        archive = subprocess.check_output(["tar", "-c", "-C", self.bundle, "."])
        script = (SOURCE_DIRECTORY / "packaging/viewcast-install-edge-bundle").read_text()
        script = MOCKS + script.replace("/etc/viewcast-edge", str(self.root / "etc"))
        environment = {**os.environ, "PATH": f"{EXECUTABLE.parent}:{os.environ['PATH']}"}
        return subprocess.run(["sh", "-c", script], env=environment, input=archive, capture_output=True, check=False)

    def test_another_edge_needs_only_a_reload(self):
        self.write_bundles(SPACE_FILE.replace(':7500"', ':7500", "127.0.0.1:7501"'))
        self.assertEqual(self.install_bundle().stdout, b"reloaded\n")
        self.assertNotIn("restart", (self.root / "calls").read_text())
        self.assertIn("127.0.0.1:7501", (self.root / "etc/edge.toml").read_text())

    def test_a_new_limit_or_credential_needs_a_restart(self):
        self.write_bundles(SPACE_FILE + "max_viewers = 100\n")
        self.assertEqual(self.install_bundle().stdout, b"started\n")
        run_program(EXECUTABLE, "credential", "revoke", "space", "edge", "eu/0", cwd=self.root)
        self.write_bundles(SPACE_FILE + "max_viewers = 100\n")
        self.assertEqual(self.install_bundle().stdout, b"started\n")
        self.assertEqual((self.root / "etc/edge.pem").read_text(), (self.bundle / "edge.pem").read_text())

    def test_an_older_bundle_takes_no_revocation_or_restriction_back(self):
        public_bundle = shutil.copytree(self.bundle, self.root / "public")
        os.utime(public_bundle / "edge.toml", (1, 1))
        curve = ["-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"]
        run_program("openssl", "genpkey", *curve, "-out", "shop.key", cwd=self.root)
        run_program("openssl", "pkey", "-in", "shop.key", "-pubout", "-out", "shop.pub", cwd=self.root)
        tickets = 'show = "gala", ticket_keys = ["shop.pub"], revoked_tickets = "revoked.txt"'
        for revoked_text in ("seat-1\nseat-2", "\ufeffseat-3\n", ""):
            (self.root / "revoked.txt").write_text(revoked_text, encoding="utf-8")
            self.write_bundles(SPACE_FILE.replace("public = true", tickets))
            self.assertEqual(self.install_bundle().stdout, b"reloaded\n")
        self.assertEqual((self.root / "etc/revoked-tickets.txt").read_text(), "seat-1\nseat-2\nseat-3\n")
        self.bundle = public_bundle
        self.assertIn(b"edge.toml is older", self.install_bundle().stderr)
        self.assertIn("public = false", (self.root / "etc/edge.toml").read_text())

    def test_an_invalid_bundle_changes_nothing(self):
        installed_text = (self.root / "etc/edge.toml").read_text()
        (self.bundle / "edge.toml").write_text(installed_text.replace("public = true", "public = false"))
        result = self.install_bundle()
        self.assertEqual(result.returncode, 2)
        self.assertIn(b"expected ticket_keys", result.stderr)
        self.assertEqual((self.root / "etc/edge.toml").read_text(), installed_text)
        self.assertEqual((self.root / "calls").read_text(), "")
