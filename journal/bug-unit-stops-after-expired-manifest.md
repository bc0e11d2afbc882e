# A node that returned before its network stayed down

**Found by** a model tester of the operator's tools. Its manifest had expired while it was down, no other node answered for 1.5 s, and it exited with 5, which its systemd unit did not restart.

The units of relays, roster nodes and publishers now restart after that code. Test: `units_restart_a_command_that_reached_no_node_to_renew_its_manifest`; systemd itself was not run.
No attempt failed. **Cost:** a publisher whose credential has expired is restarted too, and logs each failure.
