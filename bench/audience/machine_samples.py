"""Samples of one machine's counters, from which summarize_machines.py computes where its time went."""

import os
import re
from collections.abc import Iterable
from pathlib import Path

Sample = dict[str, float]

CPU_STATES = ("user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen")  # The columns of /proc/stat.
EDGE_METRICS = ("viewers", "limited_viewers", "depth", "parent_changes_total", "refused_tracks", "sent_bytes_total")


def read_machine_sample(process_ids: Iterable[int]) -> Sample:
    """Returns cumulative core-seconds of the machine and of the given processes, and cumulative network counts."""
    tick_s = 1 / os.sysconf("SC_CLK_TCK")
    tick_counts = Path("/proc/stat").read_text().split()[1:]
    sample = {state: int(count) * tick_s for state, count in zip(CPU_STATES, tick_counts, strict=False)}
    fields = [Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split() for process_id in process_ids]
    sample["own_user"] = sum(int(row[11]) for row in fields) * tick_s
    sample["own_system"] = sum(int(row[12]) for row in fields) * tick_s
    rows = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    counts = {
        names[0] + name: float(value)
        for names, values in zip(rows[::2], rows[1::2], strict=True)
        for name, value in zip(names[1:], values[1:], strict=True)
    }
    return sample | {name: counts[name] for name in ("Tcp:OutSegs", "Tcp:RetransSegs", "Udp:RcvbufErrors")}


def parse_edge_sample(metrics: str) -> Sample:
    return {
        name: sum(map(float, re.findall(rf"^viewcast_edge_{name}(?:{{.*}})? (\S+)", metrics, re.MULTILINE)))
        for name in EDGE_METRICS
    }
