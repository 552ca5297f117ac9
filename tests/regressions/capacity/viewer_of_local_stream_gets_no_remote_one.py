"""An uplink carries two streams. Six viewers rank two of them, and a seventh ranks a third one and a local stream.

Expected: the seventh viewer's top rank displaces the others' second rank, as it does without the local stream.
"""

from harness.case import IS_CONTROL, run_case
from harness.local_stream_viewer import check_blanks

run_case(lambda: check_blanks(["a/3"] if IS_CONTROL else ["a/3", "b/0"], other_viewer_count=6))
