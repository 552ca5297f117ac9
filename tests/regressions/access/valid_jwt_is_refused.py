"""Correctly signed tickets have a typ header other than JWT (RFC 7519, section 5.1), or a large unrelated claim.

Expected: the edge admits them. The control has typ JWT and a small claim.
"""

from harness.case import IS_CONTROL, run_case
from harness.ticket_edge import check_ticket, sign_ticket, start_edge


def check_tickets():
    start_edge()
    cases = [("at+jwt", 1), ("ticket+jwt", 1), ("application/jwt", 1), ("JWT", 2**63 + 5)]
    refusals = []
    for token_type, order_id in [("JWT", 1)] if IS_CONTROL else cases:
        is_admitted, text = check_ticket(sign_ticket({"alg": "ES256", "typ": token_type}, order_id=order_id))
        print(f"typ {token_type}, order_id {order_id}: {'admitted' if is_admitted else text}")
        refusals += [] if is_admitted else [text]
    return (not refusals, "every ticket to be admitted", (f"{len(refusals)} valid tickets are refused {refusals[:1]}"))


run_case(check_tickets)
