"""Runs the commands of a deployment guide for two studios whose hosts are directories and loopback addresses.

Only `ssh`, `sudo` and `systemctl` are mocks. Each host has its own address in 127.0.0.0/8, so the guide's
ports stay as they are.
"""

import contextlib
import os
import re
import secrets
import signal
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from support import DEADLINE_MS, SOURCE_DIRECTORY, hash_pictures

from viewcast_tools.local_site import LoggedProcess, wait_until

SITES = ("nyc", "lon")
HOSTS = [f"{site}-gateway-{index}" for site in SITES for index in (0, 1)]
AIR_ON_STEP = """for site in $sites; do
  ssh "$site-gateway-0" 'timeout 60 sh -c "until viewcast air on http://127.0.0.1:7480; do sleep 1; done"'
done
"""
# Without a time source, a gateway sends nothing to this machine's chronyd.
TEST_TABLES = f'[time]\nsource = "none"\n[space]\ndeadline_ms = {DEADLINE_MS}\n'
# After either guide: every gateway has been restarted, and a stream must flow again.
STREAM_CHECK = """
ssh lon-gateway-1 'install -m 600 /dev/stdin viewer.pem' < space/credentials/lon/viewer-headset.pem
ssh nyc-gateway-1 'install -m 600 /dev/stdin camera.pem' < space/credentials/nyc/camera-1.pem
ssh nyc-gateway-1 "viewcast camera --gateway {nyc-gateway-0}:7400 --gateway {nyc-gateway-1}:7400 \\
  --credential camera.pem --input - --playback" < pattern.h264 &
ssh lon-gateway-1 "viewcast viewer --gateway {lon-gateway-0}:7400 --gateway {lon-gateway-1}:7400 \\
  --credential viewer.pem --stream nyc/1 --frame-count 10 --timeout-s 90 --output -" > upgraded.h264
"""
# A new deadline takes effect, and an invalid bundle changes nothing. check_guide counts the restarts.
RELOAD_CHECK = f"""
sed -i 's/^deadline_ms = .*/deadline_ms = {DEADLINE_MS - 1}/' space.toml
viewcast bundle space.toml
install_bundles
for host in {" ".join(HOSTS)}; do
  ssh $host 'until viewcast status 127.0.0.1:7480 --site-only --json | grep -q "deadline_ms.: *{DEADLINE_MS - 1}"; do
    sleep 0.1; done'
done
echo 'unknown_key = 1' >> bundles/gateways/lon-gateway-0/gateway.toml
if install_bundles || ssh lon-gateway-0 'grep unknown_key /etc/viewcast/gateway.toml'; then exit 1; fi
"""
# The commands of docs/security.md revoke nyc/3 at one gateway. Another site's gateway must then hold the list.
REVOCATION_CHECK = """
timeout 90 bash -c "until ssh lon-gateway-0 'cmp -s - /var/lib/viewcast/revocations.crl' < space/revocations.crl; do
  sleep 0.1; done"
tar -c -C bundles/clients/nyc camera-3 | ssh nyc-gateway-0 'tar -x'
ssh nyc-gateway-0 'cd camera-3 && viewcast camera $(cat options) --input - --playback' < pattern.h264 2> revoked.log &
timeout 90 bash -c 'until grep -q revoked revoked.log; do sleep 0.1; done'
"""
# A guest and two cameras are revoked after the backup, and the revocation of nyc/8 reaches no gateway. After the
# restore steps, every gateway has all three, and an older bundle takes none back.
BACKUP_STEPS = """
cp -a space backup
cp -a bundles old_bundles
viewcast credential issue space viewer nyc/critic --expires 12h
serial=$(viewcast credential list space | grep nyc/critic | cut -c-16)
viewcast credential revoke space viewer nyc/critic
{revocation}
stored_list=hosts/nyc-gateway-0/var/lib/viewcast/revocations.crl
timeout 90 bash -c "until cmp -s $stored_list space/revocations.crl; do sleep 0.1; done"
camera_serial=$(viewcast credential list space | grep "camera nyc/8" | cut -c-16)
viewcast credential revoke space camera nyc/8
rm -r space && mv backup space
{restore}
viewcast credential list space | grep "$camera_serial  revoked"
for list in hosts/*/etc/viewcast/revocations.crl; do cmp $list space/revocations.crl; done
timeout 90 bash -c "until cmp -s $stored_list space/revocations.crl; do sleep 0.1; done"
viewcast credential list space | grep "$serial  revoked"
viewcast credential list space | grep "revoked  camera nyc/3"
tar -c -C old_bundles/gateways/nyc-gateway-0 . | ssh nyc-gateway-0 'sudo viewcast-install-bundle'
cmp $stored_list space/revocations.crl
"""


