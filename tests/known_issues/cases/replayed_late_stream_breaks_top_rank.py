"""In a take with previews, three cameras start 4, 6 and 8 s after the top-ranked one. The replay has no fault.

Expected (recording.md, "no frame is skipped"): viewers 170 ms away keep the main layer of the top rank. In the
control all cameras start together.
"""

from harness.case import IS_CONTROL, run_case
from harness.layered_take import check_layered_replay, record_layered_take


def is_publishing(camera_index, elapsed_s):
    return IS_CONTROL or camera_index == 0 or elapsed_s > 2 + 2 * camera_index


run_case(lambda: check_layered_replay(record_layered_take(is_publishing)), expected_failure="intermittent")
