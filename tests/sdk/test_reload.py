"""A running edge or gateway applies or refuses each key of its file, and `--reload-pid` reports which it did."""

import http.client
import json
import re
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import unittest
from pathlib import Path

from support import EXECUTABLE, run_program

from viewcast_tools.local_site import TIMEOUT_S, LocalSite, LoggedProcess, wait_until

TOKEN = "first-token-0123456789"
EDGE_KEYS = {
    "edge.listen": "127.0.0.1:0",
    "edge.credential": "space/credentials/eu/edge-0.pem",
    "edge.uplink_mbps": 100,
    "edge.threads": 1,
    "edge.viewer_sites": ["us"],
    "audience.show": "gala",
    "audience.ticket_keys": ["shop.pub"],
    "http.listen": "127.0.0.1:0",
    "http.tls_certificate": "first.crt",
    "http.tls_key": "first.key",
    "http.token_file": "token",
}
RESTART_VALUES = {
    "edge.listen": "127.0.0.2:0",
    "edge.credential": "space/credentials/eu/edge-1.pem",
    "edge.uplink_mbps": 200,
    "edge.downlink_mbps": 200,
    "edge.max_viewers": 5,
    "edge.threads": 2,
    "audience.deadline_ms": 900,
    "http.listen": "127.0.0.2:0",
}


def request_reload(role, path, process):
    arguments = [EXECUTABLE, role, path, "--check", "--reload-pid", str(process.pid)]
    return subprocess.run(arguments, capture_output=True, text=True, check=False)


