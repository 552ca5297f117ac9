import unittest

from deployment_guide import check_guide
from support import EXECUTABLE, SOURCE_DIRECTORY


class DeploymentTest(unittest.TestCase):
    def test_the_guide_delivers_frames_between_two_sites_before_and_after_an_upgrade(self):
        check_guide(self, EXECUTABLE, SOURCE_DIRECTORY / "packaging/viewcast-gateway.service", {})
