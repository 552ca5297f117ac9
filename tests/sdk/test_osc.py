"""`viewcast osc` at three sites behind emulated links, with liblo's oscsend and oscdump."""

import re
import socket
import struct
import time
import unittest

from support import EXECUTABLE, run_program
from test_music import AMPLITUDE, start_player, write_tone
from test_tracks import measure_amplitude

from viewcast_tools.emulated_space import SITE_NAMES, EmulatedSpace
from viewcast_tools.local_site import TIMEOUT_S, wait_until

SECONDS_FROM_1900_TO_1970 = 2_208_988_800
# Twice that of the emulated sites' time references.
MAX_CLOCK_ERROR_S = 0.004


class Studio:
    """A bridge, and an oscdump that gets its output."""

    def __init__(self, space, site, *options):
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            dump_port = str(probe.getsockname()[1])
        self.dump = space.start_process(["oscdump", "-L", dump_port])
        viewer = f"--viewer-credential={space.get_credential(site, 'viewer-lobby')}"
        options = [viewer, "--listen=127.0.0.1:0", "--send-to", dump_port, *options]
        self._start_client = lambda: space.start_client(site, "osc", "track-cues", *options)
        self.start_bridge()

    def start_bridge(self):
        self.bridge = self._start_client()
        self.port = self.bridge.wait_for_log(r"listens on 127.0.0.1:(\d+)")[1]
        self.bridge.wait_for_log("viewer-lobby.pem.*: connected")

    def send_message(self, *arguments):
        run_program("oscsend", "127.0.0.1", self.port, *arguments)

    def send_packet(self, packet):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.sendto(packet, ("127.0.0.1", int(self.port)))

    def wait_for_time(self, pattern):
        """Returns when oscdump got the message, in seconds since 1970."""
        seconds, fraction = self.dump.wait_for_log(rf"(\w+)\.(\w+) {pattern}").groups()
        return int(seconds, 16) - SECONDS_FROM_1900_TO_1970 + int(fraction, 16) / 2**32

    def list_numbers(self, address):
        return [int(text) for text in re.findall(rf"{address} i (\d+)", self.dump.read_log())]


def make_bundle(time_s, message):
    return b"#bundle\0" + struct.pack(">QI", int((time_s + SECONDS_FROM_1900_TO_1970) * 2**32), len(message)) + message


class BridgeTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.space = cls.enterClassContext(EmulatedSpace(EXECUTABLE, deadline_ms=1500, loss_percent=1))
        cls.nyc = Studio(cls.space, "nyc")
        cls.lon = Studio(cls.space, "lon", "--echo", "--delay-ms=2500")
        cls.syd = Studio(cls.space, "syd")

    def test_a_burst_over_the_rate_arrives_once_and_in_order_while_gateways_crash(self):
        self.nyc.send_message("/mixed", "ifsT", "7", "0.5", "é b")
        self.syd.dump.wait_for_log('/mixed ifsT 7 0.500000 "é b" #T')
        for index in range(300):
            self.nyc.send_packet(b"/step\0\0\0,i\0\0" + struct.pack(">i", index))
            if index % 100 == 50:
                self.space.kill_active_gateway(SITE_NAMES[index // 100])
        for studio in (self.lon, self.syd):
            studio.dump.wait_for_log("/step i 299")
            self.assertEqual(studio.list_numbers("/step"), list(range(300)))
        self.assertEqual(self.nyc.list_numbers("/step"), [])

    def test_a_cue_waits_for_its_time_and_holds_up_no_other(self):
        due_time_s = time.time() + 3
        self.nyc.send_packet(make_bundle(due_time_s + 3600, b"/later\0\0,\0\0\0"))
        self.nyc.send_packet(make_bundle(due_time_s, b"/blackout\0\0\0,\0\0\0"))
        send_time_s = time.time()
        self.lon.send_message("/delayed")
        for studio in (self.lon, self.syd):
            self.assertGreater(studio.wait_for_time("/blackout"), due_time_s - MAX_CLOCK_ERROR_S)
            self.assertGreater(studio.wait_for_time("/delayed"), send_time_s + 2.5 - MAX_CLOCK_ERROR_S)
            self.assertNotIn("/later", studio.dump.read_log())

    def test_a_bad_packet_gets_an_error_and_the_next_cue_arrives(self):
        self.syd.send_packet(b"hello")
        self.syd.send_packet(make_bundle(time.time() + 25 * 3600, b"/far\0\0\0\0,\0\0\0"))
        self.syd.send_message("/large", "s", "x" * 9000)
        self.syd.send_message("/viewcast/music/seek", "s", "soon")
        self.syd.send_message("/viewcast/take/start", "s", "../run")
        self.syd.send_message("/viewcast/lights")
        self.syd.send_message("/good")
        for cause in ("not an OSC packet", "over 24 hours", "the limit is", '"soon"', "label", "unknown command"):
            self.syd.dump.wait_for_log(f"/viewcast/error s .*{cause}")
        self.nyc.dump.wait_for_log("/good")
        self.assertNotRegex(self.nyc.dump.read_log(), "/far|/large")

    def test_a_bridge_keeps_its_timed_cues_across_a_crash(self):
        with EmulatedSpace(EXECUTABLE, deadline_ms=1500) as space:
            nyc = Studio(space, "nyc", "--echo")
            due_time_s = time.time() + 15
            nyc.send_packet(make_bundle(due_time_s, b"/blackout\0\0\0,\0\0\0"))
            directory = space.get_credential("nyc", "viewer-lobby").parent
            wait_until(lambda: list(directory.glob("*.cues-*[0-9]")), nyc.bridge.read_log)
            nyc.bridge.process.kill()
            nyc.start_bridge()
            self.assertGreater(nyc.wait_for_time("/blackout"), due_time_s - MAX_CLOCK_ERROR_S)

    def test_a_bridge_whose_cue_has_reached_no_gateway_exits_with_1(self):
        with socket.socket(type=socket.SOCK_DGRAM) as silent_gateway:
            silent_gateway.bind(("127.0.0.1", 0))
            options = [
                f"--gateway=127.0.0.1:{silent_gateway.getsockname()[1]}",
                f"--credential={self.space.get_credential('nyc', 'track-cues')}",
            ]
            bridge = self.space.start_process([EXECUTABLE, "osc", "--listen=127.0.0.1:0", *options])
            run_program("oscsend", "127.0.0.1", bridge.wait_for_log(r"listens on 127.0.0.1:(\d+)")[1], "/cue")
            bridge.process.terminate()
            self.assertEqual(bridge.process.wait(TIMEOUT_S), 1)
        self.assertIn("1 cues had reached no gateway", bridge.read_log())

    def test_an_off_air_site_says_that_its_cues_stay_inside(self):
        with EmulatedSpace(EXECUTABLE, deadline_ms=1500) as space:
            nyc, lon = Studio(space, "nyc"), Studio(space, "lon", "--echo")
            lon.bridge.wait_for_log("track-cues.pem.*: connected")
            run_program(EXECUTABLE, "air", "off", space.page_url)
            lon.dump.wait_for_log("/viewcast/error s .*off the air")
            write_tone(space.directory / "solo.wav", 400, 8000, 1)
            run_command = start_player(space.start_client, "lon", "music serve", "track-music", "solo.wav")
            wait_until(lambda: "only its own studio hears" in run_command("status")[1], lambda: "no warning")
            lon.send_message("/private")
            lon.dump.wait_for_log("/private")
            run_program(EXECUTABLE, "air", "on", space.page_url)
            nyc.dump.wait_for_log("/viewcast/error s .*1 cues were withheld")
            self.assertNotIn("/private", nyc.dump.read_log())

    def test_another_site_controls_the_music_and_records_it_in_a_take(self):
        write_tone(self.space.directory / "duet.wav", 400, 8000, 600)
        viewer = f"--viewer-credential={self.space.get_credential('nyc', 'viewer-lobby')}"
        self.space.start_client("nyc", "music serve", "track-music", "duet.wav", viewer, "--listen=127.0.0.1:0")
        self.syd.dump.wait_for_log('/viewcast/music/state ssf "paused" "duet.wav" 0.0')
        self.syd.send_message("/viewcast/music/load", "s", "solo")
        self.syd.dump.wait_for_log('/viewcast/error s .*"solo"')
        for command in ("tempo f 240", "seek f 60", "count_in i 2"):
            self.syd.send_message(*f"/viewcast/music/{command}".split())
        self.lon.dump.wait_for_log(r'(?s)"counting_in" "duet.wav" 59\.\d+.*"playing" "duet.wav" 60\.')

        recorder = self.space.start_client("nyc", "take recorder", "track-recorder", "takes", viewer)
        recorder.wait_for_log("connected")
        self.syd.send_message("/viewcast/take/start", "s", "run 1")
        self.syd.send_message("/viewcast/take/stop", "f", "0")
        recorder.wait_for_log("recording .*-run-1")
        self.syd.send_packet(make_bundle(time.time() + 5, b"/viewcast/take/stop\0,\0\0\0"))
        recorder.wait_for_log("finished")
        [take] = self.space.directory.glob("takes/on-air/*-run-1")
        # The other sites have no recorder, so the take is incomplete.
        self.space.start_process([EXECUTABLE, "take", "merge", take, "--output=take.mcap"]).process.wait(TIMEOUT_S)
        self.space.start_process([EXECUTABLE, "export", "take.mcap", "take.wav"]).process.wait(TIMEOUT_S)
        run_program(
            "ffmpeg", "-i", "take.wav", "-t", "4", "-f", "s16le", "-ac", "1", "take.raw", cwd=self.space.directory
        )
        self.assertAlmostEqual(measure_amplitude(self.space.directory / "take.raw", 400) / AMPLITUDE, 1, delta=0.2)
