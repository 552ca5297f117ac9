"""viewcast-install-edge-bundle on a relocated machine. The mock of systemctl runs a real edge."""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import subprocess
import tempfile
import tomllib
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import EXECUTABLE, SOURCE_DIRECTORY, run_program

from viewcast_tools.local_site import wait_until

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
TICKET_KEYS = 'show = "gala", ticket_keys = ["shop.pub"], revoked_tickets = "revoked.txt"'
MOCKS = """
systemctl() {
  echo "$1" >>../calls
  case $1 in
    is-active) [ -f ../pid ] ;;
    show) cat ../pid ;;
    reload) viewcast edge edge.toml --check --reload-pid "$(cat ../pid)" ;;
    restart)
      [ ! -f ../pid ] || kill -KILL "$(cat ../pid)"
      rm -f ../log
      viewcast edge ../link/edge.toml >../log 2>&1 &
      echo $! >../pid
      until grep -qs listens ../log; do kill -0 $! && env sleep 0.02 || return; done ;;
  esac
}
sleep() { :; }
flock() { echo flock >../lock-attempt; command flock "$@"; }
"""


class EdgeInstallerTest(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.bundle = self.root / "bundles/edges/eu-edge-0"
        (self.root / "etc").mkdir()
        (self.root / "link").symlink_to("etc")
        self.write_bundles(SPACE_FILE)
        self.addCleanup(self.stop_edge)
        self.assertEqual(self.install_bundle().stdout, b"started\n")

    def stop_edge(self):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            os.kill(int((self.root / "pid").read_text()), signal.SIGKILL)

    def write_bundles(self, text, *options):
        (self.root / "space.toml").write_text(text)
        run_program(EXECUTABLE, "bundle", "space.toml", *options, cwd=self.root)
        path = self.bundle / "edge.toml"
        path.write_text(re.sub("listen = .*", 'listen = "127.0.0.1:0"', path.read_text()))

    def create_key(self, name):
        curve = ["-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"]
        run_program("openssl", "genpkey", *curve, "-out", f"{name}.key", cwd=self.root)
        run_program("openssl", "pkey", "-in", f"{name}.key", "-pubout", "-out", f"{name}.pub", cwd=self.root)

    def write_ticket_bundles(self, revoked_text="", key_name="shop"):
        (self.root / "revoked.txt").write_text(revoked_text, encoding="utf-8")
        self.write_bundles(SPACE_FILE.replace("public = true", TICKET_KEYS.replace("shop", key_name)))

    def install_bundle(self):
        (self.root / "calls").write_text("")
        archive = subprocess.check_output(["tar", "-c", "-C", self.bundle, "."])
        script = (SOURCE_DIRECTORY / "packaging/viewcast-install-edge-bundle").read_text()
        script = MOCKS + script.replace("/etc/viewcast-edge", str(self.root / "etc"))
        environment = {**os.environ, "PATH": f"{EXECUTABLE.parent}:{os.environ['PATH']}"}
        arguments = ["sh", "-c", script, "viewcast-install-edge-bundle"]
        return subprocess.run(arguments, env=environment, input=archive, capture_output=True, check=False)

    def read_installed_audience(self):
        return tomllib.loads((self.root / "etc/edge.toml").read_text())["audience"]

    def test_a_bundle_of_release_0_5_0_installs_and_keeps_the_revoked_tickets_without_its_list(self):
        stored_bundle = SOURCE_DIRECTORY / "tests/compatibility/0.5.0/bundles/edges/eu-edge-0"
        public_bundle = self.bundle
        self.bundle = shutil.copytree(stored_bundle, self.root / "stored")
        for path in self.bundle.iterdir():
            path.touch()
            path.chmod(0o600)
        path = self.bundle / "edge.toml"
        path.write_text(re.sub("listen = .*", 'listen = "127.0.0.1:0"', path.read_text()))
        self.assertEqual(self.install_bundle().stdout, b"started\n")
        path.write_text(re.sub("revoked_tickets = .*", "", path.read_text()))
        (self.bundle / "revoked-tickets.txt").unlink()
        for _ in range(2):
            self.assertEqual(self.install_bundle().stdout, b"reloaded\n")
            self.assertEqual(self.read_installed_audience()["revoked_tickets"], "revoked-tickets.txt")
        self.bundle = public_bundle  # An edge refuses a public show that names a list.
        for path in self.bundle.iterdir():
            path.touch()
        self.assertEqual(self.install_bundle().stdout, b"started\n")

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
        self.create_key("shop")
        for revoked_text in ("seat-1\nseat-2", "\ufeffseat-3\n", ""):
            self.write_ticket_bundles(revoked_text)
            self.assertEqual(self.install_bundle().stdout, b"reloaded\n")
        self.assertEqual((self.root / "etc/revoked-tickets.txt").read_text(), "seat-1\nseat-2\nseat-3\n")
        self.bundle = public_bundle
        self.assertIn(b"edge.toml is older", self.install_bundle().stderr)
        self.assertIn("public = false", (self.root / "etc/edge.toml").read_text())

    def test_the_running_settings_decide_on_a_restart_and_not_the_installed_file(self):
        self.write_bundles(SPACE_FILE + "max_viewers = 100\n")
        shutil.copy2(self.bundle / "edge.toml", self.root / "etc")
        result = self.install_bundle()
        self.assertEqual((result.stdout, result.stderr), (b"started\n", b""))

    def test_an_unconfirmed_reload_becomes_a_restart(self):
        os.kill(int((self.root / "pid").read_text()), signal.SIGSTOP)
        (self.root / "calls").unlink()
        self.assertEqual(self.install_bundle().stdout, b"started\n")
        calls = (self.root / "calls").read_text().split()
        self.assertEqual([call for call in calls if call in ("reload", "restart")], ["reload", "restart"])

    def test_a_file_that_only_the_running_edge_refuses_causes_no_restart(self):
        # The edge reads its file through a link that is then removed, which acts like a missing permission.
        (self.root / "link").unlink()
        result = self.install_bundle()
        self.assertEqual(result.returncode, 1)
        self.assertIn(b"the reload was refused", result.stderr)
        self.assertNotIn("restart", (self.root / "calls").read_text())

    def test_an_installer_waits_for_another_and_keeps_its_revocations(self):
        self.create_key("shop")
        self.write_ticket_bundles("seat-2\n")
        (self.root / "lock-attempt").unlink()
        descriptor = os.open(self.root / "etc", os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with ThreadPoolExecutor() as executor:
            installation = executor.submit(self.install_bundle)
            try:
                wait_until((self.root / "lock-attempt").exists, lambda: "the installer takes no lock")
                self.assertFalse((self.root / "etc/revoked-tickets.txt").exists())
                (self.root / "etc/revoked-tickets.txt").write_text("seat-1\n")
            finally:
                os.close(descriptor)
        self.assertEqual(installation.result().stdout, b"reloaded\n")
        self.assertEqual((self.root / "etc/revoked-tickets.txt").read_text(), "seat-1\nseat-2\n")

    def test_a_withdrawn_key_does_not_return_with_a_newly_written_bundle(self):
        for key_name in ("shop", "other"):
            self.create_key(key_name)
            self.write_ticket_bundles(key_name=key_name)
            self.assertEqual(self.install_bundle().stdout, b"reloaded\n")
        self.write_ticket_bundles(key_name="shop")
        result = self.install_bundle()
        self.assertEqual(result.returncode, 2)
        self.assertIn(b"withdrawn ticket key", result.stderr)
        [key_name] = self.read_installed_audience()["ticket_keys"]
        self.assertEqual((self.root / "etc" / key_name).read_text(), (self.root / "other.pub").read_text())
        (self.root / "etc/withdrawn-ticket-keys").write_text("")
        self.assertEqual(self.install_bundle().stdout, b"reloaded\n")

    def test_a_key_that_is_replaced_after_a_public_show_is_withdrawn(self):
        for key_name in ("shop", "other"):
            self.write_bundles(SPACE_FILE, "--restore-access")
            self.assertEqual(self.install_bundle().stdout, b"reloaded\n")
            self.create_key(key_name)
            self.write_ticket_bundles(key_name=key_name)
            self.assertEqual(self.install_bundle().stdout, b"reloaded\n")
        self.write_ticket_bundles(key_name="shop")
        self.assertIn(b"withdrawn ticket key", self.install_bundle().stderr)

    def test_an_invalid_bundle_changes_nothing(self):
        installed_text = (self.root / "etc/edge.toml").read_text()
        (self.bundle / "edge.toml").write_text(installed_text.replace("public = true", "public = false"))
        result = self.install_bundle()
        self.assertEqual(result.returncode, 2)
        self.assertIn(b"expected ticket_keys", result.stderr)
        self.assertEqual((self.root / "etc/edge.toml").read_text(), installed_text)
        self.assertEqual((self.root / "calls").read_text(), "")

    def test_an_older_space_file_makes_a_show_public_only_after_a_new_edit(self):
        space_file = self.root / "space.toml"
        older_file = shutil.copy2(space_file, self.root / "older.toml")
        self.create_key("shop")
        self.write_ticket_bundles()
        self.assertEqual(self.install_bundle().stdout, b"reloaded\n")
        shutil.copy2(older_file, space_file)
        shutil.rmtree(self.root / "bundles")
        result = subprocess.run([EXECUTABLE, "bundle", space_file], capture_output=True, check=False)
        self.assertEqual(result.returncode, 2)
        self.assertIn(b"eu-edge-0 public, eu-edge-0 show;", result.stderr)
        for name in ("access-times.txt", "access-grants.txt"):
            (self.root / "space" / name).unlink()  # Only the edge's machine still knows of the tickets.
        run_program(EXECUTABLE, "bundle", space_file)
        self.assertIn(b"public is from an older space file", self.install_bundle().stderr)
        self.assertFalse(self.read_installed_audience()["public"])
        shutil.rmtree(self.root / "bundles")
        (self.root / "space/access-times.txt").unlink()
        self.write_bundles(SPACE_FILE)
        self.assertEqual(self.install_bundle().stdout, b"reloaded\n")
        self.assertTrue(self.read_installed_audience()["public"])

    def test_a_space_file_from_the_future_blocks_no_later_restriction(self):
        self.create_key("shop")
        self.write_ticket_bundles()
        (self.root / "space.toml").write_text(SPACE_FILE)
        os.utime(self.root / "space.toml", (2**32, 2**32))
        run_program(EXECUTABLE, "bundle", "space.toml", "--restore-access", cwd=self.root)
        self.write_ticket_bundles()
        self.assertEqual(self.install_bundle().stdout, b"reloaded\n")
