"""The step of docs/rollback.md that makes a space's directory readable for release 0.4.0."""

import json
import re
import tempfile
import textwrap
import unittest
from pathlib import Path

from support import EXECUTABLE, SOURCE_DIRECTORY, run_program

# What the ledger's reader of release 0.4.0 accepts.
RELEASED_KEYS = {"role", "name", "serial", "revoked", "sites", "expires"}
RELEASED_ROLES = {"gateway", "camera", "viewer", "track"}
SPACE_FILE = """
[[sites]]
name = "nyc"
gateways = ["127.0.0.1:7400"]
public_addresses = ["127.0.0.1:7400"]
uplink_mbps = 200
downlink_mbps = 200
[audience]
origins = ["nyc"]
public = true
[[edge_sites]]
name = "eu"
edges = ["127.0.0.1:7500", "127.0.0.1:7501"]
uplink_mbps = 1000
"""


class RollbackTest(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_viewcast(self, arguments):
        return run_program(EXECUTABLE, *arguments.split(), cwd=self.root).stdout

    def list_serials(self):
        """Returns each credential's serial and state."""
        return {tuple(line.split()[:2]) for line in self.run_viewcast("credential list space").splitlines()}

    def test_the_ledger_has_only_the_released_keys_and_roles_and_loses_no_credential(self):
        (self.root / "space.toml").write_text(SPACE_FILE)
        self.run_viewcast("bundle space.toml")
        self.run_viewcast("credential issue space viewer nyc/anna nyc/ben --expires 12h --director")
        self.run_viewcast("credential revoke space edge eu/0")
        self.run_viewcast("credential revoke space viewer nyc/anna")
        serials = self.list_serials()
        self.assertGreaterEqual(len(serials), 4)
        manual = (SOURCE_DIRECTORY / "docs/rollback.md").read_text()
        [script] = re.findall(r"^ +```sh\n(.*?)^ +```", manual, re.MULTILINE | re.DOTALL)
        run_program("sh", "-ec", textwrap.dedent(script), cwd=self.root)
        for name in ("ledger.json", "limits.json"):
            for entry in json.loads((self.root / "space" / name).read_text())["credentials"]:
                self.assertLessEqual(set(entry), RELEASED_KEYS)
                self.assertIn(entry["role"], RELEASED_ROLES)
        for path in (self.root / "bundles/manifest.txt").read_text().split():
            self.assertRegex(path, "^(gateways|clients)/")
        self.assertEqual(self.list_serials(), serials)
        self.run_viewcast("bundle space.toml")
