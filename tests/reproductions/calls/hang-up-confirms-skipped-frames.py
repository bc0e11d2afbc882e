"""The steps of the script `hang-up-confirms-skipped-frames`."""

import os
import signal
import sys
import time

from calls_party import Party, add_filter, clear_filters, exit_with_result

listener = Party("office", "listen")
listener.wait_for_state("waiting")
caller = Party("home", "dial", "source.invite")
caller.wait_for_state("connected")
last_count = int(float(sys.argv[2]) * 50)
for index in range(100 + last_count):
    if index == 100 and sys.argv[1] == "partition":
        add_filter("iifname port3 drop")
        add_filter("oifname port3 drop")
    elif index == 100 and sys.argv[1] == "kill":
        relay_index = int(caller.list_events("relay")[-1]["address"][-1]) - 1
        os.kill(int(os.environ["RELAY_PIDS"].split()[relay_index]), signal.SIGKILL)
    caller.send_frame((b"%d" % index).ljust(200))
    time.sleep(0.02)
caller.close_input()
clear_filters()
exit_code = caller.wait_for_exit()
time.sleep(1)
caller.print_events("caller")
listener.print_events("listener")
received_count = sum(int(payload) >= 100 for _, _, payload in listener.frames)
exit_with_result(
    received_count == last_count or exit_code == 3,
    f"last frames received: {received_count} of {last_count}; exit code: {exit_code}; "
    f"unconfirmed events: {len(caller.list_events('unconfirmed'))}",
)
