"""`take stop` exits with 0 only if the part is on the disk (docs/takes.md).

During a take, takes/on-air is moved to another disk, which copies and deletes it. The control only copies it.
"""

import shutil
import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast


def check_take():
    osc.write_piece("duet.wav", 30)
    studio.write_bundles("camera_count = 0")
    studio.start_gateway()
    studio.start_player("duet.wav")
    osc.start_recorder()
    start = osc.run_take_command("start")
    require_condition(start.returncode == 0, start.stdout)
    shutil.copytree("takes/on-air", "archive")
    if not IS_CONTROL:
        shutil.rmtree("takes/on-air", ignore_errors=True)  # The recorder may restore its part meanwhile.
    time.sleep(2)
    stop = osc.run_take_command("stop")
    merge = run_viewcast("take", "merge", *Path("takes").glob("on-air/*"), "--output", "take.mcap", check=False)
    return (
        stop.returncode == merge.returncode == 0,
        "a complete take",
        f"stop: {stop.stdout}merge: {merge.stdout}{merge.stderr}",
    )


run_case(check_take)
