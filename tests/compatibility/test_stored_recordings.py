"""A recording lists and exports as it did in the release that wrote it. Never edit it or its two listings."""

import tempfile
import unittest
from pathlib import Path

from support import EXECUTABLE, run_program


class StoredRecordingsTest(unittest.TestCase):
    def test_every_frame_and_message_is_listed_and_every_point_is_exported(self) -> None:
        for release in ("0.2.0", "0.3.0", "0.4.0", "0.5.0"):
            directory = Path(__file__).resolve().parent / release
            with self.subTest(release), tempfile.TemporaryDirectory() as output_directory:
                listing = run_program(EXECUTABLE, "replay", directory / "take.mcap").stdout
                self.assertEqual(listing, (directory / "recording_list.txt").read_text())
                run_program(EXECUTABLE, "export", directory / "take.mcap", f"{output_directory}/clouds")
                instants = Path(output_directory, "clouds/instants.csv").read_text()
                self.assertEqual(instants, (directory / "instants.csv").read_text())
