"""Clients of a foreign target, under its emulator, against a pair of native gateways.

scripts/build_client.sh runs this suite in its own network namespace, where every port is free and there is no DNS.
"""

import os
import subprocess
import unittest

from support import EXECUTABLE, SOURCE_DIRECTORY, SiteTestCase, run_program

from viewcast_tools.local_site import LoggedProcess, wait_until

FOREIGN_DIRECTORY = EXECUTABLE.parent / os.environ["VIEWCAST_FOREIGN_TARGET"]
FOREIGN_CLIENT = [SOURCE_DIRECTORY / "scripts/cross/emulate.sh", FOREIGN_DIRECTORY / "pattern_client"]
NATIVE_CLIENT = [EXECUTABLE.parent / "pattern_client"]


def read_frames(viewer: LoggedProcess) -> list[tuple[int, int]]:
    """Returns the sequence number and size of each frame that the viewer has verified."""
    if viewer.process.poll() is not None:
        raise AssertionError(f"the viewer exited with {viewer.process.returncode}: {viewer.read_log()}")
    rows = [line.split() for line in viewer.read_log().split("\n")[:-1] if line.startswith("studio/0 ")]
    return [(int(row[1]), int(row[2])) for row in rows]


def wait_for_frames(viewer: LoggedProcess, frame_count: int) -> list[tuple[int, int]]:
    start_index = len(read_frames(viewer))
    wait_until(lambda: len(read_frames(viewer)) >= start_index + frame_count, viewer.read_log)
    return read_frames(viewer)[start_index:]


class ForeignClientTest(SiteTestCase):
    def setUp(self) -> None:
        super().setUp()
        (self.site.directory / "舞台").symlink_to(self.site.get_credential("camera-0").parent)

    def start_gateways(self, host: str) -> list[LoggedProcess]:
        """Returns the active gateway and the standby."""
        self.site.gateway.stop_process()
        self.addresses = addresses = [f"{host}:7400", f"{host}:7401"]
        gateways = []
        for index, role in enumerate(["active, term", "standby"]):
            text = (self.site.directory / "gateway.toml").read_text().replace("gateway-0", f"gateway-{index}")
            text = text.replace('"127.0.0.1:0"', f'"{addresses[index]}"\nindex = {index}')
            path = self.site.directory / f"gateway-{index}.toml"
            path.write_text(text.replace("[site]", f"[site]\ngateways = {addresses}"))
            gateways.append(self.site.start_process([EXECUTABLE, "gateway", path]))
            gateways[-1].wait_for_log(role)
        return gateways

    def start_client(self, program: list, mode: str, credential: str) -> LoggedProcess:
        return self.site.start_process([*program, mode, credential, *self.addresses], stdin=subprocess.DEVNULL)

    def test_publishes_and_views_through_a_failover(self) -> None:
        self.site.run_command("credential", "issue", "space", "viewer", "studio/native")
        active, standby = self.start_gateways("127.0.0.1")
        self.start_client(FOREIGN_CLIENT, "publish", "camera-0.pem")
        viewers = [
            self.start_client(FOREIGN_CLIENT, "view", "viewer-lobby.pem"),
            self.start_client(NATIVE_CLIENT, "view", "viewer-native.pem"),
        ]
        for viewer in viewers:
            wait_for_frames(viewer, 30)
        self.assertNotIn("active, term", standby.read_log())
        active.stop_process()
        standby.wait_for_log("active, term")
        for viewer in viewers:
            self.assertEqual({size for _, size in wait_for_frames(viewer, 60)[30:]}, {100, 100_000})
            sequences = [sequence for sequence, _ in read_frames(viewer)]
            self.assertEqual(sequences, sorted(set(sequences)))
            missing_count = sequences[-1] - sequences[0] + 1 - len(sequences)
            print(f"{missing_count} of {len(sequences) + missing_count} frames missing")
            self.assertLess(missing_count, 30)

    def test_views_a_native_publisher_over_ipv6(self) -> None:
        self.start_gateways("[::1]")
        self.start_client(NATIVE_CLIENT, "publish", "camera-0.pem")
        frames = wait_for_frames(self.start_client(FOREIGN_CLIENT, "view", "viewer-lobby.pem"), 20)
        self.assertEqual({size for _, size in frames}, {100, 100_000})

    def test_resolves_a_name_and_destroys_connected_clients(self) -> None:
        addresses = ["missing.invalid:7400", self.site.address.replace("127.0.0.1", "localhost")]
        run_program(*FOREIGN_CLIENT, "reopen", "viewer-lobby.pem", *addresses, cwd=self.site.directory)

    def test_names_a_missing_credential(self) -> None:
        with self.assertRaisesRegex(AssertionError, "exited with 1:(?s:.*)舞台/missing.pem: cannot open"):
            run_program(*FOREIGN_CLIENT, "view", "missing.pem", self.site.address, cwd=self.site.directory)

    def test_encodes_and_decodes_the_layered_payload(self) -> None:
        values = [round(float(text), 2) for text in run_program(*FOREIGN_CLIENT, "rgbd").stdout.split()]
        self.assertEqual(values, [64 * 64, 1, -1, -2, 128])

    @unittest.skipUnless(FOREIGN_DIRECTORY.name == "windows", "other targets use the native timer")
    def test_a_wait_with_a_timeout_of_0_reports_every_due_poll(self) -> None:
        self.assertEqual(int(run_program(FOREIGN_CLIENT[0], FOREIGN_DIRECTORY / "count_missed_polls").stdout), 0)

    def test_computes_the_same_erasure_code(self) -> None:
        expected = run_program(EXECUTABLE.parent / "print_parity").stdout
        self.assertTrue(expected)
        self.assertTrue(run_program(FOREIGN_CLIENT[0], FOREIGN_DIRECTORY / "print_parity").stdout == expected)
