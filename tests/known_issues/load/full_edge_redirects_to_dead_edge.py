"""A full edge redirects the link's page to an edge that has been dead for seconds.

Edge 0 is at max_viewers, edge 1 is killed, and edge 2 has room. docs/public-show.md: "A link needs its own edge only
until the page has loaded", and the page "tries another edge". The test follows redirections as a browser does, and
counts the loads that end without the page. The control leaves edge 1 running.
"""

import signal
import time

from harness.case import IS_CONTROL, run_case, wait_for_precondition
from harness.public_show import CORES, EdgePlan, Show, ShowPlan

LOAD_COUNT = 40


def load_page(show):
    status_code, _, location = show.fetch_path(0, "/")
    for _ in range(5):
        if location is None:
            break
        index = next(index for index, url in enumerate(show.edge_urls) if location.startswith(url))
        status_code, _, location = show.fetch_path(index, location.removeprefix(show.edge_urls[index]))
    return status_code == 200


def run_show():
    with Show(ShowPlan([EdgePlan(max_viewers=10), EdgePlan(), EdgePlan()])) as show:
        show.start_all()
        start_time = time.monotonic() + 1
        show.start_audience(100, [0], (start_time, start_time + 12), (start_time, start_time + 100), CORES[-1:])
        time.sleep(20)
        if not IS_CONTROL:
            show.send_signal("edge1", signal.SIGKILL)
        time.sleep(12)  # Longer than the session timeout between the edges.
        show.start_audience(30, [0], (time.monotonic(), time.monotonic() + 30), (0, start_time + 100), CORES[-1:])
        wait_for_precondition(lambda: show.fetch_path(0, "/healthz")[0] == 503, "edge 0 is full", 30)
        failure_count = sum(not load_page(show) for _ in range(LOAD_COUNT))
    return (
        failure_count <= 0,
        "the page",
        (f"{failure_count} of {LOAD_COUNT} loads of the live edge's link ended without the page (limit: 0)"),
    )


run_case(run_show, expected_failure="intermittent")
