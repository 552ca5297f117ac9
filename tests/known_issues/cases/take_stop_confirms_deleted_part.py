"""`take stop` exits with 0 only if the part is on the disk (docs/takes.md).

During a take, takes/on-air is moved to another disk, which copies and deletes it. The control only copies it.
"""

import shutil
import time
from pathlib import Path

from harness import osc_studio as osc
from harness import single_studio as studio
from harness.case import IS_CONTROL, require_condition, run_case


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
        shutil.rmtree("takes/on-air")
    time.sleep(2)
    stop = osc.run_take_command("stop")
    part_count = len(list(Path("takes").glob("on-air/*/*.mcap")))
    return (
        part_count > 0 or stop.returncode != 0,
        "a part on the disk, or exit code 1",
        f"{part_count} parts, and exit code {stop.returncode}: {stop.stdout}",
    )


run_case(check_take, expected_failure="intermittent")
