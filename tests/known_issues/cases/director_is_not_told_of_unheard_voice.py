"""A director has a round trip of 100 ms to her gateway, and another studio is 180 ms from it. The deadline is 300 ms.

Expected: that studio receives her voice, or her page says that it does not.
"""

import queue
import socket
import time

from harness.browser import HTTP_PORT, Page, format_http_table
from harness.case import IS_CONTROL, run_case, run_viewcast, start_thread, wait_for_precondition, wait_until
from harness.delay_proxy import DelayProxy
from harness.loopback_space import GATEWAY_ADDRESS, TIME_TABLE, create_space, get_credential, start_gateway
from viewcast.tracks import TrackClient

PROXY_PORT = 8500
PROXY_URL = f"http://127.0.0.1:{PROXY_PORT}"
LINK_DELAY_S = 0.18
FIRST_GATEWAY, SECOND_GATEWAY = ("127.0.0.1", 7400), ("127.0.0.1", 7401)


def start_delayed_link(port):
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.bind(("127.0.0.1", port))
    packets = queue.SimpleQueue()

    def read_packets():
        while True:
            packets.put((*link.recvfrom(65536), time.monotonic() + LINK_DELAY_S))

    def write_packets():
        for packet, source, due_time in iter(packets.get, None):
            time.sleep(max(0, due_time - time.monotonic()))
            link.sendto(packet, SECOND_GATEWAY if source == FIRST_GATEWAY else FIRST_GATEWAY)

    start_thread(read_packets)
    start_thread(write_packets)


def check():
    create_space(["a", "b"])
    run_viewcast("credential", "issue", "space", "viewer", "a/anna", "--director")
    start_delayed_link(7500)
    start_gateway("a", 0, GATEWAY_ADDRESS, tables=f'{TIME_TABLE}{format_http_table()}site_urls = ["{PROXY_URL}"]\n')
    start_gateway("b", 0, "127.0.0.1:7401", tables=f'{TIME_TABLE}[[peers]]\nname = "a"\naddresses = ["127.0.0.1:7500"]')
    DelayProxy(PROXY_PORT, HTTP_PORT, 10 if IS_CONTROL else 100)
    subscriber = TrackClient(["127.0.0.1:7401"], get_credential("b", "viewer-display"))
    subscriber.set_subscriptions(["a/page-voice"])
    wait_for_precondition(lambda: subscriber.list_tracks() is not None, "the gateways")
    page = Page(run_viewcast("credential", "link", get_credential("a", "viewer-anna"), PROXY_URL).stdout.strip())
    page.call_method("click", "text=Talk")
    wait_for_precondition(subscriber.list_tracks, "her tracks")
    messages = []
    wait_until(lambda: messages.extend(iter(subscriber.poll_message, None)), 6)
    notice = page.call_method("textContent", "#director-status")
    states = {track.track: str(track.state) for track in subscriber.list_tracks()}
    actual = f"{len(messages)} of about 300 messages, {states}; her page says {notice!r}"
    return len(messages) > 150 or notice, "her voice at b, or a notice on her page", actual


run_case(check, expected_failure="intermittent")
