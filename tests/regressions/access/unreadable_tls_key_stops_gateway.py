"""A bundle enables TLS on a running gateway. Root can read the key, but the service cannot, as with the mode 0600 that
openssl and certbot give it.

Expected (viewcast-install-bundle(8)): the installer refuses the bundle, also with --restart, and the gateway keeps
running with its file unchanged, in which `air off` finds the listener. A user namespace has one user, so the mocks of
systemctl and runuser drop root's capabilities, and the key has the mode 0040. The control's has 0640.
"""

import os
from pathlib import Path

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, SOURCE_DIRECTORY, require_condition, require_feature, run_case, run_command
from harness.installed_gateway import SITE_KEYS, install_bundle, prepare_machine, relocate_paths

SERVICE_PREFIX = "setpriv --bounding-set=-all --inh-caps=-all"
SYSTEMCTL_MOCK = f"""
print_main_pid() {{ grep -qs gateway "/proc/$(cat ../pid)/cmdline" && cat ../pid || echo 0; }}
stat() {{ echo viewcast; }}
runuser() {{ [ "$1 $2 $3" = "-u viewcast --" ] && shift 3 && {SERVICE_PREFIX} "$@"; }}
systemctl() {{
  case $1 in
    is-active) [ "$(print_main_pid)" != 0 ] ;;
    show) print_main_pid ;;
    reload) {SERVICE_PREFIX} viewcast gateway "$PWD/gateway.toml" --check --reload-pid "$(print_main_pid)" ;;
    restart)
      [ "$(print_main_pid)" = 0 ] || kill "$(print_main_pid)"
      while [ "$(print_main_pid)" != 0 ]; do sleep 0.1; done
      {SERVICE_PREFIX} viewcast gateway "$PWD/gateway.toml" </dev/null >>../gateway.log 2>&1 9<&- &
      echo $! >../pid
      sleep 1 ;;
  esac
}}
"""


def is_gateway_running():
    return (
        run_command("grep", "-qs", "gateway", f"/proc/{int(Path('pid').read_text())}/cmdline", check=False).returncode
        == 0
    )


def check_running_gateway():
    require_feature("setpriv", *SERVICE_PREFIX.split(), "true")
    prepare_machine()
    Path("pid").write_text("0")
    Path("installer").write_text(
        SYSTEMCTL_MOCK + relocate_paths(SOURCE_DIRECTORY / "packaging/viewcast-install-bundle")
    )
    write_bundles(format_site("nyc", [7400]))
    install_bundle("nyc")
    require_condition(is_gateway_running(), "the first installation started no gateway")
    os.chmod("etc/gw.key", 0o640 if IS_CONTROL else 0o040)
    write_bundles(format_site("nyc", [7400], SITE_KEYS))
    for command in ("installer", "installer --restart"):
        result = install_bundle("nyc", command, check=False)
        is_running = is_gateway_running()
        has_tls = "tls_key" in Path("etc/gateway.toml").read_text()
        is_expected = is_running and (result.returncode == 0) == has_tls == IS_CONTROL
        if not is_expected:
            break
    actual = f"{is_running=}, {has_tls=} after exit code {result.returncode} of {command}: {result.stderr}"
    return is_expected, "a running gateway with its own file", actual


run_case(check_running_gateway)
