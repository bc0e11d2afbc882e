# Administrators' commands hid why the TCP fallback failed

**Found by** a model tester of the operator's tools.

**How it showed.** Behind a firewall with a dead proxy or an untrusted certificate, `status` and `manifest pull` blamed the nodes. They never said that they used TCP.

**Cause.** `Admin` and the node survey discarded their carrier events.

**Fix.** `Admin::watch_carrier` and `NodeSurvey::carrier_events` pass them on, and the commands print them. No attempt failed, and it costs nothing.

**Test.** `administrator_commands_name_the_carrier_and_a_dead_proxy`.
