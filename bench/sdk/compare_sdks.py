"""Prints a table of latency and throughput through each SDK. The SDKs take turns, each with a fresh gateway.

The modes csharp, gstreamer, windows and aarch64 need the ./run command of that name first.
"""

import argparse
import os
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from viewcast_tools.local_site import LocalSite

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
# Frames a second and frames in flight.
LATENCY_LOAD = (30, 1)
THROUGHPUT_WINDOW = 4
# A space runs at 1,000 frames a second at most, and a gateway admits 3.6 Gbps to a new viewer.
MAX_FRAMES_PER_SECOND = 1000
MAX_BYTES_PER_SECOND = 400_000_000


def measure_latencies_us(build: Path, mode: str, size: int, load: tuple[int, int], duration_s: int) -> list[int]:
    program: list[str | Path] = [build / "sdk_bench"]
    numbers = [size, load[1], duration_s]
    if mode.startswith("python"):
        program = [sys.executable, SOURCE_DIRECTORY / "bench/sdk/sdk_bench.py"]
    elif mode == "gstreamer":
        program = [sys.executable, SOURCE_DIRECTORY / "bench/sdk/gstreamer_bench.py"]
        numbers.append(load[0])
    elif mode == "csharp":
        program = [SOURCE_DIRECTORY / "scripts/dotnet.sh", build / "csharp/bin/SdkBench/release/SdkBench.dll"]
    elif mode in ("windows", "aarch64"):
        program, mode = [SOURCE_DIRECTORY / "scripts/cross/emulate.sh", build / mode / "sdk_bench"], "c"
    environment = os.environ | {"LD_LIBRARY_PATH": str(build), "PYTHONPATH": str(SOURCE_DIRECTORY / "bindings/python")}
    environment.setdefault("GST_PLUGIN_PATH", str(build / "gstreamer/plugins"))
    with LocalSite(build / "viewcast", frames_per_second=load[0]) as site:
        program += [mode, site.address, site.get_credential("camera-0"), site.get_credential("viewer-lobby")]
        output = subprocess.check_output([*program, *map(str, numbers)], env=environment)
    return [int(line) for line in output.split()]


def format_spread(values: list[float], digit_count: int) -> str:
    return "{:.{n}f} ({:.{n}f}-{:.{n}f})".format(statistics.median(values), min(values), max(values), n=digit_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=SOURCE_DIRECTORY / "build")
    parser.add_argument("--modes", nargs="+", default=["c", "cpp", "python", "python-busy", "python-busy-tuned"])
    parser.add_argument("--sizes", nargs="+", type=int, default=[1000, 1_000_000, 8_000_000])
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--duration-s", type=int, default=1)
    options = parser.parse_args()
    build = options.build_directory.resolve()
    print("| Frame, bytes | SDK | Median latency, ms | Frames a second | Mbps |\n| --- | --- | --- | --- | --- |")
    for size in options.sizes:
        throughput_load = (min(MAX_FRAMES_PER_SECOND, MAX_BYTES_PER_SECOND // size), THROUGHPUT_WINDOW)
        latencies_ms, rates = defaultdict(list), defaultdict(list)
        for mode in options.modes * options.repeat_count:
            latencies_us = measure_latencies_us(build, mode, size, LATENCY_LOAD, options.duration_s)
            latencies_ms[mode].append(statistics.median(latencies_us) / 1000)
            frame_count = len(measure_latencies_us(build, mode, size, throughput_load, options.duration_s))
            rates[mode].append(frame_count / options.duration_s)
        for mode in options.modes:
            columns = [format_spread(latencies_ms[mode], 2), format_spread(rates[mode], 0)]
            mbps = statistics.median(rates[mode]) * size * 8e-6
            print(f"| {size:,} | {mode} | {' | '.join(columns)} | {mbps:,.0f} |", flush=True)


if __name__ == "__main__":
    main()
