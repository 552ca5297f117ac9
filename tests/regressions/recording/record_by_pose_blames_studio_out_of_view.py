"""The gateway of a second studio starts during `record --position`. Its tracked dancer is behind the viewpoint.

Expected: exit code 0, because the view needs no stream of that studio. In the control, it runs from the start.
"""

from harness.case import IS_CONTROL, run_case
from harness.out_of_view_take import check_out_of_view_take

run_case(lambda: check_out_of_view_take(starts_late=not IS_CONTROL))
