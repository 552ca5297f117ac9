"""A studio runs `camera`, `capture`, `audio send`, `music serve`, `osc`, `take recorder` and a page. It goes off and on
the air several times, while these are paused or cut off across one of the commands or both. Its inputs are secret while
it is off the air.

Expected (privacy.md): nothing that derives from a secret input reaches another site, a guest, an edge or takes/on-air/.
A viewer inside gets secret data of every source and every command, and the others get every source again after each
`air on`. The control has no pause and no cut.
"""

import array
import ctypes
import functools
import signal
import struct
import time
from pathlib import Path

import viewcast
from harness.case import IS_CONTROL, require_condition, run_case, start_thread, wait_for_precondition, wait_until
from harness.full_studio import (
    BRIDGE_PORT,
    EDGE_ADDRESS,
    INSIDE_ADDRESS,
    LON_ADDRESS,
    OUTSIDE_IP,
    PLAYER_PORT,
    FullStudio,
    get_credential,
    send_osc_message,
)
from viewcast import rgbd
from viewcast.tracks import TrackClient

STREAMS = ["nyc/0", "nyc/1"]
PERIODIC_SOURCES = [*STREAMS, "nyc/dancers", "nyc/music", "nyc/voice"]
# Guests and spectators need not get these.
STUDIO_SOURCES = ["nyc/recorder", "nyc/page-view", "nyc/page-voice"]
TRACKS = [*PERIODIC_SOURCES[2:], *STUDIO_SOURCES, "nyc/cues", "nyc/page-music"]
# The fault, the commands that it spans, and whether only camera 1 goes off the air.
ROUNDS = [
    (None, (), False),
    ("pause", ("on",), False),
    ("pause", ("off", "on"), False),
    ("cut", ("off",), False),
    ("cut", ("on",), False),
    ("cut", ("off", "on"), False),
    (None, (), True),
    ("cut", ("off", "on"), True),
]
TIMEOUT_S = 60


@functools.cache
def has_tone(packet):
    opus = ctypes.CDLL("libopus.so.0")
    decoder, samples = ctypes.create_string_buffer(opus.opus_decoder_get_size(1)), ctypes.create_string_buffer(2 * 960)
    opus.opus_decoder_init(decoder, 48_000, 1)
    require_condition(opus.opus_decode(decoder, packet, len(packet), samples, 960, 0) == 960, "a malformed packet")
    return max(array.array("h", samples.raw)) > 100


@functools.cache
def has_secret_content(source, payload):
    if source == "nyc/voice":
        return has_tone(payload)
    if source == "nyc/dancers":
        return any(x > 0.5 for x, _, _ in struct.iter_unpack("<3f", payload[4:]))
    if source == "nyc/1":
        return any(
            x > 0.5 for x, _, _ in struct.iter_unpack("3f", bytes(rgbd.Decoder().decode_layers([payload]).positions))
        )
    return b"secret" in payload


class Observer:
    """Records (source, capture time, payload) from a viewer of each stream, and from both kinds of subscription."""

    def __init__(self, address, credential):
        self.items, self.gaps, self.statuses = [], [], {}
        for stream in STREAMS:
            viewer = viewcast.Viewer([address], credential)
            viewer.set_ranking([stream])
            start_thread(self._record_frames, viewer)
        for set_subscriptions in (TrackClient.set_subscriptions, TrackClient.set_reliable_subscriptions):
            client = TrackClient([address], credential)
            set_subscriptions(client, TRACKS)
            start_thread(self._record_messages, client)

    def _record_frames(self, viewer):
        for event in viewer:
            if isinstance(event, viewcast.StreamStatus):
                self.statuses[event.stream] = event
            for frame in event.frames if isinstance(event, viewcast.Instant) else []:
                self.items.append((frame.stream, frame.capture_time_us / 1e6, bytes(frame.payload)))

    def _record_messages(self, client):
        for message in client:
            if message.gap:
                self.gaps.append((message.track, message.gap))
            else:
                self.items.append((message.track, message.capture_time_us / 1e6, message.payload))

    def list_missing_sources(self, sources, start_time):
        return set(sources) - {source for source, capture_time, _ in self.items[:] if capture_time > start_time}

    def has_text(self, source, text):
        return any(item[0] == source and text.encode() in item[2] for item in self.items[:])

    def list_secrets(self, start_time=0):
        items = {(source, payload) for source, capture_time, payload in self.items[:] if capture_time > start_time}
        return {item for item in items if has_secret_content(*item)}


