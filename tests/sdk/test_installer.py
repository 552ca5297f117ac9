"""viewcast-install-bundle on a relocated machine. The mocks of systemctl and sync only record their arguments."""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from support import EXECUTABLE, SOURCE_DIRECTORY, run_program

SPACE_FILE = """[[sites]]
name = "nyc"
gateways = ["127.0.0.1:7400"]
uplink_mbps = 200
downlink_mbps = 200
serves_browsers = true
"""
MOCKS = """
systemctl() {
  echo "systemctl $1" >>../../calls
  case $1 in show) echo 1 ;; is-active) grep -q restart ../../calls ;; esac
}
sync() { echo "sync $*" >>../../calls; }
sleep() { :; }
"""


class InstallerTest(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.configuration_directory = self.root / "etc/viewcast"
        self.configuration_directory.mkdir(parents=True)
        (self.root / "var/lib/viewcast").mkdir(parents=True)
        (self.root / "space.toml").write_text(SPACE_FILE)
        run_program(EXECUTABLE, "bundle", "space.toml", cwd=self.root)
        self.bundle = self.root / "bundles/gateways/nyc-gateway-0"
        (self.bundle / "gateway.toml").write_text(self.relocate_paths(self.bundle / "gateway.toml"))
        (self.bundle / "token").write_text("first")
        self.assertEqual(self.install_bundle().stdout, b"started\n")

    def relocate_paths(self, path):
        text = path.read_text().replace("/etc/viewcast", str(self.configuration_directory))
        return text.replace("/var/lib/viewcast", f"{self.root}/var/lib/viewcast")

    def install_bundle(self, bundle=None):
        archive = subprocess.check_output(["tar", "-c", "-C", bundle or self.bundle, "."])
        script = MOCKS + self.relocate_paths(SOURCE_DIRECTORY / "packaging/viewcast-install-bundle")
        environment = {**os.environ, "PATH": f"{EXECUTABLE.parent}:{os.environ['PATH']}"}
        return subprocess.run(["sh", "-c", script], env=environment, input=archive, capture_output=True, check=False)

    def give_revocation(self, *member):
        run_program(EXECUTABLE, "credential", "revoke", "space", *member, cwd=self.root)
        content = (self.root / "space/revocations.crl").read_bytes()
        (self.configuration_directory / "revocations.crl").write_bytes(content)
        return content

    def test_each_file_is_synchronized_before_and_after_its_rename(self):
        for name in ("gateway.pem", "token", "revocations.crl", "gateway.toml"):
            self.assertRegex((self.root / "calls").read_text(), rf"sync (\./)?{name}\.new\nsync \.\n")

    def test_a_signal_leaves_no_staging_directory(self):
        temporary_directory = self.root / "tmp"
        temporary_directory.mkdir()
        script = "tar() { kill -HUP $$; }\n" + self.relocate_paths(
            SOURCE_DIRECTORY / "packaging/viewcast-install-bundle"
        )
        environment = {**os.environ, "TMPDIR": str(temporary_directory)}
        result = subprocess.run(["sh", "-c", script], env=environment, input=b"", check=False)
        self.assertEqual((result.returncode, list(temporary_directory.iterdir())), (1, []))

    def test_every_checked_file_is_installed(self):
        (self.bundle / "tls").mkdir()
        (self.bundle / "tls/gateway 0.crt").write_text("certificate")
        self.assertEqual(self.install_bundle().returncode, 0)
        self.assertEqual((self.configuration_directory / "tls/gateway 0.crt").read_text(), "certificate")

    def test_a_file_that_only_the_new_bundle_names_causes_no_message(self):
        (self.bundle / "token").rename(self.bundle / "second-token")
        (self.bundle / "second-token").write_text("0123456789abcdef")
        (self.bundle / "second-token").chmod(0o600)
        with (self.bundle / "gateway.toml").open("a") as file:
            file.write('token_file = "second-token"\n')
        result = self.install_bundle()
        self.assertEqual((result.returncode, result.stderr), (0, b""))

    def test_an_older_bundle_restores_no_earlier_setting(self):
        path = self.bundle / "gateway.toml"
        installed_path = self.configuration_directory / "gateway.toml"
        installed_path.write_text(path.read_text() + "# An edit on the machine prevents no installation.\n")
        os.utime(installed_path, (2**32, 2**32))
        self.assertEqual(self.install_bundle().returncode, 0)
        path.write_text(path.read_text().replace("starts_off_air = true", "starts_off_air = false"))
        os.utime(path, (1, 1))
        result = self.install_bundle()
        self.assertEqual(result.returncode, 2)
        self.assertIn(b"gateway.toml is older", result.stderr)
        self.assertIn("starts_off_air = true", installed_path.read_text())

    def test_only_a_new_token_replaces_the_installed_one(self):
        token_path = self.configuration_directory / "token"
        token_path.write_text("manual")
        for bundled_token, expected in [("first", "manual"), ("second", "second"), ("first", "second")]:
            (self.bundle / "token").write_text(bundled_token)
            self.assertEqual(self.install_bundle().returncode, 0)
            self.assertEqual(token_path.read_text(), expected)

    def test_a_token_that_release_0_3_0_installed_stays_withdrawn(self):
        (self.configuration_directory / "installed-hashes").unlink()
        os.utime(self.configuration_directory / "token", (0, 0))
        for bundled_token in ("second", "first"):
            (self.bundle / "token").write_text(bundled_token)
            self.assertEqual(self.install_bundle().returncode, 0)
            self.assertEqual((self.configuration_directory / "token").read_text(), "second")

    def install_other_gateway(self, site_name):
        """Installs a bundle of another space, with the token "other"."""
        directory = Path(tempfile.mkdtemp(dir=self.root))
        (directory / "space.toml").write_text(SPACE_FILE.replace("nyc", site_name))
        run_program(EXECUTABLE, "bundle", "space.toml", cwd=directory)
        bundle = directory / f"bundles/gateways/{site_name}-gateway-0"
        (bundle / "gateway.toml").write_text(self.relocate_paths(bundle / "gateway.toml"))
        (bundle / "token").write_text("other")
        self.assertEqual(self.install_bundle(bundle).stderr, b"")
        self.assertEqual((self.configuration_directory / "token").read_text(), "other")

    def test_no_file_of_another_gateway_is_kept(self):
        for site_name, has_hashes in [("lon", True), ("nyc", True), ("lon", False)]:
            self.install_other_gateway(site_name)
            if not has_hashes:
                (self.configuration_directory / "installed-hashes").unlink()
            self.assertEqual(self.install_bundle().returncode, 0)
            for name in ("token", "browser.pem"):
                self.assertEqual((self.configuration_directory / name).read_text(), (self.bundle / name).read_text())

    def test_a_withdrawn_token_is_refused_after_a_bundle_of_another_gateway(self):
        (self.configuration_directory / "token").write_text("manual")
        self.install_other_gateway("lon")
        result = self.install_bundle()
        self.assertEqual(result.returncode, 2)
        self.assertIn(b"token was replaced", result.stderr)
        self.assertIn("lon", (self.configuration_directory / "gateway.toml").read_text())

    def test_a_kept_file_is_checked(self):
        (self.configuration_directory / "browser.pem").write_text("damaged")
        result = self.install_bundle()
        self.assertEqual(result.returncode, 2)
        self.assertIn(b"browser.pem", result.stderr)

    def test_symbolic_links_do_not_prevent_an_installation(self):
        (self.configuration_directory / "old.crt").symlink_to("missing")
        (self.configuration_directory / "linked").symlink_to("../../space")
        self.assertEqual(self.install_bundle().returncode, 0)

    def test_an_older_bundle_keeps_a_list_that_the_gateway_has_not_stored(self):
        content = self.give_revocation("serial", "0123456789ABCDEF")
        self.assertEqual(self.install_bundle().returncode, 0)
        self.assertIn(content, [path.read_bytes() for path in self.root.glob("var/lib/viewcast/revocations.*.crl")])

    def test_a_bundle_with_a_revoked_credential_is_refused(self):
        for member, key in [
            (("viewer", "nyc/browser"), b"viewer_credential"),
            (("site", "nyc"), b"gateway.credential"),
        ]:
            self.give_revocation(*member)
            self.assertIn(key + b" is revoked", self.install_bundle().stderr)
