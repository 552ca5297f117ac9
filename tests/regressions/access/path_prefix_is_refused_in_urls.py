"""docs/proxies.md lets each gateway have a path prefix, so `http.site_urls` and `credential link` must accept one.

The control's URL has no prefix.
"""

from pathlib import Path

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, run_case, run_viewcast

URL = "https://studio.example" + ("" if IS_CONTROL else "/gateway-0")


def check_urls():
    write_bundles(format_site("nyc", [7400]))
    run_viewcast("credential", "issue", "space", "viewer", "nyc/critic", "--expires", "1h")
    link = run_viewcast("credential", "link", "space/credentials/nyc/viewer-critic.pem", URL, check=False)
    with Path("space.toml").open("a") as file:
        file.write(f'[sites.http]\nlisten = "127.0.0.1:7480"\nsite_urls = ["{URL}"]\n')
    bundle = run_viewcast("bundle", "space.toml", check=False)
    exit_codes = [link.returncode, bundle.returncode]
    return exit_codes == [0, 0], "the exit codes [0, 0]", f"{exit_codes}: {link.stderr} {bundle.stderr}"


run_case(check_urls)
