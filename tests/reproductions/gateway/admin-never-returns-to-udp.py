"""The steps of the script `admin-never-returns-to-udp`."""

import re
import sys
import time

from calls_party import abort_setup, add_filter, clear_filters, exit_with_result, run_on
from sdk_program import Program

program = Program("office", sys.argv[1])
time.sleep(2)
add_filter("iifname port2 meta l4proto udp drop")
add_filter("oifname port2 meta l4proto udp drop")
time.sleep(3)
if not run_on("office", "ss", "-Htn").stdout:
    abort_setup("no TCP connection")
clear_filters()
add_filter("iifname port2 meta l4proto udp counter")
time.sleep(35)
packet_count = int(re.findall(r"packets (\d+)", run_on("router", "nft", "list chain inet router forward").stdout)[0])
exit_with_result(
    packet_count,
    f"UDP packets in 35 s: {packet_count}; TCP connections: {run_on('office', 'ss', '-Htn').stdout.count('ESTAB')}",
)
