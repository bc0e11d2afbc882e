"""The steps of the script `hang-up-reports-delivered-frames`."""

import sys
import threading
import time

from calls_party import Party, abort_setup, exit_with_result, get_time

listener = Party("office", "listen")
listener.wait_for_state("waiting")
source = Party("home", "dial", "source.invite")
listener.wait_for_state("connected")
source.wait_for_state("connected")
FRAME_COUNT = 700
threading.Timer(2, source.suspend_process).start()
threading.Timer(2 + float(sys.argv[1]), source.resume_process).start()
for index in range(FRAME_COUNT):
    source.send_frame(b"%d" % index)
    listener.send_frame(b"%d" % index)
    time.sleep(0.02)
print(f"hang-up at {get_time():.2f}")
source.close_input()
exit_code = source.wait_for_exit()
time.sleep(1.2)
listener.print_events("listener")
source.print_events("source")
if int(listener.frames[-1][2]) != FRAME_COUNT - 1:
    abort_setup("the last frame was not delivered")
exit_with_result(exit_code == 0, f"exit {exit_code}: {source.events[-1][1].get('error')}")
