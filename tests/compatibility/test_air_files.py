"""An `air off` that release 0.3.0 or 0.4.0 stored stays in force.

A gateway of each release wrote the files in the directory of that name, as gateway 0 of the site `site0`.
Never edit them.
"""

import itertools
import shutil
import tempfile
import unittest
from pathlib import Path

from support import EXECUTABLE, run_program

from viewcast_tools.local_site import LocalSite

STATES = {
    "site_off.air": "the site is off the air\n",
    "camera_off.air": "the site is on the air; camera 3 is off the air\n",
}


class AirFilesTest(unittest.TestCase):
    def test_a_stored_off_survives_the_upgrade_and_a_restart(self) -> None:
        site = self.enterContext(LocalSite(EXECUTABLE))
        site.run_command("credential", "issue", "space", "site", "site0", "--cameras", "1")
        for release, (name, expected_state) in itertools.product(("0.3.0", "0.4.0"), STATES.items()):
            state_directory = Path(tempfile.mkdtemp(dir=site.directory))
            shutil.copy(Path(__file__).parent / release / name, state_directory / "site0-gateway-0.air")
            (site.directory / "site0.toml").write_text(
                f'[gateway]\nlisten = "127.0.0.1:0"\nstate_directory = "{state_directory}"\n'
                'credential = "space/credentials/site0/gateway-0.pem"\n'
                '[site]\nname = "site0"\nuplink_mbps = 10\ndownlink_mbps = 10\nstarts_off_air = false\n'
                '[time]\nsource = "none"\n[http]\nlisten = "127.0.0.1:0"\n'
            )
            for _ in range(2):
                gateway = site.start_process([EXECUTABLE, "gateway", "site0.toml"])
                url = gateway.wait_for_log(r"serves (\S+)\n")[1]
                self.assertEqual(run_program(EXECUTABLE, "air", "show", url).stdout, expected_state, (release, name))
                gateway.wait_for_log(expected_state)
                self.assertNotIn("damaged", gateway.read_log())
                gateway.process.terminate()
                gateway.process.wait()
