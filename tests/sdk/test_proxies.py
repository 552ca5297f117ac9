"""The configurations of docs/proxies.md, with a real gateway behind nginx and Caddy. Every address is loopback."""

import http.client
import json
import os
import re
import secrets
import socket
import ssl
import tempfile
import unittest
from pathlib import Path

from support import DEADLINE_MS, EXECUTABLE, SOURCE_DIRECTORY, run_program

from viewcast_tools.local_site import TIMEOUT_S, LocalSite, wait_until

INSIDE_IP = "127.0.0.5"
OUTSIDE_IP = "127.0.9.5"
# It includes the proxy's address.
LOCAL_NETWORKS = 'local_networks = ["127.0.0.0/24"]\n'


class ProxyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="viewcast-")))
        self.token = secrets.token_hex(32)
        (self.directory / "token").touch(mode=0o600)
        (self.directory / "token").write_text(self.token)
        command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=DNS:localhost"
        run_program(*command.split(), "-out", "studio.crt", "-keyout", "studio.key", cwd=self.directory)
        self.gateway_port = 0
        # While this socket is bound, only a listener that names the port can get it.
        reservation = self.enterContext(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        self.proxy_port = reservation.getsockname()[1]

    def read_example(self, language: str) -> str:
        text = (SOURCE_DIRECTORY / "docs/proxies.md").read_text().split(f"```{language}\n")[1].split("```")[0]
        replacements = {
            "listen 8443": f"listen 127.0.0.1:{self.proxy_port}",
            "8443": str(self.proxy_port),
            "7480": str(self.gateway_port),
            "studio.example.org": "localhost",
            "/etc/ssl": str(self.directory),
            '"token"': f'"{self.directory}/token"',
        }
        return re.sub("|".join(replacements), lambda match: replacements[match[0]], text)

    def start_gateway(self, *omitted_keys: str) -> None:
        lines = [line for line in self.read_example("toml").splitlines() if not line.startswith(omitted_keys)]
        lines.append('viewer_credential = "space/credentials/studio/viewer-lobby.pem"')
        environment = os.environ | dict.fromkeys(("XDG_CONFIG_HOME", "XDG_DATA_HOME"), str(self.directory))
        self.site = self.enterContext(
            LocalSite(EXECUTABLE, 30, DEADLINE_MS, environment, "\n".join(lines), site_configuration=LOCAL_NETWORKS)
        )
        self.gateway_port = int(self.site.gateway.wait_for_log(r"serves http://127.0.0.1:(\d+)")[1])

    def start_proxy(self, *arguments: str) -> None:
        proxy = self.site.start_process(list(arguments))

        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.proxy_port)) == 0

        wait_until(is_listening, proxy.read_log)

    def start_nginx(self, server_block: str) -> None:
        paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (self.site.directory / "nginx.conf").write_text(
            f"daemon off; master_process off; pid pid; events {{}} http {{ access_log off; {paths} {server_block} }}"
        )
        self.start_proxy("/usr/sbin/nginx", "-e", "stderr", "-p", str(self.site.directory), "-c", "nginx.conf")

    def start_caddy(self) -> None:
        options = "{\nadmin off\nauto_https off\ndefault_bind 127.0.0.1\nservers {\nprotocols h1 h2\n}\n}\n"
        (self.site.directory / "Caddyfile").write_text(options + self.read_example("caddyfile"))
        self.start_proxy("caddy", "run")

    def send_request(
        self, method: str, path: str, headers: dict[str, str], client_ip: str = OUTSIDE_IP
    ) -> http.client.HTTPResponse:
        context = ssl.create_default_context(cafile=self.directory / "studio.crt")
        connection = http.client.HTTPSConnection(
            "localhost", self.proxy_port, timeout=TIMEOUT_S, source_address=(client_ip, 0), context=context
        )
        self.addCleanup(connection.close)
        connection.request(method, path, headers=headers)
        return connection.getresponse()

    def count_viewers(self) -> tuple[int, int]:
        """Returns the numbers of inside and outside viewers."""
        status = json.load(self.send_request("GET", "/api/site", {"Authorization": f"Bearer {self.token}"}))
        locations = [viewer["is_outside"] for viewer in status["gateways"][0]["viewers"]]
        return locations.count(False), locations.count(True)

    def connect_viewer(self, client_ip: str, expected_counts: tuple[int, int], claimed_ip: str = "") -> None:
        headers = {
            "Connection": "Upgrade",
            "Upgrade": "websocket",
            "Origin": f"https://localhost:{self.proxy_port}",
            "Sec-WebSocket-Version": "13",
            "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA==",
            "Sec-WebSocket-Protocol": f"viewcast, bearer.{self.token}",
        } | ({"X-Forwarded-For": claimed_ip} if claimed_ip else {})
        self.assertEqual(self.send_request("GET", "/api/viewer", headers, client_ip).status, 101)
        wait_until(lambda: self.count_viewers() == expected_counts, lambda: str(self.count_viewers()))

    def check_trusted_proxy(self) -> None:
        self.assertEqual(self.send_request("PUT", "/api/air/on", {}, INSIDE_IP).status, 401)
        self.connect_viewer(INSIDE_IP, (1, 0))
        self.connect_viewer(OUTSIDE_IP, (1, 1))
        self.connect_viewer(OUTSIDE_IP, (1, 2), claimed_ip=INSIDE_IP)

    def test_nginx_states_each_clients_address(self) -> None:
        self.start_gateway()
        self.start_nginx(self.read_example("nginx"))
        self.check_trusted_proxy()

    def test_caddy_states_each_clients_address(self) -> None:
        self.start_gateway()
        self.start_caddy()
        self.check_trusted_proxy()

    def test_a_viewer_behind_an_untrusted_proxy_is_outside(self) -> None:
        self.start_gateway("trusted_proxies")
        self.start_nginx(self.read_example("nginx"))
        self.connect_viewer(INSIDE_IP, (0, 1))
        self.site.gateway.wait_for_log("proxy at 127.0.0.1 .* http.trusted_proxies")

    def test_a_bare_proxy_pass_does_not_open_a_listener_without_a_token(self) -> None:
        self.start_gateway("trusted_proxies", "token_file")
        self.start_nginx(re.sub(r"proxy_(set_header|http_version) .*", "", self.read_example("nginx")))
        for method, path in [("PUT", "/api/air/on"), ("GET", "/api/site"), ("GET", "/api/viewer")]:
            response = self.send_request(method, path, {})
            self.assertEqual(response.status, 401)
            self.assertIn(b"http.token_file", response.read())
