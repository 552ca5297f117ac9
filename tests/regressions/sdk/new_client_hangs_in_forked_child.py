"""A Python program creates a viewer, and then starts a multiprocessing worker that creates a viewer of its own.

Expected: every worker connects, since it uses no inherited handle. The control forks once the parent has connected.
"""

import multiprocessing
import time

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case
from harness.loopback_space import GATEWAY_ADDRESS, get_credential, start_single_site

DURATION_S, WORKER_TIMEOUT_S = 20, 8


def create_viewer():
    return viewcast.Viewer([GATEWAY_ADDRESS], get_credential("a", "viewer-display"))


def wait_for_connection(viewer):
    while not viewer.get_status().is_connected:
        time.sleep(0.002)


def run_worker():
    with create_viewer() as viewer:
        wait_for_connection(viewer)


def check_workers():
    start_single_site()
    time.sleep(2)
    worker_count, exit_code = 0, 0
    end_time = time.monotonic() + DURATION_S
    while exit_code == 0 and time.monotonic() < end_time:
        with create_viewer() as viewer:
            if IS_CONTROL:
                wait_for_connection(viewer)
            worker = multiprocessing.get_context("fork").Process(target=run_worker)
            worker.start()
            worker.join(WORKER_TIMEOUT_S)
        worker_count, exit_code = worker_count + 1, worker.exitcode
    require_condition(exit_code in (0, None), f"a worker exited with {exit_code}")
    actual = f"{worker_count} that did" if exit_code == 0 else f"a hang of worker {worker_count}"
    return exit_code == 0, f"that each worker connects within {WORKER_TIMEOUT_S} s", actual


run_case(check_workers)
