"""The examples of a free-running, layered camera, each with the viewer of its language."""

import sys

from support import EXECUTABLE, SOURCE_DIRECTORY, SiteTestCase

from viewcast_tools.local_site import wait_until


class RigExampleTest(SiteTestCase):
    def check_language(self, language: str) -> None:
        output_path = self.site.directory / "output.txt"
        with output_path.open("w") as output:
            for name, credential in [("rig", "camera-0"), ("viewer", "viewer-lobby")]:
                script = [sys.executable, SOURCE_DIRECTORY / f"examples/{name}.py"]
                program = script if language == "py" else [EXECUTABLE.parent / f"example_{name}_{language}"]
                arguments = [*program, self.site.get_credential(credential), self.site.address]
                process = self.site.start_process(arguments, stdout=output)
        wait_until(lambda: output_path.read_text().count("studio/0: 7 + 15 bytes\n") >= 5, process.read_log)

    def test_c(self) -> None:
        self.check_language("c")

    def test_cpp(self) -> None:
        self.check_language("cpp")

    def test_python(self) -> None:
        self.check_language("py")


class SpaceWithoutPosesTest(RigExampleTest):
    def setUp(self) -> None:
        super().setUp()
        self.site.gateway.stop_process()
        path = self.site.directory / "gateway.toml"
        path.write_text(path.read_text().split("[[cameras]]")[0])
        self.site.address = self.site.start_process([EXECUTABLE, "gateway", path]).wait_for_log(r"listens on (\S+)\n")[
            1
        ]
