"""Two gateways share an IP address, and the first is frozen. A page in Firefox connects with the URLs of both.

Expected: it connects to the healthy gateway within 3 s, as Chromium does.
"""

from harness.case import run_case
from harness.frozen_web_gateway import check_connection_time

run_case(lambda: check_connection_time(frozen_host_name="127.0.0.1"))
