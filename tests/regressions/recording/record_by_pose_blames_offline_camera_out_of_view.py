"""The camera of a second studio never starts, and that studio's tracked dancer is behind the viewpoint.

Expected: `record --position` exits with 0, because the view needs no stream of that studio. The control starts the
camera.
"""

from harness.case import IS_CONTROL, run_case
from harness.out_of_view_take import check_out_of_view_take

run_case(lambda: check_out_of_view_take(has_camera=IS_CONTROL))
