"""`audio receive --exclude` takes the patterns of `--track`."""

from support import EXECUTABLE, SiteTestCase

from viewcast_tools.local_site import TIMEOUT_S, wait_until


class AudioExclusionTest(SiteTestCase):
    def start_audio(self, command, credential, *arguments):
        connection = ["--gateway", self.site.address, "--credential", self.site.get_credential(credential)]
        return self.site.start_process([EXECUTABLE, "audio", command, *connection, "--channels=1", *arguments])

    def start_receiver(self, pattern, output):
        return self.start_audio("receive", "viewer-lobby", "--track=*/*", "--exclude", pattern, "--output", output)

    def test_a_wildcard_excludes_the_matching_tracks(self):
        self.site.run_command("credential", "issue", "space", "track", "studio/music")
        silent, audible = self.site.directory / "silent", self.site.directory / "audible"
        for pattern, output in [("Studio/*", silent), ("*/voice", audible)]:
            self.start_receiver(pattern, output).wait_for_log("audio tracks of the space")
        (self.site.directory / "tone").write_bytes((b"\x00\x10" * 60 + b"\x00\xf0" * 60) * 400 * TIMEOUT_S)
        sender = self.start_audio("send", "track-music", "--input", "tone")
        wait_until(lambda: len(audible.read_bytes().strip(b"\0")) > 96_000, sender.read_log)
        self.assertEqual(set(silent.read_bytes()), {0})

    def test_a_malformed_pattern_is_an_input_error(self):
        self.assertEqual(self.start_receiver("music", "output").process.wait(TIMEOUT_S), 2)
