#!/usr/bin/python3
"""Measures when three studios play the clicks of one piece, while each studio's active gateway is killed in turn.

Two measurements run at once:

- `audio receive` writes to a socket at each site. The times of the reads date each click on the true clock, which is
  compared with the time that `music play --at` stated.
- `audio receive --device` at each site, and the viewer page in Chromium at lon, play on the channels of one PulseAudio
  null sink. Its recording compares them at the output, where they share a sample clock. The page and syd join late.

It needs the Debian packages chromium, libasound2-plugins, pulseaudio and pulseaudio-utils.
"""

import argparse
import socket
import subprocess
import sys
import threading
import time
import wave
from pathlib import Path

import numpy as np
import numpy.typing as npt

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from viewcast_tools.emulated_space import SITE_NAMES, EmulatedSpace
from viewcast_tools.local_site import wait_until

SAMPLES_PER_SECOND = 48_000
CLICK_PERIOD_S = 0.5
OUTPUT_NAMES = (*SITE_NAMES, "page")
CHANNEL_NAMES = ("front-left", "front-right", "rear-left", "rear-right")
Times = npt.NDArray[np.float64]


def write_clicks(path: Path, duration_s: float) -> None:
    """A click is 10 ms of 2 kHz, which starts at its peak. The file's rate is 44.1 kHz."""
    time_s = np.arange(round(44_100 * duration_s)) / 44_100
    samples = 20_000 * np.cos(2 * np.pi * 2000 * time_s) * (time_s % CLICK_PERIOD_S < 0.01)
    with wave.open(str(path), "wb") as file:
        file.setparams((1, 2, 44_100, 0, "NONE", ""))
        file.writeframes(samples.astype("<i2").tobytes())


def find_clicks(samples: npt.NDArray[np.int16]) -> Times:
    indexes = np.flatnonzero(np.abs(samples.astype(int)) > 8000)
    return np.asarray(
        indexes[np.diff(indexes, prepend=-SAMPLES_PER_SECOND) > SAMPLES_PER_SECOND / 10] / SAMPLES_PER_SECOND
    )


