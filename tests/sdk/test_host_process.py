"""The library does not crash its application at exit, or because of the machine's settings."""

import os
import platform
import unittest

from support import EXECUTABLE, SOURCE_DIRECTORY, SiteTestCase, run_program


class HostProcessTest(SiteTestCase):
    def setUp(self):
        super().setUp()
        (self.site.directory / "frame").write_bytes(b"payload")
        self.site.start_client("camera", "camera-0", "--input", "frame", "--format", "files", "--loop")

    def receive_frame(self, *wrapper):
        connection = ["--gateway", self.site.address, "--credential", self.site.get_credential("viewer-lobby")]
        options = ["--stream", "studio/0", "--frame-count", "1", "--timeout-s", "60", "--output", "-"]
        self.assertEqual(run_program(*wrapper, EXECUTABLE, "viewer", *connection, *options).stdout, "payload")

    def build_program(self, name):
        program = self.site.directory / name
        options = [f"-I{SOURCE_DIRECTORY}/include", f"-L{os.environ['LD_LIBRARY_PATH']}", "-lviewcast", "-lssl"]
        run_program("cc", SOURCE_DIRECTORY / f"tests/sdk/{name}.c", *options, "-lcrypto", "-o", program)
        return program

    def test_a_program_exits_while_its_first_viewer_initializes_openssl(self):
        program = self.build_program("exit_during_initialization")
        run_program(program, self.site.address, self.site.get_credential("viewer-lobby"))

    def test_a_program_exits_just_as_openssl_has_registered_its_exit_handler(self):
        program = self.build_program("exit_during_registration")
        run_program(program, self.site.address, self.site.get_credential("viewer-lobby"))

    def test_a_program_exits_at_any_point_of_the_handshake(self):
        program = self.build_program("exit_client")
        for delay_us in range(0, 4000, 100):
            run_program(program, self.site.address, self.site.get_credential("viewer-lobby"), str(delay_us))

    def test_the_machines_tls_defaults_do_not_apply(self):
        path = self.site.directory / "openssl.cnf"
        for setting in ("MaxProtocol = TLSv1.2", "Protocol = -TLSv1.3", "ClientSignatureAlgorithms = RSA+SHA256"):
            with self.subTest(setting):
                path.write_text(f"openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\n{setting}\n")
                self.receive_frame("env", f"OPENSSL_CONF={path}")

    @unittest.skipUnless(platform.machine() == "x86_64", "only x86 has AVX")
    def test_a_cpu_whose_avx_state_is_disabled(self):
        self.receive_frame("qemu-x86_64", "-cpu", "Haswell,-xsave")
