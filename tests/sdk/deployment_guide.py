"""Runs the commands of docs/deployment.md for two studios whose hosts are directories and loopback addresses.

Only `ssh` and `sudo` are mocks. Each host has its own address in 127.0.0.0/8, so the guide's ports stay as they are.
"""

import contextlib
import os
import re
import secrets
import signal
import subprocess
import tempfile
from pathlib import Path

from support import DEADLINE_MS, SOURCE_DIRECTORY, hash_pictures

from viewcast_tools.local_site import LoggedProcess, wait_until

SITES = ("nyc", "lon")
# After the guide: every gateway has been restarted, and the stream must flow again.
EPILOGUE = """
ssh lon-gateway-0 "viewcast viewer $(get_gateway_options lon) --credential viewer.pem \\
  --stream nyc/1 --frame-count 10 --timeout-s 90 --output -" > upgraded.h264 &
viewer_id=$!
ssh nyc-gateway-1 'install -m 600 /dev/stdin camera.pem' < space/credentials/nyc/camera-1.pem
ssh nyc-gateway-1 "viewcast camera $(get_gateway_options nyc) --credential camera.pem --input -" < pattern.h264 &
wait $viewer_id
"""


def extract_script(addresses):
    """Keeps the rows of SITES in the list of studios, with `addresses` by host name."""

    def replace_row(row):
        site = row[1]
        if site not in SITES:
            return ""
        pair = f"{addresses[f'{site}-gateway-0']} {addresses[f'{site}-gateway-1']}"
        return f"{site}{row[2]} {pair} {pair}\n"

    guide = (SOURCE_DIRECTORY / "docs/deployment.md").read_text()
    script = "".join(re.findall(r"^```sh\n(.*?)^```", guide, re.MULTILINE | re.DOTALL))
    script = re.sub(r"^([a-z]{3})((?: +[-\d.]+){4})(?: +[\d.]+){4}\n", replace_row, script, flags=re.MULTILINE)
    other_addresses = set(re.findall(r"\b\d+(?:\.\d+){3}\b", script)) - {"0.0.0.0", "127.0.0.1", *addresses.values()}
    if other_addresses:
        raise AssertionError(f"the script would contact {other_addresses}")
    return script.replace("[http]\n", f"[space]\ndeadline_ms = {DEADLINE_MS}\n\n[http]\n")


def create_hosts(directory):
    subnet = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
    names = [f"{site}-gateway-{index}" for site in SITES for index in (0, 1)]
    addresses = {name: f"{subnet}.{number}" for number, name in enumerate(names, start=1)}
    for name, address in addresses.items():
        root = directory / name
        root.mkdir(parents=True)
        (root / "relocate.sed").write_text(
            f's#\\([ "]\\)\\(/etc\\|/var/lib\\)/viewcast#\\1{root}\\2/viewcast#g\n'
            f"s#\\b\\(0.0.0.0\\|127.0.0.1\\):#{address}:#g\n"
        )
    return addresses


def kill_process_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def check_guide(test, executable, unit_file, environment):
    directory = Path(test.enterContext(tempfile.TemporaryDirectory(prefix="viewcast-guide-")))
    hosts_directory = directory / "hosts"
    addresses = create_hosts(hosts_directory)
    (directory / "viewcast.deb").touch()
    (directory / "guide.sh").write_text(extract_script(addresses) + EPILOGUE)
    environment = environment | {
        "PATH": f"{Path(__file__).resolve().parent / 'mock_commands'}:{executable.parent}:/usr/bin:/bin",
        "HOSTS_DIRECTORY": str(hosts_directory),
        "UNIT_FILE": str(unit_file),
    }
    options = {"cwd": directory, "env": environment, "stdin": subprocess.DEVNULL, "start_new_session": True}
    shell = LoggedProcess(["bash", "-eu", "guide.sh"], directory / "guide.log", **options)
    test.addCleanup(kill_process_group, shell.process)

    def read_logs():
        return "\n".join(f"{path}:\n{path.read_text()}" for path in directory.rglob("*.log"))

    test.assertEqual(shell.process.wait(600), 0, read_logs())
    pattern = set(hash_pictures(directory / "pattern.h264"))
    for name, frame_count in [("received.h264", 30), ("upgraded.h264", 10)]:
        test.assertEqual([digest in pattern for digest in hash_pictures(directory / name)], [True] * frame_count)
    for name in addresses:
        test.assertEqual((hosts_directory / name / "exit_codes").read_text(), "0\n", read_logs())
    revocations = (directory / "space/revocations.crl").read_bytes()
    remote_path = hosts_directory / "lon-gateway-1/var/lib/viewcast/revocations.crl"
    wait_until(lambda: remote_path.read_bytes() == revocations, read_logs)
