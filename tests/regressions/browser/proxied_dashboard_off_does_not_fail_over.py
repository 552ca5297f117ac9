"""Behind nginx, the dashboard's own gateway crashes, and the operator clicks "off" before the next poll.

Expected: the command goes to the sibling, as it does without a proxy, and the site is off the air.
"""

import json
import time
from pathlib import Path

from harness.browser import HTTP_PORT, Page, format_http_table
from harness.case import (
    IS_CONTROL,
    require_programs,
    run_case,
    run_viewcast,
    start_process,
    wait_for_precondition,
    wait_until,
)
from harness.loopback_space import TIME_TABLE, create_space, start_gateway

ADDRESSES = ["127.0.0.1:7400", "127.0.0.1:7401"]
PROXY_URL = "http://127.0.0.1:8080"
TOKEN = "0123456789abcdef0123456789abcdef"


def start_proxy():
    locations = "".join(
        f"location /gw{index}/ {{ proxy_pass http://127.0.0.1:{HTTP_PORT + index}/; proxy_http_version 1.1;"
        "proxy_set_header Host $http_host; proxy_set_header Upgrade $http_upgrade;"
        "proxy_set_header Connection upgrade; proxy_set_header X-Forwarded-For $remote_addr; }"
        for index in range(2)
    )
    paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    Path("nginx.conf").write_text(
        "user root; daemon off; master_process off; pid nginx.pid; error_log stderr; events {}"
        f"http {{ access_log off; {paths} server {{ listen 127.0.0.1:8080; {locations} }} }}"
    )
    start_process(["nginx", "-e", "stderr", "-p", Path.cwd(), "-c", "nginx.conf"], "nginx.log")


def read_status(url):
    output = run_viewcast("status", url, "--token-file", "token", "--json", check=False).stdout
    return json.loads(output)["gateways"][0] if output else {}


def check():
    require_programs("nginx")
    urls = [f"http://127.0.0.1:{HTTP_PORT + index}" if IS_CONTROL else f"{PROXY_URL}/gw{index}" for index in range(2)]
    create_space(["a"])
    Path("token").touch(0o600)
    Path("token").write_text(TOKEN)
    keys = f'token_file = "token"\nsite_urls = {urls}\nallowed_origins = ["{PROXY_URL}"]\n'
    gateways = [
        start_gateway(
            "a", index, address, f"gateways = {ADDRESSES}", TIME_TABLE + format_http_table(HTTP_PORT + index) + keys
        )
        for index, address in enumerate(ADDRESSES)
    ]
    start_proxy()
    wait_for_precondition(lambda: all(map(read_status, urls)), "the gateways")
    page = Page(f"{urls[0]}/dashboard#token={TOKEN}")
    page.call_method("waitForSelector", "text=a is on the air")
    page.call_method("waitForResponse", "**/api/history")
    time.sleep(0.1)
    gateways[0].kill()
    gateways[0].wait()
    page.call_method("dispatchEvent", 'button[data-key="api/air/off"]', "click")
    is_off_air = wait_until(lambda: read_status(urls[1]).get("is_off_air"), 6)
    result = page.call_method("textContent", "#air-result")
    return is_off_air, "the sibling to be off the air", f"is_off_air = {is_off_air}; the page says: {result}"


run_case(check)
