"""An edge with TLS and tickets below the studio of single_studio.py."""

import base64
import http.client
import json
import os
import shutil
import ssl
import subprocess
import time
from pathlib import Path

from harness.case import (
    SOURCE_DIRECTORY,
    VIEWCAST,
    require_condition,
    require_programs,
    run_command,
    start_process,
    wait_until,
)
from harness.single_studio import start_gateway, write_bundles, write_file

EDGE_PORT = 8500
EDGE_URL = f"https://127.0.0.1:{EDGE_PORT}"
SHOW_NAME = "gala"
DRIVER_PATH = Path(__file__).resolve().with_name("profile_driver.cjs")


def create_edge_keys():
    curve = ["-pkeyopt", "ec_paramgen_curve:P-256"]
    run_command("openssl", "genpkey", "-algorithm", "EC", *curve, "-out", "shop.key")
    run_command("openssl", "pkey", "-in", "shop.key", "-pubout", "-out", "shop.pub")
    names = ["-subj", "/CN=localhost", "-addext", "subjectAltName=DNS:localhost,IP:127.0.0.1"]
    files = ["-keyout", "server.key", "-out", "server.pem"]
    run_command("openssl", "req", "-x509", "-newkey", "ec", *curve, "-noenc", "-days", 2, *names, *files)


def start_edge(revoked_text="", edge_keys="", site_keys="camera_count = 2"):
    create_edge_keys()
    write_file("revoked.txt", revoked_text)
    write_bundles(
        site_keys,
        f'[audience]\norigins = ["studio"]\nshow = "{SHOW_NAME}"\nticket_keys = ["shop.pub"]\n'
        'revoked_tickets = "revoked.txt"\n'
        f'[[edge_sites]]\nname = "eu"\nedges = ["127.0.0.1:7500"]\nurls = ["{EDGE_URL}"]\nuplink_mbps '
        f"= 1000\n{edge_keys}\n"
        f'[edge_sites.http]\nlisten = "127.0.0.1:{EDGE_PORT}"\n'
        f'tls_certificate = "{Path.cwd()}/server.pem"\ntls_key = "{Path.cwd()}/server.key"\n',
    )
    start_gateway()
    process = start_process([VIEWCAST, "edge", "bundles/edges/eu-edge-0/edge.toml"], "edge.log")

    def is_serving():
        try:
            return send_request("/healthz")[0] == 200
        except OSError:
            return False

    require_condition(wait_until(is_serving, 20), "the edge does not answer /healthz with 200")
    return process


def create_tls_context():
    return ssl.create_default_context(cafile="server.pem")


def send_request(path, headers=None, method="GET"):
    """Returns the status and the text."""
    connection = http.client.HTTPSConnection("127.0.0.1", EDGE_PORT, context=create_tls_context(), timeout=10)
    connection.request(method, path, headers=headers or {})
    response = connection.getresponse()
    result = response.status, response.read().decode(errors="replace").strip()
    connection.close()
    return result


def encode_base64url(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_ticket(header=None, **claims):
    """Returns an ES256 JSON Web Token. `claims` extend or replace valid ones."""
    claims = {"jti": "ticket-1", "aud": SHOW_NAME, "exp": int(time.time()) + 3600, **claims}
    parts = [header or {"alg": "ES256", "typ": "JWT"}, claims]
    text = ".".join(encode_base64url(json.dumps(part, ensure_ascii=False).encode()) for part in parts)
    command = ["openssl", "dgst", "-sha256", "-sign", "shop.key"]
    der = subprocess.run(command, input=text.encode(), capture_output=True, check=True).stdout
    numbers = der[4 : 4 + der[3]], der[6 + der[3] :]
    return f"{text}.{encode_base64url(b''.join(number[-32:].rjust(32, bytes(1)) for number in numbers))}"


def check_ticket(token):
    """Returns whether the edge admits `token`, and its answer. An admitted request without an upgrade gets 400."""
    status, text = send_request("/api/viewer", {"Authorization": f"Bearer {token}"})
    require_condition(status in (400, 401), f"unexpected answer {status}: {text}")
    return status == 400, text


def open_page(url, preferences=None):
    """Opens `url` in Chromium with a new profile. Returns the keys isConnected, notice and errors."""
    require_programs("chromium", "node")
    shutil.rmtree("profile", ignore_errors=True)
    write_file("profile/Default/Preferences", json.dumps(preferences or {}))
    environment = os.environ | {"NODE_PATH": f"{SOURCE_DIRECTORY}/web/node_modules", "HOME": str(Path.cwd())}
    result = run_command("node", DRIVER_PATH, shutil.which("chromium"), "profile", url, 20_000, env=environment)
    return json.loads(result.stdout)
