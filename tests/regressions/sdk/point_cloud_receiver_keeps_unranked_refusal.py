"""The C# PointCloudReceiver ranks a/0, which is offline, above a/1. Then the application clears the view.

Expected: Refusals has messages only for ranked streams. The control ranks a/1 alone instead.
"""

import subprocess
import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.csharp_program import build_csharp_program
from harness.loopback_space import get_credential, start_file_camera, start_single_site

PROGRAM = """
using Viewcast;
using var viewer = new Viewer(new ConnectionOptions(args[0], "127.0.0.1:7400"));
using var receiver = new PointCloudReceiver(viewer);
viewer.SetRanking("a/0", "a/1");
Thread.Sleep(3000);
Console.WriteLine(receiver.Refusals.Count);
viewer.SetRanking(args[1..]);
Thread.Sleep(5000);
Console.WriteLine(receiver.Refusals.Count);
"""


def check_refusals():
    command = build_csharp_program(PROGRAM)
    start_single_site()
    start_file_camera(1)
    time.sleep(2)
    ranking = ["a/1"] if IS_CONTROL else []
    output = subprocess.check_output([*command, get_credential("a", "viewer-display"), *ranking], timeout=40)
    initial_count, final_count = map(int, output.split())
    require_condition(initial_count == 1, f"output = {output}")
    return final_count == 0, "no entry in Refusals after 5 s", final_count


run_case(check_refusals)
