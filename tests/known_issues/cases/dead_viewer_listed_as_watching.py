"""A viewer is killed.

Expected (monitoring.md): once the status says that it has stopped responding, it is not listed among the watchers.
"""

import time

from harness.browser import HTTP_PORT, start_studio
from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process, wait_for_precondition
from harness.clients import read_status
from harness.loopback_space import get_connection_options


def check_watchers():
    start_studio()
    viewer = start_process(
        [VIEWCAST, "viewer", *get_connection_options("a", "viewer-display"), "--stream", "a/0"], "viewer.log"
    )
    wait_for_precondition(lambda: read_status(HTTP_PORT)["watchers"], "a watcher")
    if not IS_CONTROL:
        viewer.kill()
    time.sleep(7)
    watchers = read_status(HTTP_PORT)["watchers"]
    return bool(watchers) == IS_CONTROL, "only a running viewer as a watcher after 7 s", watchers


run_case(check_watchers, expected_failure="intermittent")