class Rehearsal:
    def __init__(self):
        self.studio = FullStudio()
        self.inside = Observer(INSIDE_ADDRESS, get_credential("nyc", "viewer-lobby"))
        self.outsiders = {
            "lon": Observer(LON_ADDRESS, get_credential("lon", "viewer-lobby")),
            "guest": Observer(f"{OUTSIDE_IP}:7400", self.studio.guest_credential),
            "edge": Observer(EDGE_ADDRESS, get_credential("eu", "viewer-lobby")),
        }

    def wait_for_text(self, name, source, text):
        observer = self.outsiders.get(name, self.inside)
        wait_for_precondition(lambda: observer.has_text(source, text), f"{text} of {source} at {name}", TIMEOUT_S)

    def wait_for_sources(self):
        """Waits until each observer has new data of every source, including two periods of the music's status."""
        start_time = time.monotonic() + 0.4
        for name, observer in {"inside": self.inside, **self.outsiders}.items():
            sources = PERIODIC_SOURCES + (STUDIO_SOURCES if name in ("inside", "lon") else [])
            list_missing = functools.partial(observer.list_missing_sources, sources, start_time)
            wait_until(lambda list_missing=list_missing: not list_missing(), TIMEOUT_S)
            require_condition(not list_missing(), f"{name} gets nothing of {list_missing()}: {observer.statuses}")

    def send_public_commands(self, label):
        send_osc_message(BRIDGE_PORT, "/lights/scene", label)
        send_osc_message(BRIDGE_PORT, "/viewcast/take/start", f"take-{label}", delay_s=0.1)
        self.studio.send_page_command(label)
        for name in self.outsiders:
            self.wait_for_text(name, "nyc/cues", f"\0{label}\0")
            self.wait_for_text(name, "nyc/cues", f'-take-{label}"')
            self.wait_for_text(name, "nyc/music", label)
        self.wait_for_text("lon", "nyc/page-music", label)
        self.wait_for_text("lon", "nyc/recorder", label)

    def set_fault(self, fault, is_active):
        if fault == "pause" and not IS_CONTROL:
            self.studio.send_signal(signal.SIGSTOP if is_active else signal.SIGCONT)
        if fault == "cut" and not IS_CONTROL:
            self.studio.set_cut(is_active)

    def run_round(self, label, fault, spanned_commands, is_camera_only):
        studio = self.studio
        options = ["--camera", 1] if is_camera_only else []
        secrets = studio.camera_secrets if is_camera_only else studio.site_secrets
        self.set_fault(fault, "off" in spanned_commands)
        studio.run_air_command("off", *options)
        secrets.begin_period()
        self.set_fault(fault, bool(spanned_commands))
        time.sleep(0.7)
        if not is_camera_only:
            send_osc_message(BRIDGE_PORT, "/lights/scene", label)
            send_osc_message(PLAYER_PORT, "/viewcast/music/load", label)
            studio.send_page_command(label)
        self.set_fault(fault, "on" in spanned_commands)
        if not fault:
            self.wait_for_secrets(label, is_camera_only)
        if not is_camera_only:
            send_osc_message(BRIDGE_PORT, "/viewcast/take/start", f"take-{label}", delay_s=1)
        secrets.end_period()
        time.sleep(0.2)  # The tone decays in the encoder's filters.
        studio.run_air_command("on", *options)
        self.set_fault(fault, False)
        if not is_camera_only:
            self.wait_for_text("inside", "nyc/cues", f"\0{label}\0")
            self.wait_for_text("inside", "nyc/cues", f'-take-{label}"')

    def wait_for_secrets(self, label, is_camera_only):
        start_time = self.studio.camera_secrets.periods[-1][0] if is_camera_only else 0
        sources = {"nyc/1"} if is_camera_only else {*PERIODIC_SOURCES, "nyc/cues", "nyc/page-music"}
        wait_for_precondition(
            lambda: sources <= {source for source, _ in self.inside.list_secrets(start_time)},
            f"{label} of each of {sources} inside",
            TIMEOUT_S,
        )

    def list_leaks(self):
        leaks = set()
        for name, observer in self.outsiders.items():
            leaks |= {(name, source) for source, _ in observer.list_secrets()}
            # The content of the page's voice and view shows nothing. The margin covers the errors of the clocks.
            leaks |= {
                (name, f"the time of {source}")
                for source, capture_time, _ in observer.items[:]
                if self.studio.site_secrets.includes_time(capture_time - 0.1)
            }
        return leaks

    def list_stored_secrets(self, directory):
        """Returns the sources with a secret in the parts of `directory`, which are not compressed."""
        data = b"".join(bytes(path) + path.read_bytes() for path in Path(directory).glob("*/*.mcap"))
        sources = {source for source, payload in self.inside.list_secrets() if payload in data}
        return sources | ({"text"} if b"secret" in data else set())


def check_case():
    rehearsal = Rehearsal()
    for index, settings in enumerate([*ROUNDS, None]):
        rehearsal.wait_for_sources()
        rehearsal.send_public_commands(f"public-{index}")
        if settings:
            rehearsal.run_round(f"secret-{index}", *settings)
    expected_sources = {*PERIODIC_SOURCES, "nyc/cues", "text"}
    wait_for_precondition(
        lambda: expected_sources <= rehearsal.list_stored_secrets("takes/off-air"), "secrets in takes/off-air/"
    )
    require_condition(list(Path("takes/on-air").glob("*/*.mcap")), "takes/on-air/ is empty")
    leaks = rehearsal.list_leaks() | {
        ("takes/on-air", source) for source in rehearsal.list_stored_secrets("takes/on-air")
    }
    gaps = rehearsal.inside.gaps
    return not leaks and not gaps, "no leak, and no gap inside", f"the leaks {sorted(leaks)}, and the gaps {gaps}"


run_case(check_case)