class EdgeReloadTest(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.run_command(EXECUTABLE, "init space")
        self.run_command(EXECUTABLE, "credential issue space edge eu/0-1 us/0")
        self.run_command(EXECUTABLE, "credential issue space viewer us/screen us/guest")
        curve = "-pkeyopt ec_paramgen_curve:P-256"
        for name in ("shop", "other"):
            self.run_command("openssl", f"genpkey -algorithm EC {curve} -out {name}.key")
            self.run_command("openssl", f"pkey -in {name}.key -pubout -out {name}.pub")
        for name in ("first", "second"):
            self.run_command(
                "openssl", f"req -x509 -newkey ec {curve} -nodes -subj /CN=e -keyout {name}.key -out {name}.crt"
            )
        self.write_private_file("token", TOKEN)
        self.path = self.root / "edge.toml"
        self.write_edge_file({})
        self.edge = self.start_process("edge", self.path)
        self.port = int(self.edge.wait_for_log(r"serves https://127.0.0.1:(\d+)")[1])
        line = self.run_command(EXECUTABLE, "ticket shop.key --show gala --url https://edge.test --expires 1h").stdout
        self.ticket_id, self.ticket = line.split()[0], line.split("#token=")[1].strip()

    def run_command(self, program, arguments):
        return run_program(program, *arguments.split(), cwd=self.root)

    def start_process(self, *arguments):
        process = LoggedProcess([EXECUTABLE, *arguments], self.root / f"{arguments[0]}.log", cwd=self.root)
        self.addCleanup(process.stop_process)
        return process

    def write_private_file(self, name, text):
        (self.root / name).touch(0o600)
        (self.root / name).write_text(text)

    def write_edge_file(self, changes, parent_address="127.0.0.1:9"):
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in (EDGE_KEYS | changes).items() if value is not None]
        self.path.write_text("".join(lines) + f'parents = [{{ name = "hub", addresses = ["{parent_address}"] }}]\n')

    def reload_edge(self, changes, expected_exit_code=0, **options):
        self.write_edge_file(changes, **options)
        result = request_reload("edge", self.path, self.edge.process)
        self.assertEqual(result.returncode, expected_exit_code, (changes, result.stderr))
        return result.stderr

    def send_request(self, path, token="", **headers):
        context = ssl.create_default_context()
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection = http.client.HTTPSConnection("127.0.0.1", self.port, timeout=TIMEOUT_S, context=context)
        self.addCleanup(connection.close)
        connection.request("GET", path, headers=headers | ({"Authorization": f"Bearer {token}"} if token else {}))
        return connection.getresponse()

    def is_admitted(self, token):
        """An admitted spectator gets 503, because the edge has no parent."""
        return {401: False, 503: True}[self.send_request("/api/viewer", token).status]

    def test_each_key_has_a_test(self):
        # edge_file_test.cpp shows that viewer_credential is refused. trusted_proxies is a field of the same
        # AccessConfig as allowed_hosts.
        covered_text = Path(__file__).read_text() + '"http.viewer_credential" "http.trusted_proxies"'
        for table in ("edge", "audience", "http"):
            error = self.reload_edge({f"{table}.unknown": 1}, 2)
            for key in re.search("expected one of (.*)", error)[1].split(", "):
                self.assertTrue(f'"{table}.{key}"' in covered_text, f"{table}.{key} has no test")

    def test_a_key_that_needs_a_restart_refuses_the_whole_file(self):
        without_tls = {"http.tls_certificate": None, "http.tls_key": None}
        for changes in [without_tls, *({key: value} for key, value in RESTART_VALUES.items())]:
            self.assertIn("needs a restart", self.reload_edge(changes | {"audience.show": "other"}, 3))
            self.assertTrue(self.is_admitted(self.ticket))

    def test_the_ticket_rules_are_in_force_at_the_confirmation(self):
        (self.root / "revoked.txt").write_text(self.ticket_id)
        for changes in [
            {"audience.show": "other"},
            {"audience.ticket_keys": ["other.pub"]},
            {"audience.revoked_tickets": "revoked.txt"},
        ]:
            self.reload_edge(changes)
            self.assertFalse(self.is_admitted(self.ticket), changes)
            self.reload_edge({"audience.public": True, "audience.show": None, "audience.ticket_keys": None})
            self.assertTrue(self.is_admitted(""))

    def test_no_ticket_is_signed_for_a_show_that_no_edge_can_have(self):
        for show_name in ("Spring Gala", "gala\r", ""):
            command = [EXECUTABLE, "ticket", "shop.key", "--url", "https://edge.test", "--expires", "1h"]
            result = subprocess.run(
                [*command, "--show", show_name], cwd=self.root, capture_output=True, text=True, check=False
            )
            self.assertEqual((result.returncode, result.stdout), (2, ""), show_name)
            self.assertIn("--show", result.stderr)

    def test_the_http_keys_are_in_force_at_the_confirmation(self):
        self.write_private_file("second-token", "second-token-0123456789")
        self.assertEqual(self.send_request("/", Host="edge.test").status, 403)
        self.assertEqual(self.send_request("/healthz", Origin="https://shop.test").status, 403)
        self.reload_edge(
            {
                "http.token_file": "second-token",
                "http.allowed_hosts": ["edge.test"],
                "http.allowed_origins": ["https://shop.test"],
                "http.site_urls": ["https://other.test:8443"],
                "http.tls_certificate": "second.crt",
                "http.tls_key": "second.key",
            }
        )
        self.assertEqual(self.send_request("/metrics", TOKEN).status, 401)
        self.assertEqual(self.send_request("/healthz", Host="edge.test", Origin="https://shop.test").status, 503)
        for headers in ({}, {"Host": "edge.test"}):
            location = self.send_request("/", **headers).getheader("Location")
            self.assertEqual(location, "https://other.test:8443/?redirected")
        self.assertEqual(ssl.get_server_certificate(("127.0.0.1", self.port)), (self.root / "second.crt").read_text())

    def test_a_new_parent_is_dialed(self):
        parent = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        parent.bind(("127.0.0.1", 0))
        parent.settimeout(TIMEOUT_S)
        self.reload_edge({}, parent_address=f"127.0.0.1:{parent.getsockname()[1]}")
        self.assertTrue(parent.recv(2048))

    def test_revocations_and_viewer_sites_reach_a_connected_viewer(self):
        def read_metric(name):
            text = self.send_request("/metrics", TOKEN).read().decode()
            return float(re.search(rf"^\w*{re.escape(name)} (\S+)", text, re.MULTILINE)[1])

        directory = self.root / "screen"
        directory.mkdir()
        credential = shutil.copy(self.root / "space/credentials/us/viewer-screen.pem", directory)
        address = self.edge.wait_for_log(r"listens on (\S+)\n")[1]
        viewer = self.start_process("viewer", "--gateway", address, "--credential", credential, "--stream", "hub/0")
        self.run_command(EXECUTABLE, "credential revoke space viewer us/guest")
        self.reload_edge({"edge.revocations": "space/revocations.crl"})
        wait_until(lambda: list(directory.glob("*.revoked")), viewer.read_log)
        self.assertEqual(read_metric("edge_rejected_inputs_total"), 0)
        self.reload_edge({"edge.viewer_sites": []})
        wait_until(lambda: read_metric("edge_rejected_inputs_total"), viewer.read_log)


class GatewayReloadTest(unittest.TestCase):
    def setUp(self):
        self.site = self.enterContext(LocalSite(EXECUTABLE))
        self.path = self.site.directory / "gateway.toml"

    def test_the_exit_code_is_the_result_of_the_running_process(self):
        text = self.path.read_text()
        for key_text, expected_exit_code in [("dscp = 34", 3), ("dscp = -1", 2), ("uplink_limit_mbps = 50", 0)]:
            self.path.write_text(text.replace("[site]", f"[site]\n{key_text}"))
            result = request_reload("gateway", self.path, self.site.gateway.process)
            self.assertEqual(result.returncode, expected_exit_code, result.stderr)

    def test_a_process_that_does_not_answer_needs_a_restart(self):
        self.site.gateway.process.send_signal(signal.SIGSTOP)
        result = request_reload("gateway", self.path, self.site.gateway.process)
        self.assertEqual(result.returncode, 3)
        self.assertIn("did not confirm", result.stderr)
