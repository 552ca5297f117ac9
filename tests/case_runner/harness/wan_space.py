"""Sites whose packets cross an emulated wide-area network.

Gateway I of site N has the address 10.1.N.(I+1). Other sites reach it as 10.2.N.(I+1), through a TUN device.
"""

import fcntl
import json
import os
import signal
import struct
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from harness.case import (
    VIEWCAST,
    add_air_default,
    require_feature,
    run_command,
    run_viewcast,
    start_process,
    start_thread,
    wait_for_precondition,
)
from harness.clients import SubscriberLog, ViewerLog, publish_capture_times, read_status

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


class WanSpace:
    def __init__(self):
        self.sites, self.processes = {}, {}
        require_feature("/dev/net/tun", "ip", "tuntap", "add", "wan", "mode", "tun")
        tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN | IFF_NO_PI))
        for command in (
            "route add local 10.1.0.0/16 dev lo",
            "address add 10.1.0.1/32 dev lo",
            "link set wan txqueuelen 20000 up",
            "route add 10.2.0.0/16 dev wan src 10.1.0.1",
        ):
            run_command("ip", *command.split())
        self._start_program("wan", "forward_packets", {"tun": tun}, pass_fds=[tun])
        run_viewcast("init", "space")

    def _start_program(self, name, function_name, arguments, **options):
        command = [sys.executable, "-m", "harness.wan_programs", function_name, json.dumps(arguments)]
        self.processes[name] = start_process(command, f"{name}.log", stdin=subprocess.PIPE, bufsize=0, **options)

    def _write_line(self, name, *words):
        self.processes[name].stdin.write(f"{' '.join(map(str, words))}\n".encode())

    def get_credential(self, kind, site, name):
        path = f"space/credentials/{site}/{kind}-{name}.pem"
        if not os.path.exists(path):
            run_viewcast("credential", "issue", "space", kind, f"{site}/{name}")
        return path

    def add_site(self, site, **settings):
        entry = self.sites[site] = {
            "number": len(self.sites) + 1,
            "gateway_count": 1,
            "camera_count": 0,
            "peers": [],
            "is_public": True,
            "uplink_mbps": 200,
            "downlink_mbps": 400,
            "site_keys": "",
            "time_keys": 'source = "none"',
            "http_keys": "",
            "tables": "",
            **settings,
        }
        counts = ["--gateways", entry["gateway_count"], "--cameras", entry["camera_count"]]
        run_viewcast("credential", "issue", "space", "site", site, *counts)

    def add_mesh(self, sites, delay_ms=20, **settings):
        """Adds sites that dial each other. By default, each has one camera and a time reference of 1 ms."""
        defaults = {"camera_count": 1, "time_keys": "wall_clock_error_ms = 1"}
        for index, site in enumerate(sites):
            self.add_site(site, peers=[peer for peer in sites if peer != site], **defaults | settings)
            for peer in sites[:index]:
                self.set_link(site, peer, delay_ms)

    def get_addresses(self, site, network=1):
        entry = self.sites[site]
        return [f"10.{network}.{entry['number']}.{index + 1}:7400" for index in range(entry["gateway_count"])]

    def get_connection_options(self, kind, site, name):
        return ["--gateway", self.get_addresses(site)[0], "--credential", self.get_credential(kind, site, name)]

    def get_http_port(self, site, index):
        return 8000 + self.sites[site]["number"] * 10 + index

    def start_mock_chronyd(self, site, is_synchronized=True):
        port = 3230 + self.sites[site]["number"]
        self.sites[site]["time_keys"] = f'chrony_address = "127.0.0.1:{port}"'
        self._start_program(
            f"{site}-chronyd", "serve_chrony_tracking", {"port": port, "is_synchronized": is_synchronized}
        )

    def start_gateway(self, site, index, **environment):
        """The process gets the name SITE-INDEX."""
        entry, name = self.sites[site], f"{site}-{index}"
        Path(name).mkdir(exist_ok=True)
        Path(f"{name}.toml").write_text(
            f'[gateway]\nindex = {index}\nlisten = "{self.get_addresses(site)[index]}"\nstate_directory = "{name}"\n'
            f'revocations = "{name}/revocations.crl"\ncredential = "{self.get_credential("gateway", site, index)}"\n'
            f'[site]\nname = "{site}"\ngateways = {json.dumps(self.get_addresses(site))}\n'
            f"uplink_mbps = {entry['uplink_mbps']}\ndownlink_mbps = {entry['downlink_mbps']}\n"
            f"{add_air_default(entry['site_keys'])}\n"
            + (f"public_addresses = {json.dumps(self.get_addresses(site, 2))}\n" if entry["is_public"] else "")
            + f'[http]\nlisten = "127.0.0.1:{self.get_http_port(site, index)}"\n{entry["http_keys"]}\n'
            + f"[time]\n{entry['time_keys']}\n{entry['tables']}\n"
            + "".join(f"[[peers]]\naddresses = {json.dumps(self.get_addresses(peer, 2))}\n" for peer in entry["peers"])
        )
        command = [VIEWCAST, "gateway", f"{name}.toml"]
        self.processes[name] = start_process(command, f"{name}.log", env=os.environ | environment)

    def start_sites(self, *sites):
        for site in sites or self.sites:
            for index in range(self.sites[site]["gateway_count"]):
                self.start_gateway(site, index)

    def stop_process(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def read_page(self, site, index, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.get_http_port(site, index)}{path}", timeout=3) as response:
            return response.read().decode()

    def list_problem_kinds(self, site, index=0):
        return [problem["kind"] for problem in json.loads(self.read_page(site, index, "/api/space"))["problems"]]

    def is_active(self, site, index):
        try:
            return "active" in self.read_page(site, index, "/healthz")
        except OSError:
            return False

    def find_active_index(self, site):
        indexes = range(self.sites[site]["gateway_count"])
        return wait_for_precondition(
            lambda: [index for index in indexes if self.is_active(site, index)], f"an active gateway of {site}"
        )[0]

    def restart_active_gateway(self, site, signal_number, downtime_s):
        index = self.find_active_index(site)
        self.stop_process(f"{site}-{index}", signal_number)
        time.sleep(downtime_s)
        self.start_gateway(site, index)

    def read_status(self, site, index=0):
        return read_status(self.get_http_port(site, index))

    def set_link(self, first, second, delay_ms=10, loss_ratio=0):
        """Sets both directions. The site None stands for the clients outside every studio."""
        self.set_path(first, second, delay_ms, loss_ratio)
        self.set_path(second, first, delay_ms, loss_ratio)

    def set_path(self, source, destination, delay_ms, loss_ratio=0):
        """Sets one direction of a link."""
        numbers = [self.sites[site]["number"] if site else 0 for site in (source, destination)]
        self._write_line("wan", "path", *numbers, delay_ms, loss_ratio)

    def limit_rate(self, source, rate_mbps, destination=None, queue_ms=50):
        """Limits the path to the site `destination`, or else the whole uplink of `source`."""
        destination_number = self.sites[destination]["number"] if destination else -1
        self._write_line("wan", "rate", self.sites[source]["number"], destination_number, rate_mbps, queue_ms)

    def limit_downlink(self, site, rate_mbps, queue_ms=50):
        self._write_line("wan", "rate", -1, self.sites[site]["number"], rate_mbps, queue_ms)

    def set_blocked_paths(self, prefix_pairs):
        """Drops the packets from the first to the second IP prefix of each pair, as their receiver sees them."""
        require_feature("nftables", "nft", "list", "ruleset")
        rules = "".join(f"ip saddr {source} ip daddr {destination} drop;" for source, destination in prefix_pairs)
        chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
        run_command("nft", f"flush ruleset; table ip faults {{ {chain}; }}")

    def start_cameras(self, site, **options):
        """Runs all cameras of `site` in the process SITE-cameras. `options` are those of publish_frames."""
        credentials = [self.get_credential("camera", site, index) for index in range(self.sites[site]["camera_count"])]
        arguments = {"gateways": self.get_addresses(site), "credentials": credentials, **options}
        self._start_program(f"{site}-cameras", "publish_frames", arguments)

    def set_camera_options(self, site, **options):
        self._write_line(f"{site}-cameras", json.dumps(options))

    def list_keyframe_requests(self, site, start_time):
        """Returns a flag for each layer of each frame that the cameras of `site` captured since `start_time`."""
        records = map(json.loads, Path(f"{site}-cameras.log").read_text().split("\n")[:-1])
        return [requests for capture_time, requests in records if capture_time >= start_time]

    def start_track(self, site, name):
        start_thread(publish_capture_times, self.get_addresses(site), self.get_credential("track", site, name))

    def open_viewer(self, site, ranking=None, gateways=None, **options):
        credential = self.get_credential("viewer", site, "display")
        return ViewerLog(gateways or self.get_addresses(site), credential, ranking, **options)

    def open_subscriber(self, site, tracks, gateways=None):
        credential = self.get_credential("viewer", site, "display")
        return SubscriberLog(gateways or self.get_addresses(site), credential, tracks)
