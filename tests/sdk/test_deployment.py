import unittest

from deployment_guide import Installation, check_guide, make_released_script, make_restore_script
from support import EXECUTABLE, SOURCE_DIRECTORY

BUILD_TREE = Installation(
    EXECUTABLE,
    SOURCE_DIRECTORY / "packaging/viewcast-gateway.service",
    SOURCE_DIRECTORY / "packaging/viewcast-install-bundle",
)


class DeploymentTest(unittest.TestCase):
    def test_the_guide_delivers_frames_before_and_after_a_reload_and_an_upgrade(self):
        check_guide(self, BUILD_TREE)

    def test_the_restore_steps_keep_revocations_that_are_newer_than_the_backup(self):
        check_guide(self, BUILD_TREE, make_restore_script)

    def test_the_guide_of_release_0_1_0_still_works(self):
        check_guide(self, BUILD_TREE, make_released_script)
