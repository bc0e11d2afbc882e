"""The steps of the script `dial-truncates-output-and-exits-0`."""

import sys
import time

from calls_party import Party, exit_with_result

listener = Party("office", "listen")
listener.wait_for_state("waiting")
caller = Party("home", "dial", "source.invite")
listener.wait_for_state("connected")
caller.can_read.clear()
time.sleep(0.2)
for _ in range(50):
    listener.send_frame(bytes(10000))
    time.sleep(0.02)
time.sleep(0.5)
caller.close_input()
time.sleep(float(sys.argv[1]))
caller.can_read.set()
exit_code = caller.wait_for_exit()
caller.output_thread.join()
caller.print_events("caller")
summary = caller.list_events("summary")[0]
complete_count = sum(len(payload) == 10000 for _, _, payload in caller.frames)
reported_count = summary["missing_frame_count"] + summary["unwritten_frame_count"]
exit_with_result(
    complete_count + reported_count == 50 or exit_code != 0,
    f"complete frames in the output: {complete_count} of 50; truncated: {len(caller.frames) - complete_count}; "
    f"counted as lost: {reported_count}; unconfirmed events at the reporter: "
    f"{len(listener.list_events('unconfirmed'))}; exit code: {exit_code}",
)
