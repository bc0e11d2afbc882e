"""The steps of the script `new-session-hides-gap`."""

import sys
import threading
import time

from calls_party import Party, exit_with_result

listener = Party("office", "listen")
listener.wait_for_state("waiting")
caller = Party("home", "dial", "source.invite")
caller.wait_for_state("connected")
threading.Timer(2, listener.suspend_process).start()
threading.Timer(2 + float(sys.argv[1]), listener.resume_process).start()
for index in range(500):
    caller.send_frame(b"%d" % index, kind=1)
    time.sleep(0.02)
caller.close_input()
caller.wait_for_exit()
listener.close_input()
listener.wait_for_exit()
listener.print_events("listener")
sent_count = caller.list_events("summary")[0]["sent_frame_count"]
gap_count = sum(event["frame_count"] for event in listener.list_events("gap"))
exit_with_result(
    len(listener.frames) + gap_count == sent_count,
    f"sent: {sent_count}; received: {len(listener.frames)}; reported as missing: {gap_count}; "
    f"gap events: {len(listener.list_events('gap'))}",
)
