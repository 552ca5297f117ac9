"""The C# PointCloudReceiver (Unity's path) ranks a/0, which is offline, above a/1. The viewer turns to a/2 and back
within 20 ms.

Expected: Refusals has "a message for each ranked stream that is refused".
"""

import subprocess
import time

from harness.case import IS_CONTROL, require_condition, run_case
from harness.csharp_program import build_csharp_program
from harness.loopback_space import get_credential, start_file_camera, start_single_site

PROGRAM = """
using Viewcast;
var options = new ViewerOptions { AcceptsPartialFrames = true, SyncScope = SyncScope.Site };
using var viewer = new Viewer(new ConnectionOptions(args[0], "127.0.0.1:7400"), options);
using var receiver = new PointCloudReceiver(viewer);
viewer.SetRanking("a/0", "a/1");
Thread.Sleep(3000);
Console.WriteLine(receiver.Refusals.Count);
for (int index = 0; index < 3 && args[1] == "turn" && receiver.Refusals.ContainsKey("a/0"); ++index)
{
    viewer.SetRanking("a/2");
    Thread.Sleep(20);
    viewer.SetRanking("a/0", "a/1");
    Thread.Sleep(1010);
}
var instantCount = viewer.GetStatus().InstantCount;
Thread.Sleep(8000);
Console.WriteLine($"{(receiver.Refusals.ContainsKey("a/0") ? 1 : 0)} {viewer.GetStatus().InstantCount - instantCount}");
"""


def check_refusals():
    command = build_csharp_program(PROGRAM)
    start_single_site()
    for index in (1, 2):
        start_file_camera(index)
    time.sleep(10)
    output = subprocess.check_output(
        [*command, get_credential("a", "viewer-display"), "rest" if IS_CONTROL else "turn"], timeout=40
    )
    initial_count, final_count, instant_count = map(int, output.split())
    require_condition(initial_count == 1 and instant_count > 50, f"output = {output}")
    return (
        final_count == 1,
        "a/0 in Refusals",
        f"{final_count} entries for a/0 after 8 s and {instant_count} instants without it",
    )


run_case(check_refusals)
