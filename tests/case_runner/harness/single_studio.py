"""One bundled studio with one gateway, its music player, and the image files of a camera."""

import json
import re
import struct
import zlib
from pathlib import Path

from harness.case import (
    VIEWCAST,
    require_condition,
    require_programs,
    run_command,
    run_viewcast,
    start_process,
    wait_until,
)

GATEWAY_ADDRESS = "127.0.0.1:7400"


def run_ffmpeg(*arguments):
    require_programs("ffmpeg")
    return run_command("ffmpeg", "-nostdin", "-v", "error", "-y", *arguments)


def read_log(name):
    return Path(f"{name}.log").read_text(errors="replace")


def wait_for_log(name, pattern, timeout_s=20):
    match = wait_until(lambda: re.search(pattern, read_log(name)), timeout_s)
    require_condition(match, f"{name}.log has no {pattern!r} after {timeout_s} s: {read_log(name)}")
    return match


def write_bundles(site_keys="camera_count = 2", other_tables="", deadline_ms=1000):
    """Writes the bundles of the site "studio"."""
    Path("space.toml").write_text(
        f"[space]\ndeadline_ms = {deadline_ms}\n[time]\nwall_clock_error_ms = 1\n"
        f'[[sites]]\nname = "studio"\ngateways = ["{GATEWAY_ADDRESS}"]\npublic_addresses = ["{GATEWAY_ADDRESS}"]\n'
        'uplink_mbps = 200\ndownlink_mbps = 200\nstarts_off_air = false\nviewers = ["lobby", "recorder"]\n'
        f'tracks = ["music", "cues", "recorder", "take", "voice"]\n{site_keys}\n{other_tables}\n'
    )
    run_viewcast("bundle", "space.toml")


def start_gateway():
    path = Path("bundles/gateways/studio-gateway-0/gateway.toml")
    path.write_text(path.read_text().replace("/var/lib/viewcast/", "").replace("/var/lib/viewcast", "."))
    process = start_process([VIEWCAST, "gateway", path], "gateway.log")
    wait_for_log("gateway", "listens on")
    return process


def get_credential(name):
    return f"bundles/clients/studio/{name}/credential.pem"


def get_connection_options(name):
    return ["--gateway", GATEWAY_ADDRESS, "--credential", get_credential(name)]


def write_tone(path, duration_s, *options, frequency_hz=440, sample_rate=44100, channel_count=2):
    source = f"sine={frequency_hz}:sample_rate={sample_rate}:duration={duration_s}"
    run_ffmpeg("-f", "lavfi", "-i", source, "-ac", channel_count, *options, path)


def start_player(*paths):
    options = [*get_connection_options("track-music"), "--viewer-credential", get_credential("viewer-lobby")]
    process = start_process([VIEWCAST, "music", "serve", *paths, *options], "player.log")
    wait_for_log("player", "listens on")
    return process


def load_piece(selector):
    """Returns the duration in seconds, or None after a refusal, and the command's text."""
    result = run_viewcast("music", "load", "--", selector, check=False)
    match = re.search(r" of (\d+):(\d+\.\d)", result.stdout) if result.returncode == 0 else None
    return (60 * int(match[1]) + float(match[2]) if match else None), (result.stdout + result.stderr).strip()


def encode_png(width, rows, bit_depth, color_type):
    header = struct.pack(">IIBBBBB", width, len(rows), bit_depth, color_type, 0, 0, 0)
    chunks = [b"IHDR" + header, b"IDAT" + zlib.compress(b"".join(b"\0" + row for row in rows), 1), b"IEND"]
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk)) for chunk in chunks
    )


def write_file(path, content):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(content if isinstance(content, bytes) else content.encode())


def write_depth_image(path, depth, width=64, height=48):
    write_file(path, encode_png(width, [struct.pack(">H", depth) * width] * height, 16, 0))


def write_color_image(path, color, width=64, height=48):
    write_file(path, encode_png(width, [bytes(color) * width] * height, 8, 2))


def write_rig(source_keys, rig_keys=""):
    write_file("rig.toml", f'{rig_keys}\n[[cameras]]\nbundle = "bundles/clients/studio/camera-0"\n{source_keys}\n')


def read_stored_frames(path):
    """Returns the header, depths and colours of each frame of a room or snapshot file."""
    frames = []
    with open(path, "rb") as file:
        for line in iter(file.readline, b""):
            header = json.loads(line)
            depths = file.read(2 * header["width"] * header["height"])
            has_colors = header.get("color_format") != "none"
            frames.append((header, depths, file.read(3 * header["color_width"] * header["color_height"] * has_colors)))
    return frames
