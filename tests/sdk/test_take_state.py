"""Which take the recorders follow, across off-air periods, restarts and replays."""

import unittest

from support import DEADLINE_MS, EXECUTABLE, run_program

from viewcast.tracks import TrackClient
from viewcast_tools.emulated_space import EmulatedSpace
from viewcast_tools.local_site import TIMEOUT_S, LocalSite, wait_until


def wait_for_exit(command):
    return command.process.wait(TIMEOUT_S), command.read_log()


class OffAirTest(unittest.TestCase):
    """lon goes off the air. syd runs no recorder, so no command exits with 0."""

    def setUp(self):
        self.space = self.enterContext(EmulatedSpace(EXECUTABLE, deadline_ms=1500))
        run_program(
            EXECUTABLE, "credential", "issue", "space", "track", "lon/take", "nyc/take", cwd=self.space.directory
        )
        self.nyc, self.lon = (self.start_command(site, "recorder", "recorder", site) for site in ("nyc", "lon"))
        gateways = [option.partition("=")[2] for option in self.space.list_gateway_options("nyc")]
        self.subscriber = self.enterContext(TrackClient(gateways, self.space.get_credential("nyc", "viewer-lobby")))
        self.subscriber.set_reliable_subscriptions(["lon/recorder"])
        self.wait_for_public_status(b"idle")

    def start_command(self, site, track_name, command, *arguments):
        viewer = f"--viewer-credential={self.space.get_credential(site, 'viewer-lobby')}"
        return self.space.start_client(site, f"take {command}", f"track-{track_name}", viewer, *arguments)

    def run_command(self, site, *arguments):
        return wait_for_exit(self.start_command(site, "take", *arguments))[1]

    def set_air(self, state):
        run_program(EXECUTABLE, "air", state, self.space.page_url)

    def wait_for_public_status(self, text):
        """Waits until nyc gets a status of lon that contains `text`, and that lon publishes after this call."""
        start_time_us = self.subscriber.get_time_us()

        def poll_status():
            message = self.subscriber.poll_message()
            if message is None or message.gap:
                return False
            self.assertNotIn(b"audition", message.payload)
            return message.capture_time_us > start_time_us and text in message.payload

        wait_until(poll_status, self.lon.read_log)

    def test_a_private_take_continues_on_the_air_and_stays_inside_its_studio(self):
        self.set_air("off")
        self.assertRegex(self.run_command("lon", "start", "audition"), r"lon: recording \S+-audition")
        self.set_air("on")
        for _ in range(3):
            self.wait_for_public_status(b"idle")
        self.assertRegex(self.run_command("lon", "status"), r"lon: recording \S+-audition")
        self.assertRegex(self.run_command("lon", "stop"), r"lon: (finished|idle)")
        self.lon.wait_for_log(r"finished \S+-audition")
        self.wait_for_public_status(b'"take":null')
        self.assertNotIn("audition", self.nyc.read_log())
        self.assertEqual([path.parent.parent.name for path in self.space.directory.glob("lon/*/*/*.mcap")], ["off-air"])

    def test_a_private_stop_ends_no_other_part_and_its_recorder_rejoins_on_the_air(self):
        self.run_command("nyc", "start", "run")
        self.lon.wait_for_log("recording")
        self.set_air("off")
        self.run_command("lon", "stop")
        self.lon.wait_for_log("finished.*its part ended before the take")
        self.set_air("on")
        self.lon.wait_for_log(r"(?s)finished.*recording \S+-run")
        self.wait_for_public_status(b'"phase":"recording"')
        self.assertNotIn("finish", self.nyc.read_log())

    def test_a_take_that_its_only_recorder_has_stopped_off_the_air_does_not_resume(self):
        self.nyc.stop_process()
        self.run_command("lon", "start", "run")
        self.lon.wait_for_log("recording")
        self.set_air("off")
        self.run_command("lon", "stop")
        self.lon.wait_for_log("finished")
        self.set_air("on")
        for _ in range(3):
            self.wait_for_public_status(b'"phase":"finished"')
        self.assertNotRegex(self.lon.read_log(), r"(?s)finished.*(joining|recording) \S+-run")


class SingleSiteTest(unittest.TestCase):
    def setUp(self):
        self.site = self.enterContext(LocalSite(EXECUTABLE, deadline_ms=DEADLINE_MS))
        self.site.run_command("credential", "issue", "space", "track", "studio/recorder", "studio/take", "studio/cues")

    def start_command(self, track_name, *arguments):
        options = ["--gateway", self.site.address, "--credential", self.site.get_credential(f"track-{track_name}")]
        options += ["--viewer-credential", self.site.get_credential("viewer-lobby")]
        return self.site.start_process([EXECUTABLE, "take", *arguments, *options])

    def start_recorder(self):
        recorder = self.start_command("recorder", "recorder", "takes")
        recorder.wait_for_log("track-recorder.pem.*: connected")
        recorder.wait_for_log("viewer-lobby.pem.*: connected")
        return recorder

    def start_take(self, recorder):
        wait_for_exit(self.start_command("take", "start"))
        return recorder.wait_for_log(r"recording ([\w-]+)")[1]

    def test_the_only_recorder_resumes_its_take_after_a_crash(self):
        recorder = self.start_recorder()
        name = self.start_take(recorder)
        state_path = self.site.directory / "takes/studio.take-state.json"
        wait_until(lambda: state_path.exists() and name in state_path.read_text(), recorder.read_log)
        recorder.stop_process()
        self.start_recorder().wait_for_log(f"recording {name}")
        part_names = sorted(path.name for path in self.site.directory.glob(f"takes/on-air/{name}/*"))
        self.assertEqual(len(part_names), 2, part_names)

    def test_a_replaced_recorder_exits(self):
        recorder = self.start_recorder()
        successor = self.start_recorder()
        exit_code, log = wait_for_exit(recorder)
        self.assertEqual(exit_code, 1, log)
        self.assertIn("a newer recorder of studio has replaced this one", log)
        self.start_take(successor)

    def test_replay_omits_the_commands_of_takes(self):
        recording = self.site.start_client("record", "viewer-lobby", "cues.mcap", "--track=studio/cues")
        credential = self.site.get_credential("track-cues")
        with (
            TrackClient([self.site.address], credential) as publisher,
            TrackClient([self.site.address], self.site.get_credential("viewer-lobby")) as subscriber,
        ):
            recording.wait_for_log("connected")
            for payload in (b'{"take":null}', b"last"):
                publisher.publish_message(payload, capture_time_us=publisher.get_time_us())
            path = self.site.directory / "cues.mcap"
            wait_until(lambda: path.exists() and b'{"take":null}' in path.read_bytes(), recording.read_log)
            recording.process.terminate()
            wait_for_exit(recording)
            subscriber.set_reliable_subscriptions(["studio/cues"])
            options = ["--gateway", self.site.address, f"--track=studio/cues={credential}"]
            replay = self.site.start_process([EXECUTABLE, "replay", "cues.mcap", *options])
            self.assertEqual(wait_until(subscriber.poll_message, replay.read_log).payload, b"last")
