"""`viewcast air` on a real gateway, whose camera and data track have a viewer at another site."""

import http.client
import os
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.parse

from support import DEADLINE_MS, EXECUTABLE, SiteTestCase, run_program

import viewcast
from viewcast import tracks
from viewcast_tools.local_site import wait_until

OFF_AIR = (0, "the site is off the air\n")
ON_AIR = (0, "the site is on the air\n")


class AirTest(SiteTestCase):
    def setUp(self):
        super().setUp()
        self.site.run_command("credential", "issue", "space", "site", "wings", "--cameras", "1")
        self.site.run_command("credential", "issue", "space", "track", "wings/voice")

    def start_gateway(self, gateway_keys="", site_keys="starts_off_air = false\n", peer_address=None, http_keys=""):
        peer_address = peer_address or self.site.address
        (self.site.directory / "wings.toml").write_text(
            '[gateway]\nlisten = "127.0.0.1:0"\ncredential = "space/credentials/wings/gateway-0.pem"\n'
            f'{gateway_keys}[site]\nname = "wings"\nuplink_mbps = 100\ndownlink_mbps = 100\n{site_keys}'
            f'[space]\nframes_per_second = 30\ndeadline_ms = {DEADLINE_MS}\n[time]\nsource = "none"\n'
            f'[http]\nlisten = "127.0.0.1:0"\n{http_keys}[[peers]]\nname = "studio"\naddresses = ["{peer_address}"]\n'
        )
        gateway = self.gateway = self.site.start_process([EXECUTABLE, "gateway", "wings.toml"])
        self.url = gateway.wait_for_log(r"serves (\S+)\n")[1]
        return gateway.wait_for_log(r"listens on (\S+)\n")[1]

    def reserve_silent_address(self):
        silent_socket = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        silent_socket.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{silent_socket.getsockname()[1]}"

    def run_air(self, command, *options):
        arguments = [EXECUTABLE, "air", command, self.url, *options]
        result = subprocess.run(arguments, capture_output=True, text=True, check=False)
        return result.returncode, result.stdout + result.stderr

    def send_request(self, method, path, headers=None):
        connection = http.client.HTTPConnection(self.url.removeprefix("http://"))
        self.addCleanup(connection.close)
        connection.request(method, path, headers=headers or {})
        return connection

    def test_nothing_leaves_between_off_and_on_and_the_viewer_is_told_why(self):
        addresses = [self.start_gateway(site_keys="")]
        self.assertEqual(self.run_air("show")[1].splitlines()[0], "the site is off the air")
        credentials = self.site.directory / "space/credentials/wings"
        camera = self.enterContext(viewcast.Publisher(addresses, credentials / "camera-0.pem"))
        voice = self.enterContext(tracks.TrackClient(addresses, credentials / "track-voice.pem"))
        connection = ([self.site.address], self.site.get_credential("viewer-lobby"))
        viewer = self.enterContext(viewcast.Viewer(*connection))
        subscriber = self.enterContext(tracks.TrackClient(*connection))
        viewer.set_ranking(["wings/0"])
        subscriber.set_subscriptions(["wings/voice"])
        frames, messages, causes = set(), set(), set()

        def exchange_payload(payload):
            camera.publish_frame(payload, capture_time_us=camera.get_time_us(), is_keyframe=True)
            voice.publish_message(payload)
            messages.update(message.payload for message in iter(subscriber.poll_message, None))
            for event in iter(viewer.poll_event, None):
                if isinstance(event, viewcast.Instant):
                    frames.update(bytes(frame.payload) for frame in event.frames)
                elif isinstance(event, viewcast.StreamStatus) and event.detail:
                    causes.add(event.detail.cause)
            return viewcast.Cause.OFF_AIR in causes if payload == b"private" else payload in frames & messages

        for setting, payload in [("on", b"before"), ("off", b"private"), ("on", b"after")]:
            output = run_program(EXECUTABLE, "air", setting, self.url).stdout
            self.assertEqual(output, f"the site is {setting} the air\n")
            causes.clear()
            wait_until(lambda payload=payload: exchange_payload(payload), lambda: str((frames, messages, causes)))
        wait_until(lambda: not camera.get_status().is_off_air, lambda: "the tally light is still off")
        self.assertEqual(frames | messages, {b"before", b"after"})
        run_program(EXECUTABLE, "air", "off", self.url, "--camera", "0")
        output = run_program(EXECUTABLE, "air", "show", self.url).stdout
        self.assertEqual(output, "the site is on the air; camera 0 is off the air\n")
        wait_until(lambda: camera.get_status().is_off_air, lambda: "the tally light is still on")

    def test_a_reliable_subscription_gets_a_gap_for_a_private_message(self):
        credential = self.site.directory / "space/credentials/wings/track-voice.pem"
        voice = self.enterContext(tracks.TrackClient([self.start_gateway()], credential))
        subscriber = self.enterContext(
            tracks.TrackClient([self.site.address], self.site.get_credential("viewer-lobby"))
        )
        subscriber.set_reliable_subscriptions(["wings/voice"])
        events = set()

        def exchange_payload(payload):
            voice.publish_message(payload)
            events.update(message.gap or message.payload for message in iter(subscriber.poll_message, None))
            return payload in events

        wait_until(lambda: exchange_payload(b"before"), lambda: str(events))
        self.assertEqual(self.run_air("off"), OFF_AIR)
        voice.publish_message(b"private")
        self.assertEqual(self.run_air("on"), ON_AIR)
        wait_until(lambda: exchange_payload(b"after"), lambda: str(events))
        self.assertEqual(events, {b"before", "withheld", b"after"})

    def test_a_take_command_that_waits_for_its_gateway_across_an_on_stays_inside(self):
        self.site.run_command("credential", "issue", "space", "track", "wings/take")
        self.site.run_command("credential", "issue", "space", "viewer", "wings/lobby")
        address = self.start_gateway(site_keys='local_networks = ["127.0.0.0/8"]\n')
        credentials = self.site.directory / "space/credentials/wings"
        inside = self.enterContext(tracks.TrackClient([address], credentials / "viewer-lobby.pem"))
        outside = self.enterContext(tracks.TrackClient([self.site.address], self.site.get_credential("viewer-lobby")))
        payloads = {inside: bytearray(), outside: bytearray()}
        for subscriber in payloads:
            subscriber.set_reliable_subscriptions(["wings/take"])
        self.wait_for_peer()

        def start_take(label, *addresses):
            options = ["--credential", credentials / "track-take.pem"]
            options += ["--viewer-credential", credentials / "viewer-lobby.pem"]
            options += [word for gateway in addresses for word in ("--gateway", gateway)]
            return self.site.start_process([EXECUTABLE, "take", "start", label, *options])

        def has_label(subscriber, label):
            payloads[subscriber] += b"".join(message.payload for message in iter(subscriber.poll_message, None))
            return label in payloads[subscriber]

        probe = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        probe.bind(("127.0.0.1", 0))
        probe.settimeout(60)
        self.gateway.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.gateway.process.pid, os.WUNTRACED)
        command = start_take("secret", address, f"127.0.0.1:{probe.getsockname()[1]}")
        probe.recv(2000)  # The command has started.
        command.process.send_signal(signal.SIGSTOP)
        self.gateway.process.send_signal(signal.SIGCONT)
        time.sleep(0.2)  # Commands that are at most 0.1 s apart count as simultaneous.
        self.assertEqual(self.run_air("on"), ON_AIR)
        command.process.send_signal(signal.SIGCONT)
        wait_until(lambda: has_label(inside, b"secret"), command.read_log)
        command = start_take("public", address)
        wait_until(lambda: has_label(outside, b"public"), command.read_log)
        self.assertNotIn(b"secret", payloads[outside])

    def test_the_state_survives_a_kill_and_a_damaged_file_starts_off_the_air(self):
        self.start_gateway()
        for command, is_damaged, expected in [("off", False, OFF_AIR), ("on", False, ON_AIR), ("on", True, OFF_AIR)]:
            self.assertEqual(self.run_air(command)[0], 0)
            self.gateway.stop_process()
            if is_damaged:
                path = self.site.directory / "wings-gateway-0.air"
                path.write_bytes(path.read_bytes()[:-1])
            self.start_gateway()
            self.assertEqual(self.run_air("show"), expected)

    def test_by_default_a_restart_is_off_the_air_with_any_disk_and_the_operator_is_told(self):
        path = self.site.directory / "wings-gateway-0.air"
        self.start_gateway(site_keys="")
        self.assertEqual(self.run_air("on"), ON_AIR)
        os.link(path, path.with_name("backup"))
        self.assertEqual(self.run_air("off"), OFF_AIR)
        self.gateway.stop_process()
        path.with_name("backup").replace(path)
        address = self.start_gateway(site_keys="", peer_address=self.reserve_silent_address())
        notice = r"(?s)the site is off the air.*no `air on` since it started.*Run `viewcast air on`"
        self.gateway.wait_for_log(notice)
        self.assertRegex(self.run_air("show")[1], notice)
        file = self.site.directory / "wings.toml"
        text = file.read_text().replace("127.0.0.1:0", address, 1)
        file.with_name("doctor.toml").write_text(text.replace("127.0.0.1:0", self.url.removeprefix("http://")))
        for arguments in (["status", self.url], ["doctor", file.with_name("doctor.toml")]):

            def read_output(arguments=arguments):
                result = subprocess.run([EXECUTABLE, *arguments], capture_output=True, text=True, check=False)
                return " ".join(result.stdout.split())

            wait_until(lambda read_output=read_output: re.search(notice, read_output()), read_output)

    def test_without_contact_an_off_is_confirmed_only_by_every_source(self):
        addresses = [self.start_gateway(peer_address=self.reserve_silent_address())]
        exit_code, output = self.run_air("off")
        self.assertEqual(exit_code, 1)
        self.assertIn("NOT confirmed: no camera or track is connected", output)
        credentials = self.site.directory / "space/credentials/wings"
        with tracks.TrackClient(addresses, credentials / "track-voice.pem"):
            wait_until(lambda: self.run_air("off") == OFF_AIR, lambda: "the track does not confirm")
        with viewcast.Publisher(addresses, credentials / "camera-0.pem") as camera:
            wait_until(lambda: camera.get_status().is_off_air, lambda: "the tally light is still on")
            wait_until((self.site.directory / "wings-gateway-0.cameras").exists, lambda: "the camera is not stored")
            self.assertEqual(self.run_air("off"), OFF_AIR)
        exit_code, output = self.run_air("off", "--absent", "camera-1")
        self.assertEqual(exit_code, 3)
        self.assertIn("NOT confirmed by camera-0. ", output)
        self.assertEqual(self.run_air("off", "--absent", "camera-1,camera-0"), OFF_AIR)

    def test_status_200_without_the_gateways_tag_and_state_confirms_nothing(self):
        server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        server.settimeout(60)
        arguments = [EXECUTABLE, "air", "off", f"127.0.0.1:{server.getsockname()[1]}"]
        for tag, body, expected_code in [
            ('"1"', "", 1),
            ('"1"', OFF_AIR[1], 1),
            ('"air-1"', ON_AIR[1], 1),
            ('"air-1"', "the site is off the air; camera 1 is on the air\n", 1),
            ('W/"air-1"', OFF_AIR[1], 0),
        ]:
            command = self.enterContext(subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
            with server.accept()[0] as client:
                client.recv(4096)
                client.sendall(f"HTTP/1.1 200 OK\r\nETag: {tag}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
                self.assertEqual(command.wait(), expected_code, (tag, body))

    def test_the_entity_tag_follows_the_state_and_matches_within_a_list(self):
        def read_tag():
            return self.send_request("GET", "/api/air").getresponse().headers["ETag"]

        self.start_gateway()
        self.assertEqual(self.run_air("off"), OFF_AIR)
        tag = read_tag()
        self.gateway.stop_process()
        self.start_gateway()
        for condition, expected_status in [(f"W/{tag}", 412), ('"other"', 412), (f'"other", {tag}', 200)]:
            response = self.send_request("PUT", "/api/air/on", {"If-Match": condition}).getresponse()
            self.assertEqual(response.status, expected_status)
        self.assertNotEqual(read_tag(), tag)

    def test_a_replaced_gateway_claims_neither_a_role_nor_an_air_state(self):
        self.start_gateway()
        wait_until(lambda: self.run_air("show") == ON_AIR, lambda: "the gateway does not answer")
        first_url = self.url
        time.sleep(2)  # The peer orders the two processes by their uptimes.
        self.start_gateway()
        self.url = first_url

        def is_replaced():
            response = self.send_request("GET", "/healthz").getresponse()
            return (response.status, response.read()) == (503, b"replaced\n")

        wait_until(is_replaced, lambda: "/healthz does not report the replacement")
        exit_code, output = self.run_air("show")
        self.assertEqual(exit_code, 1)
        self.assertIn("a newer gateway has replaced this one", output)

    def test_a_damaged_file_is_replaced_by_a_stored_off(self):
        path = self.site.directory / "wings-gateway-0.air"
        path.write_bytes(b"")
        self.start_gateway()
        wait_until(path.read_bytes, lambda: "the damaged file is not replaced")
        self.gateway.stop_process()
        self.start_gateway(peer_address=self.reserve_silent_address())
        self.assertEqual(self.run_air("show"), OFF_AIR)

    def test_a_damaged_file_of_another_index_acts_as_one_stored_off(self):
        (self.site.directory / "wings-gateway-1.air").write_bytes(b"")
        self.start_gateway()
        for command, expected in [("show", OFF_AIR), ("on", ON_AIR)]:
            self.assertEqual(self.run_air(command), expected)
            self.gateway.stop_process()
            self.start_gateway()
            self.assertEqual(self.run_air("show"), expected)

    def test_the_state_survives_a_change_of_the_index_and_of_the_spelling_of_the_name(self):
        peer_address = self.reserve_silent_address()
        self.start_gateway(peer_address=peer_address)
        self.assertEqual(self.run_air("off", "--absent", "all"), OFF_AIR)
        self.gateway.stop_process()
        (self.site.directory / "wings-gateway-0.air").rename(self.site.directory / "Wings-gateway-1.air")
        self.start_gateway()
        self.assertEqual(self.run_air("show"), OFF_AIR)

    def test_an_on_whose_first_request_is_delayed_does_not_undo_a_later_off(self):
        self.start_gateway()
        gateway_url = urllib.parse.urlsplit(self.url)
        proxy = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        proxy.settimeout(60)
        arguments = [EXECUTABLE, "air", "on", f"127.0.0.1:{proxy.getsockname()[1]}"]
        command = self.enterContext(subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True))
        client = self.enterContext(proxy.accept()[0])
        proxy.close()
        client.recv(4096)
        time.sleep(0.2)
        self.assertEqual(self.send_request("PUT", "/api/air/off").getresponse().status, 200)
        with socket.create_connection((gateway_url.hostname, gateway_url.port)) as server:
            server.sendall(f"GET /api/air HTTP/1.1\r\nHost: {gateway_url.netloc}\r\nConnection: close\r\n\r\n".encode())
            client.sendall(server.makefile("rb").read())
        self.assertIn("not applied: an `air off` came", command.communicate()[1])
        self.assertEqual(command.returncode, 1)

    def test_a_camera_goes_off_the_air_before_it_connects(self):
        self.start_gateway()
        exit_code, output = self.run_air("off", "--camera", "3")
        self.assertEqual(exit_code, 3)
        self.assertIn("knows no camera", output)
        expected = (0, "the site is on the air; camera 3 is off the air\n")
        self.assertEqual(self.run_air("show"), expected)
        self.assertEqual(self.run_air("off", "--camera", "3", "--absent", "camera-3"), expected)
        self.assertEqual(self.run_air("on", "--camera", "3"), ON_AIR)

    def test_an_off_for_a_camera_beside_the_known_ones_applies_and_exits_with_3(self):
        credential = self.site.directory / "space/credentials/wings/camera-0.pem"
        camera = self.enterContext(viewcast.Publisher([self.start_gateway()], credential))
        self.assertEqual(self.run_air("off"), OFF_AIR)
        self.assertEqual(self.run_air("on"), ON_AIR)
        wait_until(lambda: camera.get_status().is_connected, lambda: "the camera is not connected")
        wait_until((self.site.directory / "wings-gateway-0.cameras").exists, lambda: "the camera is not stored")
        for _ in range(2):
            exit_code, output = self.run_air("off", "--camera", "1")
            self.assertEqual(exit_code, 3)
            self.assertIn("knows only camera 0", output)
        expected = (0, "the site is on the air; camera 1 is off the air\n")
        self.assertEqual(self.run_air("show"), expected)
        self.assertEqual(self.run_air("off", "--camera", "1", "--absent", "camera-1"), expected)

    def wait_for_peer(self):
        def has_link():
            return '"delay_ms"' in run_program(EXECUTABLE, "status", "--json", "--site-only", self.url).stdout

        wait_until(has_link, lambda: "the gateway has no session with its peer")

    def test_an_off_needs_a_replaced_process_until_the_operator_states_that_it_is_stopped(self):
        self.start_gateway()
        self.wait_for_peer()
        self.gateway.process.send_signal(signal.SIGSTOP)
        time.sleep(2)  # The peer orders the two processes by their uptimes.
        self.start_gateway()
        wait_until(lambda: self.run_air("off")[0] == 3, lambda: str(self.run_air("off")))
        self.assertIn("NOT confirmed by previous-gateway-0. ", self.run_air("off")[1])
        self.assertEqual(self.run_air("off", "--absent", "all"), OFF_AIR)
        self.assertEqual(self.run_air("off", "--absent", "previous-gateway-1")[0], 3)
        self.assertEqual(self.run_air("off", "--absent", "previous-gateway-0"), OFF_AIR)
        self.assertEqual(self.run_air("off"), OFF_AIR)

    def test_a_source_that_a_signal_has_ended_need_not_confirm(self):
        address = self.start_gateway(site_keys="")
        self.wait_for_peer()
        live_options = ["--input", "-", "--live", "--max-capture-delay-ms", "100"]
        bundle = self.site.directory / "camera-0"
        bundle.mkdir()
        shutil.copy(self.site.directory / "space/credentials/wings/camera-0.pem", bundle / "credential.pem")
        (bundle / "options").write_text(f"--gateway {address} --credential credential.pem\n")
        (self.site.directory / "rig.toml").write_text(
            'volume_max_meters = [3, 3, 3]\n[[cameras]]\nbundle = "camera-0"\ncommand = ["sleep", "60"]\n'
        )
        for command, name, signal_number, expected_code in [
            (["camera"], "camera-0", signal.SIGINT, 0),
            (["camera"], "camera-0", signal.SIGHUP, 0),
            (["audio", "send"], "track-voice", signal.SIGTERM, 0),
            (["capture", "rig.toml"], "camera-0", signal.SIGINT, 0),
            (["camera"], "camera-0", signal.SIGKILL, 3),
        ]:
            connection = ["--gateway", address, "--credential", f"space/credentials/wings/{name}.pem"]
            options = [] if "capture" in command else [*connection, *live_options]
            arguments = ["env", "--default-signal", EXECUTABLE, *command, *options]
            source = self.site.start_process(arguments, stdin=subprocess.PIPE).process
            self.addCleanup(source.stdin.close)

            def is_awaited(source=source, name=name):
                time.sleep(0.5)
                source.send_signal(signal.SIGSTOP)
                os.waitpid(source.pid, os.WUNTRACED)
                output = self.run_air("off")[1]
                source.send_signal(signal.SIGCONT)
                return f"NOT confirmed by {name}. " in output and self.run_air("off") == OFF_AIR

            wait_until(is_awaited, lambda: "the source has not connected")
            source.send_signal(signal_number)
            self.assertEqual(source.wait(), -signal_number)
            self.assertEqual(self.run_air("off")[0], expected_code, (command, signal_number))

    def test_with_tls_the_commands_take_the_listener_and_its_token_from_the_gateways_file(self):
        options = "req -x509 -newkey ed25519 -nodes -subj /CN=wings.example -keyout tls.key -out tls.crt"
        run_program("openssl", *options.split(), cwd=self.site.directory)
        (self.site.directory / "token").touch(0o600)
        (self.site.directory / "token").write_text(32 * "t")
        self.start_gateway(http_keys='tls_certificate = "tls.crt"\ntls_key = "tls.key"\ntoken_file = "token"\n')
        authority = self.url.removeprefix("https://")
        file = self.site.directory / "local.toml"
        text = file.with_name("wings.toml").read_text()
        file.write_text(text.replace('[http]\nlisten = "127.0.0.1:0"', f'[http]\nlisten = "{authority}"'))
        for setting, expected in [("off", OFF_AIR), ("show", OFF_AIR), ("on", ON_AIR)]:
            self.assertEqual(run_program(EXECUTABLE, "air", setting, "--gateway-file", file).stdout, expected[1])
        self.assertIn("wings", run_program(EXECUTABLE, "status", "--gateway-file", file).stdout)
        run_program("openssl", *options.split(), cwd=self.site.directory)
        with self.assertRaisesRegex(AssertionError, "exited with 1(?s:.*)reload the gateway"):
            run_program(EXECUTABLE, "air", "off", "--gateway-file", file)
        self.url = authority
        self.assertRegex(self.run_air("off")[1], "https:// URL, --token-file, and --ca-file")

    def test_a_command_fails_if_it_cannot_be_stored(self):
        self.start_gateway('state_directory = "wings.toml/state"\n')
        exit_code, output = self.run_air("off")
        self.assertEqual(exit_code, 1)
        self.assertIn("NOT stored", output)
        self.assertEqual(self.run_air("show"), OFF_AIR)

    def test_an_invalid_or_stale_on_changes_nothing(self):
        self.start_gateway()
        old_tag = self.send_request("GET", "/api/air").getresponse().headers["ETag"]
        self.assertEqual(self.run_air("off"), OFF_AIR)
        for camera, expected in [("7", "no camera 7"), ("", "--camera"), ("0,1", "--camera"), ("65536", "CAMERA")]:
            exit_code, output = self.run_air("on", "--camera", camera)
            self.assertNotEqual(exit_code, 0)
            self.assertIn(expected, output)
        self.assertEqual(self.send_request("PUT", "/api/air/on?camera=0").getresponse().status, 400)
        self.assertEqual(self.send_request("PUT", "/api/air/on", {"If-Match": old_tag}).getresponse().status, 412)
        self.gateway.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.gateway.process.pid, os.WUNTRACED)
        abandoned = self.send_request("PUT", "/api/air/on")
        abandoned.sock.shutdown(socket.SHUT_WR)
        self.gateway.process.send_signal(signal.SIGCONT)
        self.assertEqual(abandoned.getresponse().status, 408)
        self.assertEqual(self.run_air("show"), OFF_AIR)
