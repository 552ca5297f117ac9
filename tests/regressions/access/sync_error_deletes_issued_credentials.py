"""One fsync of `bundle` fails with EIO while it adds a site. Each fsync of the space's directory fails in turn.

Expected (deployment.md): the repeated command writes every bundle. In the control, no call fails.
"""

import itertools
import os
from pathlib import Path

from harness.bundled_space import format_site, write_bundles
from harness.case import IS_CONTROL, VIEWCAST, require_feature, run_case, run_command, run_viewcast


def check_repeated_command():
    require_feature("strace with permission to trace", "strace", "-o", "/dev/null", "true")
    root_directory = Path.cwd()
    for call_number in itertools.count(1):
        directory = root_directory / str(call_number)
        directory.mkdir()
        os.chdir(directory)
        write_bundles(format_site("nyc", [7400]))
        with open("space.toml", "a") as space_file:
            space_file.write(format_site("lon", [7410], "camera_count = 2"))
        fault_options = [] if IS_CONTROL else ["-e", f"inject=fsync:error=EIO:when={call_number}"]
        trace_command = ["strace", "-o", "trace", "-P", directory / "space", "-e", "trace=fsync", *fault_options]
        run_command(*trace_command, VIEWCAST, "bundle", "space.toml", check=False)
        result = run_viewcast("bundle", "space.toml", check=False)
        if result.returncode != 0 or "INJECTED" not in Path("trace").read_text():
            break
    actual = f"{result.returncode} at fsync {call_number}: {result.stderr}"
    return result.returncode == 0, "exit code 0 from the repeated command", actual


run_case(check_repeated_command)
