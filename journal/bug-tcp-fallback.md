# The TCP fallback failed, was slow, or stayed silent

**Found by** model testers of the gateways and of the clients. The third row was a documented limit.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| No connection with a silent resolver or a stale record | The node's address was tried only after the name had failed. After 0.5 s both now compete, up to the end of the WebSocket handshake, because another server may answer at the address | `address_replaces_a_silent_name_but_not_a_slow_one_that_alone_works` |
| A silent gateway or proxy caused no warning, and `ALL_PROXY` disabled the fallback | The router aborted the attempt before it could fail, and the library read more variables than the manual names. Each stage now has the deadline | `silent_proxy_is_reported_and_only_https_proxy_applies` |
| A publisher never went live if only the roster's UDP was blocked | Any node's answer counted for all. Relays and roster now fall back separately | `publisher_falls_back_if_only_the_udp_of_its_roster_or_its_relays_is_blocked` |
| 11 s without media if only outbound UDP was blocked | A relay's own sends counted as answers. They no longer do while its link reports nothing that it was sent | `caller_falls_back_before_its_link_ends_if_only_outbound_udp_is_blocked` |
| An `Admin` never returned to UDP | Only relays were probed | `client_of_only_the_roster_returns_to_udp` |
| `status` and `manifest push` reached 128 addresses | Finished routes stayed for 8 s. At the limit they now give way after 1 s | `unused_route_gives_way_to_a_new_one` |

The first test needs the new function; its two scripts failed before the fix. No attempt failed.

**Cost.** `ALL_PROXY` no longer applies, and a malformed `HTTPS_PROXY` is reported instead of bypassed. An outage of the whole roster makes a publisher contact its gateways.
