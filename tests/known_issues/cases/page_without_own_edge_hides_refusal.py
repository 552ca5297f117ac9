"""The edge of a spectator's link stops, the page continues at the other edge, and then the ticket is revoked.

Expected: the page says that the ticket is revoked, as it does in the control, in which both edges run.
"""

from harness.browser import Page
from harness.case import IS_CONTROL, VIEWCAST, run_case, run_viewcast, start_process, wait_for_precondition, wait_until
from harness.single_studio import start_gateway, wait_for_log, write_bundles, write_file
from harness.ticket_edge import create_edge_keys, sign_ticket

AUDIENCE = """
[audience]
origins = ["studio"]
show = "gala"
ticket_keys = ["shop.pub"]
revoked_tickets = "revoked.txt"
""" + "".join(
    f'[[edge_sites]]\nname = "e{index}"\nedges = ["127.0.0.1:750{index}"]\nurls = ["http://127.0.0.1:850{index}"]\n'
    f'uplink_mbps = 1000\nthreads = 1\nhttp = {{ listen = "127.0.0.1:850{index}" }}\n'
    for index in range(2)
)


def check_notice():
    create_edge_keys()
    write_file("revoked.txt", "")
    write_bundles(other_tables=AUDIENCE)
    start_gateway()
    paths = [f"bundles/edges/e{index}-edge-0/edge.toml" for index in range(2)]
    edges = [start_process([VIEWCAST, "edge", path], f"edge{index}.log") for index, path in enumerate(paths)]
    for index in range(2):
        wait_for_log(f"edge{index}", "fed by")
    page = Page(f"http://127.0.0.1:8500/#token={sign_ticket()}")

    def read_notice():
        return page.call_method("textContent", "#notice")

    wait_for_precondition(lambda: "No studio has camera" in read_notice(), "the connection")
    if not IS_CONTROL:
        edges[0].terminate()
        edges[0].wait()
        wait_for_precondition(lambda: "No studio has camera" in read_notice(), "the connection to the other edge")
    write_file("revoked.txt", "ticket-1\n")
    run_viewcast("bundle", "space.toml")
    for edge, path in zip(edges, paths, strict=True):
        if edge.poll() is None:
            run_viewcast("edge", path, "--check", "--reload-pid", edge.pid)
    return wait_until(lambda: "revoked" in read_notice(), 10), "a notice of the revocation", repr(read_notice())


run_case(check_notice, expected_failure="deterministic")