class SocketReceiver(threading.Thread):
    def __init__(self, space: EmulatedSpace, site: str) -> None:
        super().__init__(daemon=True)
        self.reader, writer = socket.socketpair()
        with writer:
            space.start_client(site, "audio receive", "viewer-lobby", "--track=*/music", "--channels=1", stdout=writer)
        self.data = bytearray()
        self.start_time_s = float("inf")  # Of sample 0. No sample is written before its time.
        self.start()

    def run(self) -> None:
        while chunk := self.reader.recv(1 << 16):
            self.data += chunk
            self.start_time_s = min(self.start_time_s, time.time() - len(self.data) / 2 / SAMPLES_PER_SECOND)

    def list_click_times(self) -> Times:
        data = bytes(self.data)
        return self.start_time_s + find_clicks(np.frombuffer(data, "<i2", len(data) // 2))


def start_sound_server(space: EmulatedSpace) -> dict[str, str]:
    """Returns its clients' environment. It has a sink for each of OUTPUT_NAMES, and records them to `recording`."""
    path = space.directory / "sound-server"
    modules = [f"module-null-sink sink_name=all rate=48000 channels=4 channel_map={','.join(CHANNEL_NAMES)}"]
    modules += [
        f"module-remap-sink sink_name={name} master=all channel_map=mono master_channel_map={channel} remix=no"
        " channels=1"
        for name, channel in zip(OUTPUT_NAMES, CHANNEL_NAMES, strict=True)
    ]
    modules.append(f"module-native-protocol-unix auth-anonymous=1 socket={path}")
    environment = {
        "HOME": str(space.directory),
        "XDG_RUNTIME_DIR": str(space.directory),
        "PULSE_SERVER": f"unix:{path}",
    }
    server = space.start_process(
        ["pulseaudio", "-n", "--exit-idle-time=-1", *[f"--load={module}" for module in modules]], environment
    )
    wait_until(path.exists, server.read_log)
    options = (
        f"--device=all.monitor --rate=48000 --channels=4 --channel-map={','.join(CHANNEL_NAMES)} --latency-msec=10"
    )
    with (space.directory / "recording").open("wb") as recording:
        space.start_process(["parec", *options.split()], environment, stdout=recording)
    return environment


def start_output(space: EmulatedSpace, name: str, environment: dict[str, str]) -> None:
    environment = {**environment, "PULSE_SINK": name}
    if name != "page":
        space.start_client(
            name, "audio receive", "viewer-lobby", "--track=*/music", "--device=pulse", environment=environment
        )
        return
    options = "--headless=new --no-sandbox --enable-unsafe-swiftshader --window-size=320,240 --user-data-dir=profile"
    options += " --autoplay-policy=no-user-gesture-required --disable-background-networking --no-first-run"
    only_loopback = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"
    browser = space.start_process(
        ["chromium", *options.split(), only_loopback, f"{space.page_url}?sound=on&panels=none"], environment
    )
    space.callback(browser.process.wait)
    space.callback(browser.process.terminate)


def print_errors(label: str, times_s: Times, expected_times_s: Times) -> None:
    """Counts the missing clicks from the first that was heard."""
    if len(times_s) == 0:
        print(f"{label}: silent")
        return
    indexes = np.abs(times_s[:, None] - expected_times_s).argmin(axis=1)
    errors_ms = 1000 * (times_s - expected_times_s[indexes])
    missing_count = len(expected_times_s) - indexes[0] - len(set(indexes))
    print(
        f"{label}: {len(times_s)} clicks, {missing_count} missing; error in ms: median {np.median(errors_ms):+.2f}, "
        f"from {errors_ms.min():+.2f} to {errors_ms.max():+.2f}"
    )


def run_measurement(space: EmulatedSpace, duration_s: float) -> None:
    write_clicks(space.directory / "clicks.wav", duration_s)
    environment = start_sound_server(space)
    player = space.start_client("nyc", "music serve", "track-music", "clicks.wav", "--listen=127.0.0.1:0")
    address = player.wait_for_log(r"listens on (\S+),")[1]
    receivers = {site: SocketReceiver(space, site) for site in SITE_NAMES}
    for name in OUTPUT_NAMES[:2]:
        start_output(space, name, environment)
    time.sleep(4)
    start_time_s = time.time() + 1
    subprocess.run(
        [space.executable, "music", "play", f"--player={address}", f"--at={start_time_s}"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    time.sleep(2)
    for name in OUTPUT_NAMES[2:]:
        start_output(space, name, environment)
    for site in SITE_NAMES:
        time.sleep(duration_s / 4)
        space.kill_active_gateway(site)
    time.sleep(start_time_s + duration_s + 1 - time.time())
    for site, receiver in receivers.items():
        print_errors(
            f"{site}, against the stated time",
            receiver.list_click_times(),
            start_time_s + np.arange(0, duration_s, CLICK_PERIOD_S),
        )
    data = (space.directory / "recording").read_bytes()
    clicks = [find_clicks(channel) for channel in np.frombuffer(data, "<i2", len(data) // 8 * 4).reshape(-1, 4).T]
    for name, times_s in list(zip(OUTPUT_NAMES, clicks, strict=True))[1:]:
        print_errors(f"{name}, at the output against nyc's", times_s, clicks[0])
    for log in sorted(space.directory.glob("process-*.log")):
        print(
            *[line for line in log.read_text().splitlines(keepends=True) if line.startswith("warning")], sep="", end=""
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--executable", type=Path, default=Path("build/viewcast"))
    parser.add_argument("--duration-s", type=float, default=40)
    parser.add_argument("--clock-error-ms", type=float, default=2, help="of each site's time reference; 0 for none")
    parser.add_argument("--loss-percent", type=float, default=1)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with EmulatedSpace(
        options.executable.resolve(), 300, options.clock_error_ms or None, options.seed, options.loss_percent
    ) as space:
        run_measurement(space, options.duration_s)


if __name__ == "__main__":
    main()
