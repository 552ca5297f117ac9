"""Runs the edges, and applies the faults that the plan aims at them."""

import contextlib
import signal
import subprocess

from . import plan
from .records import Recorder, get_time_us, sleep_until
from .space import Space

_FAULT_DURATION_US = 1_200_000
_FAULT_INTERVAL_US = 3 * plan.SECOND_US
_DRAIN_TIMEOUT_S = 11  # docs/public-show.md allows 10 s.
_SIGNALS = {"crash_edge": signal.SIGKILL, "pause_edge": signal.SIGSTOP, "stop_edge": signal.SIGTERM}


class EdgeRunner(contextlib.ExitStack):
    """Leaving the context kills every edge."""

    def __init__(self, space: Space, recorder: Recorder) -> None:
        super().__init__()
        self._space = space
        self._recorder = recorder
        self._edges: dict[int, subprocess.Popen[bytes]] = {}

    def start_edges(self) -> None:
        for index in plan.EDGE_INDEXES:
            self._start_edge(index)

    def _start_edge(self, index: int) -> None:
        with self._space.get_edge_path(index, ".log").open("ab") as log:
            arguments = (self._space.executable, "edge", self._space.get_edge_path(index, ".toml"))
            self._edges[index] = self.enter_context(subprocess.Popen(arguments, stdout=log, stderr=log))
        self.callback(self._edges[index].kill)

    def record_unexpected_exits(self) -> None:
        for index, edge in self._edges.items():
            self._recorder.append_unexpected_exit(f"edge {index}", edge.poll())

    def apply_fault(self, kind: str) -> None:
        """The fault hits each edge in turn, because a spectator selects its edge itself."""
        start_time_us = get_time_us()
        for index, edge in list(self._edges.items()):
            sleep_until(start_time_us + index * _FAULT_INTERVAL_US)
            self.record_unexpected_exits()
            time_us = get_time_us()
            self._recorder.append_record("edge_fault", time_us=time_us, kind=kind)
            edge.send_signal(_SIGNALS[kind])
            sleep_until(time_us + _FAULT_DURATION_US)
            if kind == "pause_edge":
                edge.send_signal(signal.SIGCONT)
            else:
                edge.wait(_DRAIN_TIMEOUT_S)
                self._start_edge(index)
