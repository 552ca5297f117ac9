"""Promise: a page's command that its gateway has confirmed reaches every reliable subscriber, at least as a gap.

During a partition, a site's only gateway confirms a page's music command, crashes and restarts. The subscriber at the
other site must get a gap. The control has no crash.
"""

import json
import signal

from harness.case import IS_CONTROL, require_condition, require_programs, run_case, run_command
from harness.partitioned_subscriber import PartitionedSubscriber

# The first PageRequest opens the track. The second has the time of the first response, no clock error and one byte.
PAGE_SCRIPT = """
const encodeVarint = (n) => (n < 128 ? [n] : [128 + (n % 128), ...encodeVarint(Math.floor(n / 128))]);
const name = [10, ...Buffer.from("page-music")];
const socket = new WebSocket(process.argv[1], ["viewcast"]);
socket.binaryType = "arraybuffer";
socket.onopen = () => socket.send(new Uint8Array([1, ...name]));
socket.onmessage = ({ data }) => {
  const response = JSON.parse(Buffer.from(data));
  const request = new Uint8Array([2, ...name, ...encodeVarint(2 * response.time_us), 0, 1, 1, 7]);
  if (response.id === 1) return socket.send(request);
  console.log(JSON.stringify(response));
  process.exit();
};
"""


def check_command():
    require_programs("node")
    partition = PartitionedSubscriber()
    url = f"ws://127.0.0.1:{partition.space.get_http_port('a', 0)}/api/publisher"
    response = json.loads(run_command("node", "--experimental-websocket", "-e", PAGE_SCRIPT, url).stdout)
    require_condition(response["outcome"] == "accepted", f"the gateway's response is {response}")
    if not IS_CONTROL:
        partition.space.restart_active_gateway("a", signal.SIGKILL, 0)
    return partition.check_message_count("a/page-music", 1)


run_case(check_command)
