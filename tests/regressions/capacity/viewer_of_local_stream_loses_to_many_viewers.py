"""An uplink carries two streams. 16 viewers rank two of them, and another ranks a third one and a local stream.

Expected: that viewer's top rank displaces the others' second rank. The control has 6 other viewers.
"""

from harness.case import IS_CONTROL, run_case
from harness.local_stream_viewer import check_blanks

run_case(lambda: check_blanks(["a/3", "b/0"], 6 if IS_CONTROL else 16))
