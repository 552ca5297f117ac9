"""A bundle is installed after a package's upgrade, while the edge of the earlier package still runs. An edge of release
0.5.0 does not answer a reload request; a stopped copy of the executable stands in for it.

Expected (deployment.md): only `--restart` switches to the new package, whose protocol the other machines may not have
yet. The installer confirms no reload either. The control's copy is not stopped, and answers.
"""

import shutil
import signal
from pathlib import Path

from harness.case import IS_CONTROL, VIEWCAST, run_case, start_process, wait_for_precondition
from harness.installed_gateway import MOCKS
from harness.relocated_edge import EDGE_DIRECTORY, install_edge_bundle, prepare_edge_machine, write_edge_bundle

SYSTEMCTL_MOCK = """
systemctl() {{
  case $1 in
    show) echo {process_id} ;;
    reload) viewcast edge edge.toml --check --reload-pid {process_id} ;;
    restart) touch ../restarted ;;
  esac
}}
"""


def check_installer():
    prepare_edge_machine("shop")
    write_edge_bundle('ticket_keys = ["shop.pub"]')
    install_edge_bundle()
    edge = start_process(
        [shutil.copy(VIEWCAST, "./earlier-viewcast"), "edge", EDGE_DIRECTORY / "edge.toml"], "edge.log"
    )
    wait_for_precondition(lambda: "serves" in Path("edge.log").read_text(), "the edge's start")
    if not IS_CONTROL:
        edge.send_signal(signal.SIGSTOP)
    installer_path = Path("viewcast-install-edge-bundle")
    installer_path.write_text(
        installer_path.read_text().replace(MOCKS, MOCKS + SYSTEMCTL_MOCK.format(process_id=edge.pid))
    )
    result = install_edge_bundle()
    edge.kill()
    is_restarted = Path("restarted").exists()
    is_reported = (
        result.stdout == "reloaded\n" if IS_CONTROL else result.returncode == 1 and "--restart" in result.stderr
    )
    actual = f"is_restarted={is_restarted} after exit code {result.returncode}: {result.stderr}"
    return is_reported and not is_restarted, "no restart, and the reload's true result", actual


run_case(check_installer)
