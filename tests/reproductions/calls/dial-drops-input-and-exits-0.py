"""The steps of the script `dial-drops-input-and-exits-0`."""

import sys
import time

from calls_party import Party, exit_with_result

listener = Party("office", "listen")
listener.wait_for_state("waiting")
caller = Party("home", "dial", "source.invite")
caller.wait_for_state("connected")
caller.send_frame(b"first")
time.sleep(1.5)
caller.suspend_process()
time.sleep(0.5)
for index in range(10):
    caller.send_frame(b"frame %d" % index)
caller.close_input()
time.sleep(float(sys.argv[1]) - 0.5)
caller.resume_process()
exit_code = caller.wait_for_exit()
time.sleep(1)
caller.print_events("caller")
exit_with_result(
    len(listener.frames) == 11 or exit_code == 3,
    f"frames received: {len(listener.frames)} of 11; exit code: {exit_code}; "
    f"unconfirmed events: {len(caller.list_events('unconfirmed'))}; gap events: {len(listener.list_events('gap'))}",
)
