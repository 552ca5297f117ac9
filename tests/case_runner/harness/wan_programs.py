"""The processes that WanSpace starts. Usage: python3 -m harness.wan_programs FUNCTION JSON_ARGUMENTS"""

import collections
import dataclasses
import heapq
import itertools
import json
import math
import os
import random
import select
import socket
import struct
import sys
import time

import viewcast
from harness.case import start_thread


@dataclasses.dataclass
class CameraOptions:
    layer_sizes: tuple = (2000,)
    keyframe_interval: int = 1  # With 0, only a request causes a key frame.
    keyframe_factor: float = 1
    size_jitter: float = 0
    publish_delay_us: int = 0
    follows_advice: bool = False


def publish_frames(gateways, credentials, frames_per_second=15, **initial_options):
    """Prints the time and the key-frame requests of each frame. A JSON line on stdin changes CameraOptions."""
    options = CameraOptions(**initial_options)
    utilities = [(index + 1) / len(options.layer_sizes) for index in range(len(options.layer_sizes))]

    def make_layer(size, is_keyframe):
        factor = (options.keyframe_factor if is_keyframe else 1) * random.uniform(
            1 - options.size_jitter, 1 + options.size_jitter
        )
        return viewcast.Layer(bytes(int(size * factor)), is_keyframe)

    def run_camera(credential):
        publisher = viewcast.Publisher(
            gateways, credential, layer_utilities=utilities, frames_per_second=frames_per_second
        )
        pipeline, keyframe_phase = collections.deque(), random.randrange(1000)
        for frame_index in itertools.count():
            tick_us = publisher.take_tick_us()
            while pipeline and pipeline[0][0] + options.publish_delay_us <= tick_us:
                time_us, (base, *upper_layers) = pipeline.popleft()
                publisher.wait_until(time_us + options.publish_delay_us)
                publisher.publish_frame(
                    base.payload,
                    capture_time_us=time_us,
                    tick_time_us=time_us,
                    is_keyframe=base.is_keyframe,
                    upper_layers=upper_layers,
                )
            publisher.wait_until(tick_us)
            requests = [publisher.take_keyframe_request(index) for index in range(len(options.layer_sizes))]
            is_due = frame_index == 0 or (
                options.keyframe_interval > 0 and (frame_index + keyframe_phase) % options.keyframe_interval == 0
            )
            sizes = list(options.layer_sizes)
            for index in range(len(sizes) if options.follows_advice else 0):
                advised_size = publisher.get_layer_advice(index).target_bits_per_second / 8 / frames_per_second
                sizes[index] = min(sizes[index], advised_size or math.inf)
            layers = [make_layer(size, is_due or requests[index]) for index, size in enumerate(sizes)]
            pipeline.append((tick_us, layers))
            os.write(1, f"{json.dumps([time.monotonic(), requests])}\n".encode())

    for credential in credentials:
        start_thread(run_camera, credential)
    for line in sys.stdin:
        options = dataclasses.replace(options, **json.loads(line))


def forward_packets(tun):
    """Returns each packet from 10.1.S.H to 10.2.D.K as one from 10.2.S.H to 10.1.D.K.

    Lines on stdin are "path S D DELAY_MS LOSS_RATIO" or "rate S D MBPS QUEUE_MS", where D = -1 is the uplink of S,
    and S = -1 the downlink of D.
    """
    settings, busy_end_times, queue, packet_indexes, pending_input = {}, {}, [], itertools.count(), b""

    def enqueue_packet(packet, now):
        if packet[0] >> 4 != 4 or packet[9] not in (socket.IPPROTO_UDP, socket.IPPROTO_TCP):
            return
        source, destination, departure_time = packet[14], packet[18], now
        for key in ((b"rate", source, -1), (b"rate", source, destination), (b"rate", -1, destination)):
            if key in settings:
                rate_mbps, queue_ms = settings[key]
                start_time = max(busy_end_times.get(key, 0), departure_time)
                if start_time > departure_time + queue_ms / 1000:
                    return
                departure_time = busy_end_times[key] = start_time + len(packet) * 8e-6 / rate_mbps
        delay_ms, loss_ratio = settings.get((b"path", source, destination), (10, 0))
        if random.random() >= loss_ratio:
            packet[13], packet[17] = packet[17], packet[13]  # The swap leaves both checksums valid.
            heapq.heappush(queue, (departure_time + delay_ms / 1000, next(packet_indexes), packet))

    while True:
        readable = select.select([0, tun], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]
        if 0 in readable:
            *lines, pending_input = (pending_input + os.read(0, 65536)).split(b"\n")
            for verb, source, destination, *values in map(bytes.split, lines):
                settings[verb, int(source), int(destination)] = tuple(map(float, values))
        now = time.monotonic()
        try:
            for _ in range(256 if tun in readable else 0):
                enqueue_packet(bytearray(os.read(tun, 2048)), now)
        except BlockingIOError:
            pass
        while queue and queue[0][0] <= now:
            os.write(tun, heapq.heappop(queue)[2])


def serve_chrony_tracking(port, is_synchronized):
    """A mock of chronyd, which has one source whose latest sample is new, and has an error of 1 ms."""
    exponent = math.frexp(0.001)[1] + 1
    error_word = (exponent & 0x7F) << 25 | int(math.ldexp(0.001, 25 - exponent))
    # By command: the code of the reply, and its words that are not 0.
    replies = {14: (2, {7: 1}), 15: (3, {18: error_word}), 33: (5, {7: 0xC0000201, 13: 0 if is_synchronized else 3})}
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", port))
    while True:
        request, address = server.recvfrom(1024)
        command, sequence = struct.unpack_from("!4xH2xI", request)
        reply_code, fields = replies[command]
        words = {0: 0x06020000, 1: command << 16 | reply_code, 4: sequence, **fields}
        server.sendto(struct.pack("!26I", *(words.get(index, 0) for index in range(26))), address)


if __name__ == "__main__":
    globals()[sys.argv[1]](**json.loads(sys.argv[2]))
