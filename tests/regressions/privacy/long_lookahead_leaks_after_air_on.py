"""An encoder holds 40 pictures back, and feeds `camera --live` with a declared delay. It is off the air for 2 s.

Expected: a viewer at another site gets no picture that was exposed between `air off` and `air on`.
"""

from harness.case import run_case
from harness.lookahead_encoder import check_hidden_pictures

run_case(lambda: check_hidden_pictures(lookahead_frame_count=40))
