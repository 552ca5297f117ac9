"""Access that ends on a real gateway: rotated tokens and certificates, and guests' limits, expiry and links."""

import base64
import collections
import datetime
import http.client
import json
import secrets
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import unittest
from pathlib import Path

from support import DEADLINE_MS, EXECUTABLE, run_program

import viewcast
from viewcast_tools.local_site import TIMEOUT_S, LocalSite, wait_until


class AccessTest(unittest.TestCase):
    def setUp(self):
        self.key_directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="viewcast-")))
        self.token = self.replace_keys()
        names = ("tls_certificate", "tls_key", "token_file")
        table = '[http]\nlisten = "127.0.0.1:0"\nviewer_credential = "space/credentials/studio/viewer-lobby.pem"\n'
        table += "".join(f'{name} = "{self.key_directory / name}"\n' for name in names)
        self.site = self.enterContext(LocalSite(EXECUTABLE, deadline_ms=DEADLINE_MS, extra_configuration=table))
        self.port = int(self.site.gateway.wait_for_log(r"serves https://127.0.0.1:(\d+)")[1])

    def replace_keys(self):
        """From now on, self.context trusts only the new certificate. Returns the new token."""
        token = secrets.token_hex(32)
        (self.key_directory / "token_file").touch(mode=0o600)
        (self.key_directory / "token_file").write_text(token)
        command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
        run_program(*command.split(), "-out", "tls_certificate", "-keyout", "tls_key", cwd=self.key_directory)
        self.context = ssl.create_default_context(cafile=self.key_directory / "tls_certificate")
        return token

    def get_http_status(self, path, token, method="GET"):
        connection = http.client.HTTPSConnection("127.0.0.1", self.port, context=self.context)
        self.addCleanup(connection.close)
        connection.request(method, path, headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse().status

    def open_viewer_socket(self, token):
        """Returns once the gateway's hello, which names the site, has arrived."""
        connection = socket.create_connection(("127.0.0.1", self.port), timeout=TIMEOUT_S)
        connection = self.enterContext(self.context.wrap_socket(connection, server_hostname="127.0.0.1"))
        connection.sendall(
            "GET /api/viewer HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
            "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
            f"Sec-WebSocket-Protocol: viewcast, bearer.{token}\r\n\r\n".encode()
        )
        received = b""
        while b"studio" not in received:
            received += (chunk := connection.recv(4096))
            self.assertTrue(chunk, received)
        return connection

    def wait_for_close(self, connection):
        close_frame = b"\x88\x02\x03\xe9"
        # The pong keeps the server's idle timeout from closing the connection.
        pong_frame = b"\x8a\x80\0\0\0\0"

        def is_closed():
            try:
                connection.sendall(pong_frame)
                chunk = connection.recv(65536)
            except (ConnectionError, ssl.SSLError):
                return True
            return not chunk or chunk.endswith(close_frame)

        wait_until(is_closed, lambda: "the WebSocket is still open")

    def run_viewcast(self, *arguments):
        command = [EXECUTABLE, *arguments]
        return subprocess.run(command, cwd=self.site.directory, capture_output=True, text=True, check=False)

    def issue_guest_token(self, name, *options):
        self.site.run_command("credential", "issue", "space", "viewer", f"studio/{name}", *options)
        result = self.run_viewcast("credential", "link", self.site.get_credential(f"viewer-{name}"), "https://a.test")
        return result.stdout.strip().split("/#token=")[1]

    def test_a_reload_ends_the_old_token_its_sessions_and_the_old_certificate(self):
        connection = self.open_viewer_socket(self.token)
        new_token = self.replace_keys()
        self.site.gateway.process.send_signal(signal.SIGHUP)
        self.site.gateway.wait_for_log("reloaded")
        self.wait_for_close(connection)
        self.assertEqual([self.get_http_status("/metrics", token) for token in (self.token, new_token)], [401, 200])

    def test_check_and_reload_refuse_the_files_that_a_start_refuses(self):
        for name, expected in [("tls_key", "tls_key"), ("tls_certificate", "PEM cert"), ("token_file", "a token has")]:
            (self.key_directory / name).write_text("short")
            result = self.run_viewcast("gateway", "gateway.toml", "--check")
            self.assertEqual(result.returncode, 2)
            self.assertIn(expected, result.stderr)
            self.site.gateway.process.send_signal(signal.SIGHUP)
            self.site.gateway.wait_for_log(f"reload refused.*{expected}")
        self.assertEqual(self.get_http_status("/metrics", self.token), 200)
        self.replace_keys()  # A restart is requested only if every file can be read.
        self.site.run_command("credential", "revoke", "space", "gateway", "studio/0")
        self.site.run_command("credential", "issue", "space", "gateway", "studio/0")
        self.site.gateway.process.send_signal(signal.SIGHUP)
        self.site.gateway.wait_for_log("reload refused.*new credential.*needs a restart")

    def test_the_status_names_a_client_that_was_stopped_during_a_revocation(self):
        options = [
            "--token-file",
            self.key_directory / "token_file",
            "--ca-file",
            self.key_directory / "tls_certificate",
        ]

        def read_gateway():
            result = self.run_viewcast("status", f"https://127.0.0.1:{self.port}", "--json", *options)
            return json.loads(result.stdout)["gateways"][0]

        def wait_for_members(*members):
            expected = {
                "list_version": 2,
                "unconfirmed_members": list(members),
                "unconfirmed_member_count": len(members),
            }
            wait_until(lambda: read_gateway()["revocations"] == expected, lambda: str(read_gateway()))

        def open_camera(index):
            return viewcast.Publisher([self.site.address], self.site.get_credential(f"camera-{index}"))

        self.open_viewer_socket(self.token)
        self.enterContext(open_camera(0))
        with open_camera(1):
            self.site.gateway.wait_for_log("camera studio/1: connected")
        self.site.run_command("credential", "revoke", "space", "serial", "1123456789ABCDEF")
        wait_for_members("camera studio/1")
        with open_camera(1):
            wait_for_members()

    def test_a_guests_link_opens_only_the_viewer_until_it_is_revoked(self):
        token = self.issue_guest_token("guest", "--sites", "studio", "--expires", "1d")
        connection = self.open_viewer_socket(token)
        for path in ("/api/site", "/api/space", "/api/history", "/api/air", "/metrics"):
            self.assertEqual(self.get_http_status(path, token), 403)
        self.assertEqual(self.get_http_status("/api/air/on", token, "PUT"), 403)
        self.assertEqual(self.get_http_status("/api/viewer", token[:-8]), 401)
        self.site.run_command("credential", "revoke", "space", "viewer", "studio/guest")
        self.wait_for_close(connection)
        self.assertEqual(self.get_http_status("/api/viewer", token), 401)

    def test_the_credential_in_any_link_is_a_guests_and_ends_with_its_member(self):
        token = self.issue_guest_token("visitor")
        content = base64.urlsafe_b64decode(token.removeprefix("guest."))
        key = bytes.fromhex("302e020100300506032b657004220420") + content[:32]  # PKCS #8, as in RFC 8410.
        certificate = content[32 : 36 + int.from_bytes(content[34:36])]
        member_text = Path(self.site.get_credential("viewer-visitor")).read_text()
        path = self.key_directory / "extracted.pem"
        path.touch(mode=0o600)
        path.write_text(
            ssl.DER_cert_to_PEM_cert(key).replace("CERTIFICATE", "PRIVATE KEY")
            + ssl.DER_cert_to_PEM_cert(certificate)
            + member_text[member_text.rindex("-----BEGIN CERTIFICATE") :]
        )
        connection = self.open_viewer_socket(token)
        url, options = f"https://127.0.0.1:{self.port}", ("--token-file", self.key_directory / "token_file")
        self.site.run_command(
            "air", "off", url, *options, "--absent", "all", "--ca-file", self.key_directory / "tls_certificate"
        )
        camera = self.enterContext(viewcast.Publisher([self.site.address], self.site.get_credential("camera-0")))
        viewer = self.enterContext(viewcast.Viewer([self.site.address], path))
        viewer.set_ranking(["studio/0"])
        causes = []

        def is_refused():
            camera.publish_frame(b"hidden", capture_time_us=camera.get_time_us(), is_keyframe=True)
            for event in iter(viewer.poll_event, None):
                self.assertNotIsInstance(event, viewcast.Instant)
                if isinstance(event, viewcast.StreamStatus) and event.detail:
                    causes.append(event.detail.cause)
            return viewcast.Cause.OFF_AIR in causes

        wait_until(is_refused, lambda: causes)
        self.site.run_command("credential", "revoke", "space", "viewer", "studio/visitor")
        self.wait_for_close(connection)
        self.assertEqual(self.get_http_status("/api/viewer", token), 401)

    def test_revoking_a_name_after_a_restore_ends_a_credential_that_the_backup_lacks(self):
        space, backup = self.site.directory / "space", self.site.directory / "backup"
        self.issue_guest_token("critic", "--expires", "1d")
        self.site.run_command("credential", "revoke", "space", "viewer", "studio/critic")
        shutil.copytree(space, backup)
        lost_token = self.issue_guest_token("critic", "--expires", "1d")
        connection = self.open_viewer_socket(lost_token)
        space.rename(self.site.directory / "lost")
        backup.rename(space)
        self.site.run_command("credential", "revoke", "space", "viewer", "studio/critic")
        self.wait_for_close(connection)
        self.assertEqual(self.get_http_status("/api/viewer", lost_token), 401)
        self.open_viewer_socket(self.issue_guest_token("critic", "--expires", "1d"))

    def test_a_limited_viewer_gets_no_frame_of_another_site_or_after_its_expiry(self):
        self.site.run_command("credential", "issue", "space", "site", "wings")
        expiry_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=5)
        token = self.issue_guest_token("expired", "--expires", expiry_time.isoformat(timespec="seconds"))
        self.issue_guest_token("permitted", "--sites", "wings,studio", "--expires", "1h")
        self.issue_guest_token("excluded", "--sites", "wings")
        camera = self.enterContext(viewcast.Publisher([self.site.address], self.site.get_credential("camera-0")))
        viewers, causes, payloads = {}, {}, collections.defaultdict(set)
        for name in ("expired", "permitted", "excluded"):
            viewer = viewcast.Viewer([self.site.address], self.site.get_credential(f"viewer-{name}"))
            viewers[name] = self.enterContext(viewer)
            viewer.set_ranking(["studio/0"])

        def exchange_payload(payload):
            camera.publish_frame(payload, capture_time_us=camera.get_time_us(), is_keyframe=True)
            for name, viewer in viewers.items():
                for event in iter(viewer.poll_event, None):
                    if isinstance(event, viewcast.Instant):
                        payloads[name].update(bytes(frame.payload) for frame in event.frames)
                    elif isinstance(event, viewcast.StreamStatus) and event.detail:
                        causes[name] = event.detail.cause
            is_refused = causes.get("expired") == causes.get("excluded") == viewcast.Cause.NOT_PERMITTED
            return is_refused and payload in payloads["permitted"]

        for payload in (b"before", b"after", b"last"):
            wait_until(lambda payload=payload: exchange_payload(payload), lambda: str((causes, payloads)))
        self.assertEqual((payloads["expired"] - {b"before"}, payloads["excluded"]), (set(), set()))
        self.assertEqual(self.get_http_status("/api/viewer", token), 401)

    def test_an_empty_or_invalid_limit_issues_nothing(self):
        values = {"--sites": ["", ",", "unknown"], "--expires": ["", "0m", "2999-02-30T10:00Z", "2999-01-01T10:00"]}
        for option, texts in values.items():
            for text in texts:
                result = self.run_viewcast("credential", "issue", "space", "viewer", "studio/guest", option, text)
                self.assertEqual(result.returncode, 2, (option, text))
        self.assertNotIn("guest", self.run_viewcast("credential", "list", "space").stdout)
