"""Requests to the HTTP server of a gateway or an edge."""

import urllib.error
import urllib.request

from viewcast_tools.local_site import TIMEOUT_S


def read_response(url: str, token: str) -> str:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=TIMEOUT_S) as response:
            return response.read().decode()
    except urllib.error.HTTPError as error:
        with error:
            return error.read().decode()
