"""A headless browser, and a studio that serves the pages."""

import json
import os
import shutil
import subprocess

from harness.case import (
    BUILD_DIRECTORY,
    HARNESS_DIRECTORY,
    SOURCE_DIRECTORY,
    VIEWCAST,
    MissingDependencyError,
    require_condition,
    require_programs,
    run_viewcast,
    start_process,
    wait_for_precondition,
)
from harness.loopback_space import (
    GATEWAY_ADDRESS,
    TIME_TABLE,
    create_space,
    format_camera_ring,
    get_connection_options,
    get_credential,
    start_gateway,
)

HTTP_PORT = 8400
STUDIO_URL = f"http://127.0.0.1:{HTTP_PORT}"


def format_http_table(port=HTTP_PORT):
    return f'[http]\nlisten = "127.0.0.1:{port}"\nviewer_credential = "{get_credential("a", "viewer-display")}"\n'


def start_studio(camera_count=2, image_height=120, deadline_ms=2000):
    """Starts the site "a", whose cameras film a figure from a ring. Returns the cameras' processes."""
    create_space(["a"], camera_count)
    tables = (
        f"{TIME_TABLE}{format_http_table()}[space]\ndeadline_ms = {deadline_ms}\n{format_camera_ring(camera_count)}"
    )
    start_gateway("a", 0, GATEWAY_ADDRESS, tables=tables)
    wait_for_precondition(lambda: run_viewcast("status", STUDIO_URL, "--json", check=False).stdout, "the gateway")
    figure_options = ["--figure", "--layout", "a-0.toml", "--image-height", image_height]
    return [
        start_process(
            [VIEWCAST, "camera", *get_connection_options("a", f"camera-{index}"), *figure_options], "camera.log"
        )
        for index in range(camera_count)
    ]


class Page:
    def __init__(self, url, browser_program="chromium"):
        if not (BUILD_DIRECTORY / "web/assets").exists():
            raise MissingDependencyError("needs a build with VIEWCAST_BUILD_WEB")
        require_programs("node", browser_program)
        command = ["node", HARNESS_DIRECTORY / "page_driver.cjs", shutil.which(browser_program)]
        environment = os.environ | {"NODE_PATH": f"{SOURCE_DIRECTORY}/web/node_modules"}
        self._driver = subprocess.Popen(
            command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.call_method("goto", url)

    def call_method(self, name, *arguments):
        """Calls a method of Playwright's Page, and returns its result."""
        print(json.dumps([name, arguments]), file=self._driver.stdin, flush=True)
        line = self._driver.stdout.readline()
        require_condition(line, f"page.{name}{arguments} failed")
        return json.loads(line)
