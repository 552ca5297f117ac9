"""In a simulated run, a camera pauses for 10 s just as an earlier fault ends (control: 4 s later).

Expected: `viewcast report` gives the second event its cost.
"""

import json
import re
from pathlib import Path

from harness.case import IS_CONTROL, require_condition, run_case, run_viewcast
from harness.simulated_run import SCENARIO


def check_report():
    events = [
        {"time_s": 6, "type": "pause_camera", "stream": "nyc/0", "duration_s": 5},
        {"time_s": 15 if IS_CONTROL else 11, "type": "pause_camera", "stream": "nyc/1", "duration_s": 10},
    ]
    Path("scenario.json").write_text(json.dumps(SCENARIO | {"duration_s": 30, "events": events}))
    run_viewcast("simulate", "scenario.json", "--output-directory", "run")
    run_viewcast("report", "run")
    rows = re.findall("<tr>.*?</tr>", Path("run/report.html").read_text())
    texts = [re.sub("<[^>]+>", " ", row) for row in rows if "is paused" in row and "nyc/1" in row]
    require_condition(texts, "the report lacks the second event")
    return not any("no drop" in text for text in texts), "a drop in quality", texts


run_case(check_report)
