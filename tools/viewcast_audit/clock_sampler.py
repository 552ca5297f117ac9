"""Measures the offset from this machine's monotonic clock to the first site's, for runs on separate machines."""

import contextlib
import socket
import time

from .records import Recorder, get_time_us

_EXCHANGE_COUNT = 16


def serve_time(address: tuple[str, int]) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(address)
        while True:
            request, sender = server.recvfrom(20)
            server.sendto(b"%s %d" % (request, get_time_us()), sender)


def sample_offsets(server_address: tuple[str, int], recorder: Recorder) -> None:
    """Records the fastest of _EXCHANGE_COUNT exchanges once a second."""
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect(server_address)
        client.settimeout(0.1)
        while True:
            samples = []
            for _ in range(_EXCHANGE_COUNT):
                with contextlib.suppress(TimeoutError, ConnectionRefusedError):
                    client.send(b"%d" % get_time_us())
                    send_time_us, server_time_us = map(int, client.recv(64).split())
                    round_trip_us = get_time_us() - send_time_us
                    samples.append((round_trip_us, server_time_us - send_time_us - round_trip_us // 2))
            if samples:
                round_trip_us, offset_us = min(samples)
                recorder.append_record("clock", time_us=get_time_us(), offset_us=offset_us, round_trip_us=round_trip_us)
            time.sleep(1)
