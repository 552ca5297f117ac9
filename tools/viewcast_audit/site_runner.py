"""Runs one site's processes, and applies the faults that the plan aims at that site."""

import contextlib
import http.client
import multiprocessing
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from . import clients, clock_sampler, plan, track_clients
from .edge_runner import EdgeRunner
from .proxy import Proxy, ProxyFaults
from .records import Recorder, get_time_us, sleep_until
from .space import Space

_STOP_TIMEOUT_S = 10
_UPGRADE_INTERVAL_US = 2 * plan.SECOND_US  # As in docs/deployment.md.
_ONE_WAY_QUEUE_US = 40_000
_ROUTE_FLAP_US = 80_000
_CLOCK_STEPS_US = (8000, 40_000, 200_000, plan.SECOND_US, 3600 * plan.SECOND_US)
_MAX_SUSPENSION_US = 40_000
_RECONNECTION_US = 1_500_000
_AIR_PROPAGATION_US = 300_000


class SiteRunner(contextlib.ExitStack):
    """Leaving the context kills every process that was started."""

    def __init__(self, space: Space, run_plan: plan.Plan, site: str) -> None:
        super().__init__()
        self._space = space
        self._plan = run_plan
        self._site = site
        self._recorder = Recorder(space.directory, site, "operations")
        self._proxy_faults = multiprocessing.RawValue(ProxyFaults)
        self._gateways: dict[int, subprocess.Popen[bytes]] = {}
        self._old_states: dict[int, dict[Path, bytes]] = {}
        self._cameras: dict[str, multiprocessing.Process] = {}
        self._edges = self.enter_context(EdgeRunner(space, self._recorder))

    def run_plan(self, start_time_us: int, has_own_clock: bool) -> None:
        space, site = self._space, self._site
        self._recorder.append_record("start", time_us=start_time_us)
        if has_own_clock and site == plan.SITES[0]:
            self._start_function(clock_sampler.serve_time, space.get_clock_address())
        elif has_own_clock:
            recorder = Recorder(space.directory, site, "clock")
            self._start_function(clock_sampler.sample_offsets, space.get_clock_address(), recorder)
        proxy = self._start_function(Proxy(space, self._plan, site, self._proxy_faults).forward_forever)
        self._step_wall_clocks(0)
        for index in plan.GATEWAY_INDEXES:
            self._start_gateway(index)
        for index in range(plan.CAMERA_COUNT):
            self._start_camera(f"{site}/{index}")
        if self._plan.is_field and site == plan.ORIGIN_SITE:
            self._edges.start_edges()
        track_processes = {
            function.__name__: self._start_function(function, space, site)
            for function in (
                track_clients.run_track_publisher,
                track_clients.run_track_subscriber,
                track_clients.run_reliable_subscriber,
            )
        }
        viewers = [
            self._start_function(clients.run_viewer, space, name, self._plan, start_time_us)
            for name in self._plan.views
            if plan.get_host_site(name) == site
        ]
        for fault in self._plan.faults:
            if fault.site == site:
                self._apply_fault(fault, start_time_us + fault.time_us, proxy)
        for viewer in viewers:
            viewer.join()
        for index in plan.GATEWAY_INDEXES:
            self._recorder.append_unexpected_exit(f"gateway {index}", self._gateways[index].poll())
        for name, process in (*self._cameras.items(), *track_processes.items(), ("proxy", proxy)):
            self._recorder.append_unexpected_exit(name, process.exitcode)
        self._edges.record_unexpected_exits()
        # Other sites' viewers may end slightly later.
        sleep_until(get_time_us() + plan.SECOND_US)

    def _start_function(self, function: Callable[..., None], *arguments: object) -> multiprocessing.Process:
        process = multiprocessing.Process(target=function, args=arguments)
        process.start()
        self.callback(process.join)
        self.callback(process.kill)
        return process

    def _start_camera(self, stream: str) -> None:
        self._cameras[stream] = self._start_function(clients.run_camera, self._space, stream, self._plan)

    def _step_wall_clocks(self, step_us: int) -> None:
        """Sets each gateway's wall clock to `step_us` plus a constant error within the configured bound."""
        for index in plan.GATEWAY_INDEXES:
            share = self._plan.make_generator(f"{self._site} clock {index}").uniform(-0.95, 0.95)
            path = self._space.get_gateway_path((self._site, index), ".clock")
            path.touch()
            # The gateway has mapped the file, so it must not be truncated.
            with path.open("r+b") as file:
                file.write(struct.pack("q", 1000 * (step_us + int(share * plan.WALL_CLOCK_ERROR_US))))

    def _start_gateway(self, index: int) -> None:
        gateway = (self._site, index)
        environment = os.environ | {
            "LD_PRELOAD": str(self._space.get_shim_path()),
            "AUDIT_WALL_CLOCK_PATH": str(self._space.get_gateway_path(gateway, ".clock")),
        }
        with self._space.get_gateway_path(gateway, ".log").open("ab") as log:
            arguments = (self._space.executable, "gateway", self._space.get_gateway_path(gateway, ".toml"))
            self._gateways[index] = self.enter_context(
                subprocess.Popen(arguments, stdout=log, stderr=log, env=environment)
            )
        self.callback(self._gateways[index].kill)

    def _kill_gateway(self, index: int) -> None:
        self._recorder.append_unexpected_exit(f"gateway {index}", self._gateways[index].poll())
        self._gateways[index].kill()

    def _find_active_index(self) -> int:
        """Asks the health endpoints. Anything but one active gateway is recorded."""
        roles = []
        for index in plan.GATEWAY_INDEXES:
            connection = http.client.HTTPConnection(*self._space.get_http_address((self._site, index)), timeout=2)
            with contextlib.closing(connection):
                try:
                    connection.request("GET", "/healthz")
                    roles.append(connection.getresponse().read().decode().strip())
                except OSError as error:
                    roles.append(str(error))
        self._recorder.append_record("roles", time_us=get_time_us(), roles=roles)
        return roles.index("active") if "active" in roles else 0

    def _apply_fault(self, fault: plan.Fault, time_us: int, proxy: multiprocessing.Process) -> None:
        sleep_until(time_us - 100_000)
        active_index = self._find_active_index()
        sleep_until(time_us)
        self._recorder.append_record("fault", time_us=get_time_us(), kind=fault.kind, has_storm=fault.has_storm)
        end_time_us = time_us + fault.duration_us
        match fault.kind:
            case "revoke":
                self._restore_state(active_index, has_revocations=True)
            case "crash":
                self._crash_gateways([active_index], end_time_us, has_old_state=fault.has_storm)
            case "crash_standby":
                self._crash_gateways([1 - active_index], end_time_us, has_old_state=False)
            case "crash_site_old_state" | "crash_site_empty_state" | "site_outage":
                self._crash_gateways([*plan.GATEWAY_INDEXES], end_time_us, fault.kind == "crash_site_old_state")
            case "pause":
                self._pause_gateway(active_index, end_time_us)
            case "off_air_and_pause" | "crash_site_off_air_old_state" | "crash_site_off_air_empty_state":
                self._apply_off_air_fault(fault.kind, active_index, end_time_us)
            case "stop":
                self._restart_gracefully(active_index)
            case "upgrade":
                self._restart_gracefully(active_index)
                sleep_until(get_time_us() + _UPGRADE_INTERVAL_US)
                self._restart_gracefully(1 - active_index)
            case "cut_site" | "cut_gateway":
                self._cut_paths(fault.kind, active_index, end_time_us + plan.SECOND_US)
            case "cut_gateway_inbound" | "cut_gateway_outbound":
                self._cut_paths(fault.kind, active_index, end_time_us)
            case "restart_camera" | "camera_outage":
                self._restart_cameras(end_time_us)
            case "one_way_queue":
                self._proxy_faults.outbound_delay_us = _ONE_WAY_QUEUE_US
                sleep_until(end_time_us)
                self._proxy_faults.outbound_delay_us = 0
            case "route_flap":
                self._flap_routes(random.Random(fault.time_us), end_time_us)
            case "clock_step" | "clock_step_and_crash":
                crashed_indexes = [active_index] if fault.kind == "clock_step_and_crash" else []
                self._step_and_restore_clocks(random.Random(fault.time_us), crashed_indexes, end_time_us)
            case kind if kind in plan.EDGE_FAULT_KINDS:
                self._edges.apply_fault(kind)
            case "starvation":
                self._starve_processes(proxy, random.Random(fault.time_us), end_time_us)
        self._recorder.append_record("healed", time_us=get_time_us(), kind=fault.kind)

    def _pause_gateway(self, index: int, end_time_us: int) -> None:
        self._gateways[index].send_signal(signal.SIGSTOP)
        sleep_until(end_time_us)
        self._gateways[index].send_signal(signal.SIGCONT)

    def _run_air_command(self, command: str, index: int) -> int:
        url = "http://{}:{}".format(*self._space.get_http_address((self._site, index)))
        return subprocess.call([self._space.executable, "air", command, url], stdout=subprocess.DEVNULL)

    def _apply_off_air_fault(self, kind: str, active_index: int, end_time_us: int) -> None:
        """After a crash, no disk of the site has the `off` command, so its publishers must supply it."""
        self._old_states = {
            index: {
                path: path.read_bytes()
                for path in self._space.list_state_paths((self._site, index))
                if path.suffix != ".crl"
            }
            for index in plan.GATEWAY_INDEXES
        }
        exit_codes = [self._run_air_command("off", 1 - active_index)]
        off_time_us = get_time_us()
        if kind == "off_air_and_pause":
            self._pause_gateway(active_index, off_time_us + plan.SECOND_US)
        else:
            sleep_until(off_time_us + _AIR_PROPAGATION_US)
            self._crash_gateways([*plan.GATEWAY_INDEXES], get_time_us(), kind.endswith("old_state"))
        sleep_until(end_time_us)
        on_time_us = get_time_us()
        exit_codes.append(self._run_air_command("on", active_index))
        self._recorder.append_record("off_air", time_us=off_time_us, end_time_us=on_time_us, exit_codes=exit_codes)

    def _flap_routes(self, generator: random.Random, end_time_us: int) -> None:
        while get_time_us() < end_time_us:
            self._proxy_faults.outbound_delay_us = _ROUTE_FLAP_US - self._proxy_faults.outbound_delay_us
            sleep_until(min(end_time_us, get_time_us() + generator.randrange(200_000, plan.SECOND_US)))
        self._proxy_faults.outbound_delay_us = 0

    def _step_and_restore_clocks(self, generator: random.Random, crashed_indexes: list[int], end_time_us: int) -> None:
        """A gateway in `crashed_indexes` restarts while its wall clock is wrong, so it does not observe the step."""
        step_us = generator.choice((-1, 1)) * generator.choice(_CLOCK_STEPS_US)
        self._recorder.append_record("clock_step", time_us=get_time_us(), step_us=step_us)
        self._step_wall_clocks(step_us)
        self._crash_gateways(crashed_indexes, get_time_us() + plan.SECOND_US // 2, has_old_state=False)
        sleep_until(end_time_us)
        self._step_wall_clocks(0)

    def _cut_paths(self, kind: str, active_index: int, end_time_us: int) -> None:
        """Records whether the roles have changed: at the end of a gateway's cut, or once a site has reconnected."""
        time_us = get_time_us()
        faults = self._proxy_faults
        for index in plan.GATEWAY_INDEXES if kind == "cut_site" else (active_index,):
            faults.is_inbound_cut[index] = kind != "cut_gateway_outbound"
            faults.is_outbound_cut[index] = kind != "cut_gateway_inbound"
        sleep_until(end_time_us)
        has_takeover = self._find_active_index() != active_index
        faults.is_inbound_cut[:] = faults.is_outbound_cut[:] = [False] * len(plan.GATEWAY_INDEXES)
        if kind == "cut_site":
            sleep_until(end_time_us + _RECONNECTION_US)
            has_takeover |= self._find_active_index() != active_index
        self._recorder.append_record(
            "cut", time_us=time_us, end_time_us=end_time_us, kind=kind, has_takeover=has_takeover
        )

    def _starve_processes(self, proxy: multiprocessing.Process, generator: random.Random, end_time_us: int) -> None:
        """Suspends a random half of the site's gateways, cameras and proxy at a time, as a starved scheduler does."""
        process_ids = [proxy.pid, *(camera.pid for camera in self._cameras.values())]
        process_ids += [gateway.pid for gateway in self._gateways.values()]
        while get_time_us() < end_time_us:
            suspended_ids = [process_id for process_id in process_ids if process_id and generator.random() < 0.5]
            for number, max_duration_us in ((signal.SIGSTOP, _MAX_SUSPENSION_US), (signal.SIGCONT, 5000)):
                for process_id in suspended_ids:
                    os.kill(process_id, number)
                sleep_until(get_time_us() + generator.randrange(max_duration_us))

    def _restart_gracefully(self, index: int) -> None:
        time_us = get_time_us()
        self._gateways[index].terminate()
        exit_code = self._gateways[index].wait(_STOP_TIMEOUT_S)
        duration_us = get_time_us() - time_us
        self._recorder.append_record("stopped", time_us=time_us, duration_us=duration_us, exit_code=exit_code)
        self._start_gateway(index)

    def _restore_state(self, index: int, has_revocations: bool) -> None:
        path = self._space.get_gateway_path((self._site, index), ".crl")
        shutil.copyfile(self._space.get_revocations_path(has_revocations), path)

    def _crash_gateways(self, indexes: list[int], restart_time_us: int, has_old_state: bool) -> None:
        """Each disk is empty, or with `has_old_state` from before the revocation and the last `air off`."""
        for index in indexes:
            self._kill_gateway(index)
        sleep_until(restart_time_us)
        for index in indexes:
            self._gateways[index].wait()
            self._space.get_gateway_path((self._site, index), ".crl").unlink(missing_ok=True)
            for path in self._space.list_state_paths((self._site, index)):
                path.unlink()
            if has_old_state:
                for path, content in self._old_states.get(index, {}).items():
                    path.write_bytes(content)
                self._restore_state(index, has_revocations=False)
            self._start_gateway(index)

    def _restart_cameras(self, restart_time_us: int) -> None:
        for stream, process in self._cameras.items():
            self._recorder.append_unexpected_exit(stream, process.exitcode)
            process.kill()
        sleep_until(restart_time_us)
        for stream in self._cameras:
            self._start_camera(stream)


def run_site(space: Space, run_plan: plan.Plan, site: str, start_time_us: int, has_own_clock: bool) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with SiteRunner(space, run_plan, site) as runner:
        runner.run_plan(start_time_us, has_own_clock)
