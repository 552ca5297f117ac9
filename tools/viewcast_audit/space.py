"""A space as an operator sets it up: an authority, credentials, and one TOML file per gateway."""

import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from . import plan
from .plan import GATEWAY_INDEXES, SITES

Address = tuple[str, int]
Gateway = tuple[str, int]


def _format_addresses(addresses: list[Address]) -> str:
    return "[" + ", ".join(f'"{host}:{port}"' for host, port in addresses) + "]"


@dataclass(frozen=True)
class Space:
    """Each site has a host of its own, and uses the 50 ports from `base_port` there."""

    executable: Path
    directory: Path
    hosts: list[str]
    base_port: int
    host_clock_error_ms: float

    def _get_address(self, site: str, port_offset: int) -> Address:
        return self.hosts[SITES.index(site)], self.base_port + port_offset

    def get_gateway_address(self, gateway: Gateway) -> Address:
        return self._get_address(gateway[0], gateway[1])

    def get_http_address(self, gateway: Gateway) -> Address:
        host, port = self.get_gateway_address(gateway)
        return host if host.startswith("127.") else "127.0.0.1", port

    def get_clock_address(self) -> Address:
        return self._get_address(SITES[0], 9)

    def get_proxy_address(self, gateway: Gateway, peer: Gateway) -> Address:
        """The port of its own site's proxy at which `gateway` reaches `peer`."""
        return self._get_address(gateway[0], 10 + 20 * gateway[1] + 2 * SITES.index(peer[0]) + peer[1])

    def get_client_addresses(self, site: str) -> list[str]:
        if site == plan.EDGE_SITE:
            return ["{}:{}".format(*self._get_address(plan.ORIGIN_SITE, 2 + index)) for index in plan.EDGE_INDEXES]
        return ["{}:{}".format(*self.get_gateway_address((site, index))) for index in GATEWAY_INDEXES]

    def get_credential_path(self, role: str, member: str) -> Path:
        site, name = member.split("/")
        return self.directory / "space/credentials" / site / f"{role}-{name}.pem"

    def get_gateway_path(self, gateway: Gateway, suffix: str) -> Path:
        return self.directory / "gateways" / f"{gateway[0]}-{gateway[1]}{suffix}"

    def get_edge_path(self, index: int, suffix: str) -> Path:
        return self.get_gateway_path((plan.EDGE_SITE, index), suffix)

    def list_state_paths(self, gateway: Gateway) -> list[Path]:
        """The files that the gateway has stored, apart from gateway.revocations."""
        return list(self.get_gateway_path(gateway, ".state").glob("*"))

    def get_revocations_path(self, has_revocations: bool) -> Path:
        return self.directory / ("space/revocations.crl" if has_revocations else "initial-revocations.crl")

    def get_shim_path(self) -> Path:
        return self.directory / "wall_clock_shim.so"

    def run_command(self, *arguments: str) -> None:
        subprocess.run([self.executable, *arguments], cwd=self.directory, check=True, stdout=subprocess.DEVNULL)

    def create_files(self, run_plan: plan.Plan) -> None:
        """The revocations are signed now, and given to a gateway during the run."""
        (self.directory / "gateways").mkdir(parents=True)
        source_path = Path(__file__).with_name("wall_clock_shim.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", source_path, "-o", self.get_shim_path()], check=True)
        self.run_command("init", "space")
        counts = ("--gateways", str(len(GATEWAY_INDEXES)), "--cameras", str(plan.CAMERA_COUNT))
        self.run_command("credential", "issue", "space", "site", *SITES, *counts)
        subscribers = (f"{site}/{plan.SUBSCRIBER_NAME}" for site in SITES)
        self.run_command("credential", "issue", "space", "viewer", *plan.MEMBER_VIEWERS, *plan.SPECTATORS, *subscribers)
        self.run_command(
            "credential", "issue", "space", "edge", *(f"{plan.EDGE_SITE}/{index}" for index in plan.EDGE_INDEXES)
        )
        guest_limits = ("--sites", ",".join(plan.GUEST_SITES))
        self.run_command("credential", "issue", "space", "viewer", plan.GUEST_VIEWER, *guest_limits)
        self.run_command("credential", "issue", "space", "track", *(f"{site}/{plan.TRACK_NAME}" for site in SITES))
        shutil.copy(self.get_revocations_path(True), self.get_revocations_path(False))
        self.run_command("credential", "revoke", "space", "camera", plan.REVOKED_STREAM)
        self.run_command("credential", "revoke", "space", "viewer", plan.REVOKED_VIEWER)
        for gateway in ((site, index) for site in SITES for index in GATEWAY_INDEXES):
            shutil.copy(self.get_revocations_path(False), self.get_gateway_path(gateway, ".crl"))
            self.get_gateway_path(gateway, ".toml").write_text(self._format_configuration(gateway, run_plan))
        for index in plan.EDGE_INDEXES:
            self.get_edge_path(index, ".toml").write_text(self._format_edge_configuration(index))

    def _format_edge_configuration(self, index: int) -> str:
        origin_addresses = [self.get_gateway_address((plan.ORIGIN_SITE, gateway)) for gateway in GATEWAY_INDEXES]
        return (
            f'[edge]\nlisten = "{self.get_client_addresses(plan.EDGE_SITE)[index]}"\nuplink_mbps = 1000\n'
            f'credential = "../space/credentials/{plan.EDGE_SITE}/edge-{index}.pem"\n'
            f"[audience]\npublic = true\ndeadline_ms = {plan.AUDIENCE_DEADLINE_MS}\n"
            f'[[parents]]\nname = "{plan.ORIGIN_SITE}"\naddresses = {_format_addresses(origin_addresses)}\n'
        )

    def _format_configuration(self, gateway: Gateway, run_plan: plan.Plan) -> str:
        site, index = gateway
        siblings = [self.get_gateway_address((site, sibling)) for sibling in GATEWAY_INDEXES]
        error_ms = run_plan.get_wall_clock_error_us() / 1000 + self.host_clock_error_ms
        time_setting = f"wall_clock_error_ms = {error_ms}" if run_plan.has_time_source else 'source = "none"'
        text = (
            f'[gateway]\nindex = {index}\nlisten = "{self.get_client_addresses(site)[index]}"\n'
            f'credential = "../space/credentials/{site}/gateway-{index}.pem"\nrevocations = "{site}-{index}.crl"\n'
            f'state_directory = "{site}-{index}.state"\n'
            f'[site]\nname = "{site}"\ngateways = {_format_addresses(siblings)}\n'
            f"public_addresses = {_format_addresses(siblings)}\n"
            f"uplink_mbps = {run_plan.get_uplink_mbps(site)}\ndownlink_mbps = 400\nstarts_off_air = false\n"
            f"[space]\nframes_per_second = {plan.FRAMES_PER_SECOND}\ndeadline_ms = {plan.DEADLINE_MS}\n"
            f"[time]\n{time_setting}\n"
            '[http]\nlisten = "{}:{}"\n'.format(*self.get_http_address(gateway))
        )
        for peer_site in SITES:
            if peer_site != site:
                addresses = [self.get_proxy_address(gateway, (peer_site, peer)) for peer in GATEWAY_INDEXES]
                text += f'[[peers]]\nname = "{peer_site}"\naddresses = {_format_addresses(addresses)}\n'
        return text
