"""A space file has a URL without a scheme in `http.allowed_origins`, which a gateway refuses.

Expected: `bundle` refuses the space file, or writes a gateway file that passes `gateway --check`.
"""

from pathlib import Path

from harness.bundled_space import copy_gateway_bundle, format_site
from harness.case import IS_CONTROL, run_case, run_viewcast


def check_gateway_file():
    origin = "https://stage.example" if IS_CONTROL else "stage.example"
    http_table = f'[http]\nlisten = "127.0.0.1:7480"\nallowed_origins = ["{origin}"]\n'
    Path("space.toml").write_text(http_table + format_site("nyc", [7400]))
    if not IS_CONTROL and "allowed_origins" in run_viewcast("bundle", "space.toml", check=False).stderr:
        return True, "an error of bundle", "that error"
    run_viewcast("bundle", "space.toml")
    result = run_viewcast("gateway", copy_gateway_bundle("nyc-gateway-0"), "--check", check=False)
    return result.returncode == 0, "a valid gateway file", f"exit code {result.returncode}: {result.stderr}"


run_case(check_gateway_file)
