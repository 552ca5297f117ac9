"""`viewcast music` at three sites behind emulated links. bench/music_timing.py measures the outputs' times."""

import json
import struct
import subprocess
import time
import unittest

from support import EXECUTABLE, SiteTestCase, run_program
from test_tracks import measure_amplitude

from viewcast import tracks
from viewcast_tools.emulated_space import SITE_NAMES, EmulatedSpace
from viewcast_tools.local_site import TIMEOUT_S, wait_until

# Of ffmpeg's sine source.
AMPLITUDE = 4096


def write_tone(path, frequency_hz, sample_rate, duration_s, *options):
    source = f"sine={frequency_hz}:sample_rate={sample_rate}:duration={duration_s}"
    run_program("ffmpeg", "-nostdin", "-f", "lavfi", "-i", source, *options, path)


def start_player(start_client, *arguments):
    """Returns a function that runs a command, and returns its exit code and text."""
    address = start_client(*arguments, "--listen=127.0.0.1:0").wait_for_log(r"listens on (\S+),")[1]

    def run_command(*command):
        arguments = [EXECUTABLE, "music", *command, "--player", address]
        result = subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
        return result.returncode, (result.stdout + result.stderr).strip()

    return run_command


def wait_for_tone(path, frequency_hz, process):
    wait_until(
        lambda: path.exists() and abs(measure_amplitude(path, frequency_hz) / AMPLITUDE - 1) < 0.2, process.read_log
    )


class ThreeSitesTest(unittest.TestCase):
    def check_start_time(self, space, site, start_time_s):
        """A new subscriber's statuses put position 0 at the stated time, within the clocks' errors."""
        gateways = [option.split("=")[1] for option in space.list_gateway_options(site)]
        with tracks.TrackClient(gateways, space.get_credential(site, "viewer-lobby")) as client:
            client.set_subscriptions(["*/music"])
            for _ in range(5):
                status = {}
                while status.get("state") != "playing" or not (clock := client.get_space_clock()):
                    message = client.wait_for_message(TIMEOUT_S)
                    lead_ms, status_size = struct.unpack_from("<HH", message.payload)
                    status = json.loads(message.payload[4 : 4 + status_size] or "{}")
                self.assertEqual(lead_ms, 1700)
                time_s = (message.capture_time_us + clock.offset_us) / 1e6 + lead_ms / 1e3 - status["position_s"]
                error_s = (message.capture_time_error_us + 2 * clock.error_us) / 1e6
                self.assertAlmostEqual(time_s, start_time_s, delta=0.001 + error_s)

    def test_every_site_and_a_late_joiner_are_at_one_position_across_crashes(self):
        space = self.enterContext(EmulatedSpace(EXECUTABLE, deadline_ms=1500))
        write_tone(space.directory / "duet.wav", 400, 8000, 600)
        run_command = start_player(space.start_client, "nyc", "music serve", "track-music", "duet.wav")
        start_time_s = time.time() + 2
        self.assertEqual(run_command("play", f"--at={start_time_s}")[0], 0)
        for site in SITE_NAMES:
            self.check_start_time(space, site, start_time_s)
        for site in SITE_NAMES:
            space.kill_active_gateway(site)
        for site in SITE_NAMES:
            self.check_start_time(space, site, start_time_s)
        receiver = space.start_client(
            "syd", "audio receive", "viewer-lobby", "--track=*/*", "--channels=1", "--output=heard"
        )
        wait_for_tone(space.directory / "heard", 400, receiver)
        self.assertRegex(run_command("pause")[1], r"^duet.wav: paused at \d:\d\d\.\d of 10:00\.0$")
        wait_until(lambda: measure_amplitude(space.directory / "heard", 400) < 10, receiver.read_log)


class FileTest(SiteTestCase):
    def start_player(self, *arguments):
        connection = ["--gateway", self.site.address, "--credential", self.site.get_credential("track-music")]
        return self.site.start_process([EXECUTABLE, "music", "serve", *connection, *arguments])

    def test_a_player_keeps_its_position_across_a_crash(self):
        self.site.run_command("credential", "issue", "space", "track", "studio/music")
        write_tone(self.site.directory / "duet.wav", 400, 8000, 60)
        players = []

        def start_client(*arguments):
            players.append(self.start_player(*arguments))
            return players[-1]

        self.assertEqual(start_player(start_client, "duet.wav")("seek", "42")[0], 0)
        wait_until(lambda: list(self.site.directory.rglob("*.music-state")), players[0].read_log)
        players[0].process.kill()
        run_command = start_player(start_client, "duet.wav")
        self.assertRegex(run_command("status")[1], "^duet.wav: paused at 0:42.0")
        self.assertEqual(run_command("play", "--at=2000")[0], 2)

    def test_common_formats_play_and_bad_files_leave_the_piece_playing(self):
        self.site.run_command("credential", "issue", "space", "track", "studio/music")
        directory = self.site.directory / "pieces"
        directory.mkdir()
        pieces = [("a b.mp3", 44_100), ("é.flac", 96_000), ("c.ogg", 22_050), ("d.opus", 48_000), ("e.wav", 11_025)]
        for index, (name, sample_rate) in enumerate(pieces):
            write_tone(directory / name, 300 + 100 * index, sample_rate, TIMEOUT_S if index == 4 else 20)
        write_tone(directory / "phone.m4a", 1000, 44_100, 1)
        # A variable rate without a Xing header. Its first frames are larger than the silent rest.
        write_tone(directory / "old.mp3", 1000, 44_100, 2, "-af", "apad=pad_dur=18", "-q:a", "0", "-write_xing", "0")
        (directory / "empty.wav").touch()
        (directory / "text.mp3").write_text("<html>Not found</html>\n" * 100)
        write_tone(directory / "radio.ogg", 1000, 22_050, 1)
        with (directory / "radio.ogg").open("ab") as chain:
            chain.write((directory / "c.ogg").read_bytes())
        run_command = start_player(self.start_player, directory)
        path = self.site.directory / "heard"
        connection = ["--gateway", self.site.address, "--credential", self.site.get_credential("viewer-lobby")]
        receiver = self.site.start_process(
            [EXECUTABLE, "audio", "receive", *connection, "--track=*/*", "--channels=1", "--output", path]
        )
        for index, (name, _) in enumerate(pieces):
            self.assertRegex(run_command("load", name)[1], rf"^{name}: paused at 0:00.0 of (0:20|1:30).[01]$")
            self.assertEqual(run_command("play")[0], 0)
            wait_for_tone(path, 300 + 100 * index, receiver)
        self.assertIn("is not a time in seconds since 1970", run_command("play", "--at", "20:00")[1])
        self.assertRegex(run_command("load", "old")[1], r"of 0:20.[01]$")
        self.assertRegex(run_command("load", "phone")[1], r"of 0:01.[01]$")
        self.assertRegex(run_command("load", "radio")[1], r"of 0:21.[01]$")
        self.assertEqual([run_command(*command)[0] for command in (["load", "e"], ["play"])], [0, 0])
        for name in ("empty", "text"):
            exit_code, text = run_command("load", name)
            self.assertEqual(exit_code, 2)
            self.assertIn("convert it with `ffmpeg", text)
        self.assertRegex(run_command("status")[1], "^e.wav: playing at")
        receive = [EXECUTABLE, "audio", "receive", *connection, "--track=*/*", "--channels=1", "--device"]
        wait_for_tone(self.site.directory / "card", 700, self.site.start_process([*receive, "file:card,raw"]))
        self.assertEqual(self.site.start_process([*receive, "no-such-card"]).process.wait(TIMEOUT_S), 2)
