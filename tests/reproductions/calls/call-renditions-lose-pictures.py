"""The steps of the script `call-renditions-lose-pictures`."""

import sys
import time

from calls_party import abort_setup, exit_with_result
from sdk_program import Program

listener = Program("office", "listen")
listener.wait_for_line("Waiting")
source = Program("home", "dial", "source.invite")
source.wait_for_line("Connected")
answered_count = 0
for index in range(150):
    request_count = len(source.list_lines("KeyframeRequested"))
    kind = 3 if index % 30 == 0 or request_count > answered_count else 2
    answered_count = request_count
    frames = [f"{kind},1,500,low-{index}", f"{kind},2,2000,high-{index}"]
    source.send_command("renditions", *frames[: 2 if index < int(sys.argv[1]) else 1])
    time.sleep(1 / 30)
source.send_command("counters")
source.send_command("close")
listener.wait_for_line("HungUp")
if not listener.list_lines("high-"):
    abort_setup("rendition 2 was never selected")
missing = sorted(set(range(150)) - {int(line.split("-")[1]) for line in listener.list_lines("Frame ")})
reports = source.list_lines("Error") + listener.list_lines("Gap")
print(
    source.list_lines("Counters"),
    "\nfirst frame of rendition 2, with its received rendition:",
    listener.list_lines("high-")[0],
)
exit_with_result(not missing or reports, f"missing pictures: {missing}; errors and gaps: {reports}")
