"""A Windows viewer, under Wine, is behind a router that is down for 12 s. The router then forwards for 2 s before its
NAT rule is loaded. An nftables set models its untranslated flows, which lose their packets until they are 30 s idle.

Expected: the viewer gets frames within 15 s, as a Linux viewer behind the same router does.
"""

import shutil
import subprocess
import time
from pathlib import Path

from harness.case import (
    BUILD_DIRECTORY,
    IS_CONTROL,
    SOURCE_DIRECTORY,
    MissingDependencyError,
    require_condition,
    require_feature,
    run_case,
    run_command,
    start_process,
    wait_for_precondition,
    wait_until,
)
from harness.loopback_space import TIME_TABLE, create_space, start_gateway

GATEWAY_ADDRESS = "10.1.0.1:7400"  # A client opens no fallback socket for a loopback address.
ROUTER_TABLE = """table ip router {
  set stale { type inet_service; flags dynamic, timeout; timeout 30s; }
  chain input { type filter hook input priority 0; }
}"""
NATIVE_CLIENT = [BUILD_DIRECTORY / "pattern_client"]


def set_router_rule(rule):
    run_command("nft", f"flush chain ip router input; add rule ip router input udp dport 7400 {rule}")


def count_frames(name):
    return Path(f"{name}.log").read_text(errors="replace").count("studio/0 ")


def check_reconnection():
    if not (BUILD_DIRECTORY / "windows/pattern_client.exe").exists():
        raise MissingDependencyError("needs the build of `./run windows`")
    require_feature("nftables", "nft", ROUTER_TABLE)
    Path("windows").mkdir()  # emulate.sh keeps Wine's prefix beside the program.
    for path in [BUILD_DIRECTORY / "windows/pattern_client.exe", *BUILD_DIRECTORY.glob("windows/*.dll")]:
        shutil.copy(path, "windows")
    run_command("ip", "address", "add", "10.1.0.1/32", "dev", "lo")
    create_space(["studio"])
    Path("舞台").symlink_to("space/credentials/studio")  # pattern_client reads its credential there.
    start_gateway("studio", 0, GATEWAY_ADDRESS, tables=TIME_TABLE)
    start_process([*NATIVE_CLIENT, "publish", "camera-0.pem", GATEWAY_ADDRESS], "camera.log")
    clients = {
        "linux": NATIVE_CLIENT,
        "wine": [SOURCE_DIRECTORY / "scripts/cross/emulate.sh", "windows/pattern_client"],
    }
    for name, client in clients.items():
        command = [*client, "view", "viewer-display.pem", GATEWAY_ADDRESS]
        start_process(command, f"{name}.log", stdin=subprocess.DEVNULL)
    wait_for_precondition(lambda: all(map(count_frames, clients)), "frames at both viewers", 80)
    set_router_rule("drop")
    time.sleep(12)
    old_counts = {name: count_frames(name) for name in clients}
    if not IS_CONTROL:
        set_router_rule("update @stale { udp sport } drop")
    time.sleep(2)
    require_condition(all(count_frames(name) == old_counts[name] for name in clients), "the router dropped nothing")
    set_router_rule("udp sport @stale update @stale { udp sport } drop")
    wait_for_precondition(lambda: count_frames("linux") > old_counts["linux"], "the Linux viewer's frames", 15)
    is_connected = wait_until(lambda: count_frames("wine") > old_counts["wine"], 15)
    return is_connected, "frames within 15 s", f"{count_frames('wine') - old_counts['wine']} frames"


run_case(check_reconnection)
