"""The installed product, away from the checkout and the build tree.

The installation is a package made from the build tree and unpacked, or the prefix in VIEWCAST_PREFIX.
"""

import os
import re
import shutil
import tempfile
import unittest
import urllib.request
from pathlib import Path

from capture_support import check_rehearsal
from deployment_guide import Installation, check_guide
from support import DEADLINE_MS, EXECUTABLE, SOURCE_DIRECTORY, run_program

from viewcast_tools.local_site import TIMEOUT_S, LocalSite


class InstallationTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="viewcast-package-")))
        cls.package = None
        if "VIEWCAST_PREFIX" in os.environ:
            cls.prefix = Path(os.environ["VIEWCAST_PREFIX"])
        else:
            run_program("cpack", "--config", EXECUTABLE.parent / "CPackConfig.cmake", "-B", cls.directory)
            [cls.package] = cls.directory.glob("viewcast_*.deb")
            run_program("dpkg", "-x", cls.package, cls.directory / "root")
            cls.prefix = cls.directory / "root/usr"
        cls.executable = cls.prefix / "bin/viewcast"
        cls.examples = cls.prefix / "share/doc/viewcast/examples"
        [library] = cls.prefix.rglob("libviewcast.so")
        cls.environment = {
            "PATH": os.environ["PATH"],
            "LD_LIBRARY_PATH": str(library.parent),
            "PKG_CONFIG_PATH": str(library.parent / "pkgconfig"),
            "PYTHONPATH": str(cls.prefix / "lib/python3/dist-packages"),
        }

    def start_site(self, **options):
        return self.enterContext(LocalSite(self.executable, 30, DEADLINE_MS, self.environment, **options))

    def check_examples(self, publisher, viewer):
        site = self.start_site()
        site.start_process([*publisher, site.get_credential("camera-0"), site.address])
        viewer_process = site.start_process([*viewer, site.get_credential("viewer-lobby"), site.address])
        viewer_process.wait_for_log(r"(?s)(studio/0: \d+ bytes\n.*?){5}")

    def test_the_deployment_guide_delivers_frames(self):
        unit_file = self.prefix / "lib/systemd/system/viewcast-gateway.service"
        check_guide(self, Installation(self.executable, unit_file, self.prefix / "sbin/viewcast-install-bundle"))

    def test_each_relative_link_of_the_manual_has_its_file(self):
        directory = self.examples.parent
        links = [
            (path.name, target)
            for path in directory.glob("*.md")
            for target in re.findall(r"\]\((?!https?:)([^)#]+)", path.read_text())
        ]
        self.assertIn(("sdk.md", "examples/viewer.c"), links)
        self.assertEqual([link for link in links if not (directory / link[1]).exists()], [])

    def test_all_packages_pass_lintian(self):
        if self.package is None:
            self.skipTest("VIEWCAST_PREFIX is set")
        # Only `./run package` configures the prefix /usr, for which CMake selects the multiarch directory.
        options = ["--fail-on", "error,warning", "--suppress-tags", "pkg-config-unavailable-for-cross-compilation"]
        run_program("lintian", *options, *self.directory.glob("*.deb"))

    def test_the_package_depends_on_its_libraries_and_holds_no_build_path(self):
        if self.package is None:
            self.skipTest("VIEWCAST_PREFIX is set")
        dependencies = run_program("dpkg-deb", "--field", self.package, "Depends").stdout
        expected_names = {"adduser", "chrony", "libc6", "libisal2", "libssl3"}
        self.assertLessEqual(expected_names, set(re.findall(r"[\w+.-]+", dependencies)))
        self.assertNotIn("PATH", run_program("readelf", "--dynamic", self.executable).stdout)
        for path in [*self.prefix.rglob("*.cmake"), *self.prefix.rglob("*.pc")]:
            self.assertNotIn(str(SOURCE_DIRECTORY), path.read_text())

    def test_measurement_commands_need_the_lab_package(self):
        if self.package is None:
            self.skipTest("VIEWCAST_PREFIX is set")
        command = [self.executable, "simulate", SOURCE_DIRECTORY / "scenarios/smoke.json"]
        command += ["--output-directory", self.directory / "run"]
        with self.assertRaisesRegex(AssertionError, "needs the package viewcast-lab"):
            run_program(*command)
        run_program("dpkg", "-x", *self.directory.glob("viewcast-lab_*.deb"), self.directory / "root")
        self.assertIn("view_quality", run_program(*command).stdout)
        options = ["--sites", "nyc", "--seeds", "2", "--duration-s", "1"]
        self.assertIn("upgrade nyc", run_program(self.executable, "plan", command[2], *options).stdout)

    def test_the_capture_package_publishes_a_dancer_and_alone_has_the_sensor_libraries(self):
        if self.package is None:
            self.skipTest("VIEWCAST_PREFIX is set")
        self.assertNotRegex(run_program("dpkg-deb", "--field", self.package, "Depends").stdout, "apriltag|openni|stb")
        with self.assertRaisesRegex(AssertionError, "needs the package viewcast-capture"):
            run_program(self.executable, "capture", "--help")
        run_program("dpkg", "-x", *self.directory.glob("viewcast-capture_*.deb"), self.directory / "root")
        check_rehearsal(self, self.executable)

    def test_only_the_lab_links_the_simulator_and_its_security_substitute(self):
        for program, is_expected in (("viewcast", False), ("viewcast-lab", True)):
            symbols = run_program("nm", "--demangle", EXECUTABLE.with_name(program)).stdout
            for name in ("create_simulated_security_provider", "viewcast::testbed::", "Simulation::"):
                self.assertEqual(name in symbols, is_expected, f"{name} in {program}")

    def test_only_the_music_player_loads_the_media_libraries(self):
        for program, is_expected in (("viewcast", False), ("viewcast-music", True)):
            libraries = run_program("readelf", "--dynamic", self.executable.with_name(program)).stdout
            self.assertEqual("libavcodec" in libraries, is_expected, program)

    def test_new_certificates_pass_strict_verification(self):
        site = self.start_site()
        authority = site.directory / "space/authority.pem"
        run_program("openssl", "verify", "-x509_strict", "-CAfile", authority, site.get_credential("camera-0"))

    def test_the_gateway_serves_the_installed_pages(self):
        site = self.start_site(extra_configuration='[http]\nlisten = "127.0.0.1:0"\n')
        url = site.gateway.wait_for_log(r"serves (\S+)\n")[1].rstrip("/")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{url}/viewcast_core.wasm", timeout=TIMEOUT_S) as response:
            self.assertEqual(response.read(), (self.prefix / "share/viewcast/web/viewcast_core.wasm").read_bytes())

    def test_the_c_examples_build_with_pkg_config_and_run(self):
        flags = run_program("pkg-config", "--cflags", "--libs", "viewcast", env=self.environment).stdout.split()
        for name in ("publisher", "viewer"):
            source = self.examples / f"{name}.c"
            run_program("cc", "-std=c99", "-Wall", "-Wpedantic", "-Werror", source, *flags, "-o", self.directory / name)
        self.check_examples([self.directory / "publisher"], [self.directory / "viewer"])

    def test_the_cpp_examples_build_with_the_cmake_package_and_run(self):
        build = self.directory / "examples"
        run_program("cmake", "-S", self.examples, "-B", build, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={self.prefix}")
        run_program("cmake", "--build", build)
        self.check_examples([build / "example_publisher_cpp"], [build / "example_viewer_cpp"])

    def test_the_python_examples_run(self):
        self.check_examples(*(["/usr/bin/python3", self.examples / name] for name in ("publisher.py", "viewer.py")))

    def test_the_examples_of_release_0_1_0_build_and_run(self):
        source, build = SOURCE_DIRECTORY / "tests/compatibility/0.1.0/examples", self.directory / "released-examples"
        run_program("cmake", "-S", source, "-B", build, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={self.prefix}")
        run_program("cmake", "--build", build)
        for language in ("c", "cpp"):
            self.check_examples([build / f"example_publisher_{language}"], [build / f"example_viewer_{language}"])
        self.check_examples(*(["/usr/bin/python3", source / name] for name in ("publisher.py", "viewer.py")))

    def test_pip_installs_the_bindings_with_their_types(self):
        source = shutil.copytree(SOURCE_DIRECTORY / "bindings/python", self.directory / "bindings")
        target = self.directory / "site-packages"
        options = ["--no-index", "--no-build-isolation", "--no-cache-dir", "--target", target]
        run_program("/usr/bin/python3", "-m", "pip", "install", *options, source)
        self.assertTrue((target / "viewcast/py.typed").exists())
        run_program("/usr/bin/python3", "-c", "import viewcast", env=self.environment | {"PYTHONPATH": str(target)})
