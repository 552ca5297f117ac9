"""Requests an edge's /healthz as a load balancer would, on a new TLS connection each time."""

import threading
import time
import urllib.error
from collections import Counter
from typing import Self

from show import Show

PROBE_PERIOD_S = 0.2


class HealthProbe:
    """Probes on a thread of its own, for as long as its context lasts."""

    def __init__(self, show: Show, edge_index: int) -> None:
        self.show = show
        self.edge_index = edge_index
        self.answer_counts: Counter[str] = Counter()  # By HTTP status, or "none".
        self.delay_counts: Counter[str] = Counter()  # By milliseconds.
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.run_probes)

    def __enter__(self) -> Self:
        self.thread.start()
        return self

    def __exit__(self, *_exception: object) -> None:
        self.stop_event.set()
        self.thread.join()

    def run_probes(self) -> None:
        while not self.stop_event.wait(PROBE_PERIOD_S):
            start_time_s = time.monotonic()
            self.answer_counts[self.request_status()] += 1
            self.delay_counts[str(round((time.monotonic() - start_time_s) * 1000))] += 1

    def request_status(self) -> str:
        try:
            self.show.fetch_text(self.edge_index, "/healthz")
        except urllib.error.HTTPError as error:
            return str(error.code)
        except OSError:
            return "none"
        return "200"
