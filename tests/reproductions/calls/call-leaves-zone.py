"""The steps of the script `call-leaves-zone`."""

import os
import signal
import sys
import time

from calls_party import BINARY, Party, exit_with_result, run_on

AUDIO_ONLY = ("--video-kbps", "0")


def find_relay_index(zone: str) -> int:
    listener = Party("office", "listen", "--zone", zone, media=AUDIO_ONLY)
    listener.wait_for_state("waiting")
    time.sleep(1)
    caller = Party("home", "dial", f"{zone}.invite", media=AUDIO_ONLY)
    caller.wait_for_state("connected")
    time.sleep(2)
    address = caller.list_events("relay")[-1]["address"]
    for party in caller, listener:
        party.process.terminate()
        party.wait_for_exit()
    return int(address[-1]) - 1


outside_count = 0
for zone_index in range(3):
    zone = f"zone{zone_index}"
    run_on("office", BINARY, "invite", "create", zone, "--zone", zone, "--output", f"{zone}.invite")
    first_index = find_relay_index(zone)
    if sys.argv[1] == "kill":
        os.kill(int(os.environ["RELAY_PIDS"].split()[first_index]), signal.SIGKILL)
    second_index = find_relay_index(zone)
    print(f"--zone {zone}: first call in zone{first_index // 3}, second call in zone{second_index // 3}")
    outside_count += (first_index // 3 != zone_index) + (second_index // 3 != zone_index)
exit_with_result(outside_count == 0, f"calls through a relay of another zone: {outside_count} of 6")
