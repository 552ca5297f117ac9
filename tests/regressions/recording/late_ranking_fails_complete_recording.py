"""Takes by pose end 0.1 s apart, while a moving dancer brings other cameras into the ranking. There is no fault.

Expected: each `record` exits with 0, because joining may take 1 s. In the control, the dancer stands still.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, run_case
from harness.moving_dancer_take import PERIOD_S, start_recorder, start_space


def check_exit_codes():
    space = start_space(radius_m=0 if IS_CONTROL else 2.5)
    time.sleep(-time.monotonic() % PERIOD_S)
    recorders = {f"take-{index}": start_recorder(space, f"take-{index}", 1.5 + 0.1 * index) for index in range(30)}
    errors = [Path(f"{name}.log").read_text().splitlines()[-1] for name, process in recorders.items() if process.wait()]
    return not errors, "no error", errors


run_case(check_exit_codes)
