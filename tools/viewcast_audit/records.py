"""The records of a run: one JSON Lines file per process, in DIRECTORY/records/SITE/.

Every field whose name ends in `time_us` is written on the machine's CLOCK_MONOTONIC, and read as the time since the
first site's start. On separate machines, the samples of clock_sampler.py translate between the two.
"""

import bisect
import hashlib
import json
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .plan import SITES

Record = dict[str, Any]


def get_time_us() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC) // 1000


def sleep_until(time_us: int) -> None:
    time.sleep(max(0, time_us - get_time_us()) / 1e6)


def hash_payload(payload: bytes | bytearray | memoryview, *attributes: int) -> str:
    """`attributes` are the values that must arrive unchanged with `payload`."""
    digest = hashlib.sha256(payload)
    digest.update(repr(attributes).encode())
    return digest.hexdigest()[:24]


class Recorder:
    """Each record reaches the kernel before append_record returns, so it survives SIGKILL."""

    def __init__(self, directory: Path, site: str, name: str) -> None:
        path = directory / "records" / site / f"{name}.jsonl"
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("a", buffering=1)

    def append_record(self, event: str, **fields: object) -> None:
        self._file.write(json.dumps({"event": event, **fields}) + "\n")

    def append_unexpected_exit(self, name: str, exit_code: int | None) -> None:
        """Appends nothing if `exit_code` is None, which means that the process is running."""
        if exit_code is not None:
            self.append_record("unexpected_exit", time_us=get_time_us(), name=name, exit_code=exit_code)


@dataclass
class Run:
    frames: list[Record]
    viewers: dict[str, list[Record]]
    operations: list[Record]
    tracks: list[Record] = field(default_factory=list)
    subscribers: dict[str, list[Record]] = field(default_factory=dict)
    reliable_subscribers: dict[str, list[Record]] = field(default_factory=dict)
    clock_error_us: int = 0


def _read_file(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def _make_translator(samples: list[Record], start_time_us: int) -> Callable[[int], int]:
    times_us = [sample["time_us"] for sample in samples]

    def translate_time(time_us: int) -> int:
        offset_us = samples[max(0, bisect.bisect(times_us, time_us) - 1)]["offset_us"] if samples else 0
        return time_us + offset_us - start_time_us

    return translate_time


def read_run(directory: Path) -> Run:
    run = Run([], {}, [])
    start_time_us = _read_file(directory / "records" / SITES[0] / "operations.jsonl")[0]["time_us"]
    for site in SITES:
        files = {path.stem: _read_file(path) for path in (directory / "records" / site).glob("*.jsonl")}
        if "operations" not in files:
            raise FileNotFoundError(f"{directory}/records/{site}/operations.jsonl is missing")
        samples = files.pop("clock", [])
        # Two sites can each be off by half a round trip.
        run.clock_error_us = max([run.clock_error_us, *(sample["round_trip_us"] for sample in samples)])
        translate_time = _make_translator(samples, start_time_us)
        for name, records in sorted(files.items()):
            for record in records:
                record.update({key: translate_time(value) for key, value in record.items() if key.endswith("time_us")})
            if name.startswith("camera-"):
                run.frames += records
            elif name.startswith("viewer-"):
                run.viewers[name.removeprefix("viewer-").replace("-", "/")] = records
            elif name == "track":
                run.tracks += records
            elif name == "subscriber":
                run.subscribers[site] = records
            elif name == "reliable-subscriber":
                run.reliable_subscribers[site] = records
            else:
                run.operations += [record | {"site": site} for record in records]
    run.operations.sort(key=lambda record: record["time_us"])
    return run
