"""In a take with previews, three cameras each have one gap of 0.8 s and resume with a key frame. The replay has no
fault.

Expected (recording.md, "no frame is skipped"): viewers get the main layer after the gaps too. The control has no
gaps.
"""

from harness.case import IS_CONTROL, run_case
from harness.layered_take import check_layered_replay, record_layered_take


def is_publishing(camera_index, elapsed_s):
    return IS_CONTROL or camera_index == 0 or not 1.2 < elapsed_s - 2 * camera_index < 2


run_case(lambda: check_layered_replay(record_layered_take(is_publishing)), expected_failure="intermittent")