@dataclass
class Installation:
    executable: Path
    unit_file: Path
    bundle_installer: Path


def read_code_blocks(path, language, heading=None):
    text = (SOURCE_DIRECTORY / path).read_text()
    if heading:
        text = text.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return "".join(re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL))


def make_setup_script(addresses):
    # Each site lists its gateways twice: on the LAN, and in public.
    hosts = iter(f"{site}-gateway-{index}" for site in SITES for index in (0, 1, 0, 1))
    space = re.sub(r"[\d.]+(?=:7400)", lambda _: addresses[next(hosts)], read_code_blocks("docs/deployment.md", "toml"))
    space = TEST_TABLES + space[space.index("[[sites]]") :]
    return f"cat > space.toml <<'END'\n{space}END\n" + read_code_blocks("docs/deployment.md", "sh")


def make_current_script(addresses):
    revocation = read_code_blocks("docs/security.md", "sh", "Revoke")
    return make_setup_script(addresses) + revocation + REVOCATION_CHECK + RELOAD_CHECK


def make_restore_script(addresses):
    return make_setup_script(addresses) + BACKUP_STEPS.format(
        revocation=read_code_blocks("docs/security.md", "sh", "Revoke"),
        restore=read_code_blocks("docs/security.md", "sh", "Restore a backup"),
    )


def make_released_script(addresses):
    """The guide of release 0.1.0, with only the rows of SITES in its list of studios, and with the `air on`
    that a site now needs after its start."""

    def replace_row(row):
        site = row[1]
        if site not in SITES:
            return ""
        pair = f"{addresses[f'{site}-gateway-0']} {addresses[f'{site}-gateway-1']}"
        return f"{site}{row[2]} {pair} {pair}\n"

    script = read_code_blocks("tests/compatibility/0.1.0/deployment.md", "sh")
    script = re.sub(r"^([a-z]{3})((?: +[-\d.]+){4})(?: +[\d.]+){4}\n", replace_row, script, flags=re.MULTILINE)
    script = script.replace("get_gateway_options() {", AIR_ON_STEP + "get_gateway_options() {")
    return script.replace("[http]\n", f"{TEST_TABLES}[http]\n")


def create_hosts(directory):
    subnet = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
    addresses = {name: f"{subnet}.{number}" for number, name in enumerate(HOSTS, start=1)}
    for name, address in addresses.items():
        root = directory / name
        root.mkdir(parents=True)
        (root / "relocate.sed").write_text(
            f's#\\([ "]\\)\\(/etc\\|/var/lib\\)/viewcast#\\1{root}\\2/viewcast#g\n'
            f"s#\\b\\(0.0.0.0\\|127.0.0.1\\):#{address}:#g\n"
            f"s#\\[::]:#{address}:#g\n"
        )
    return addresses


def kill_process_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def check_guide(test, installation, make_script=make_current_script):
    directory = Path(test.enterContext(tempfile.TemporaryDirectory(prefix="viewcast-guide-")))
    hosts_directory = directory / "hosts"
    addresses = create_hosts(hosts_directory)
    (directory / "viewcast.deb").touch()
    script = make_script(addresses) + STREAM_CHECK.format_map(addresses)
    test.assertLessEqual(set(re.findall(r"\b\d+(?:\.\d+){3}\b", script)), {"0.0.0.0", "127.0.0.1", *addresses.values()})
    (directory / "guide.sh").write_text(script)
    environment = {
        "PATH": f"{Path(__file__).resolve().parent / 'mock_commands'}:{installation.executable.parent}:/usr/bin:/bin",
        "HOSTS_DIRECTORY": str(hosts_directory),
        "UNIT_FILE": str(installation.unit_file),
        "BUNDLE_INSTALLER": str(installation.bundle_installer),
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
