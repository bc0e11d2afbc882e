# A stolen enrollment credential could aim clients at any address or URL

**Found by** a model that reviewed release 0.4.0.

**How it showed.** A record could name loopback, a private network or any URL with a path. Viewers and `status` then opened connections there, and the follower gave the address to Prometheus, which also follows redirects.

**Cause.** Only the record's signature, length and collisions were checked.

**Fix.** An enrolled relay passes records to its own viewers, so a check at the listed relays alone protects nobody. The rules that need no network are therefore applied by every party, in `EnrolledRelays::select`.

| Rule | Applied by |
| --- | --- |
| Addresses are public, or in a range that a listed relay uses | Everyone |
| A URL's host is in a listed relay's domain, whose DNS the thief does not control, or is the relay's first address. Its scheme, port and path are the default or a listed relay's | Everyone |
| A relay is in a viewer's sample only after it has answered a probe with its key | Relays |
| Gateways are checked, and a target is listed, only after a handshake at the first address | `status` and the follower |
| While UDP reaches a listed relay, a silent enrolled one is not tried over TCP. The first version did that, as its test showed | `status` and the follower |
| No redirect is followed, and a response has at most 1 MB and 2,000 samples | `deploy/prometheus.yml` |

Comparing the record with the registration's source address was rejected, since that differs behind NAT and with two address families. A list of networks in the credential would be tighter, but needs a new format, and
operators who know their cloud's ranges.

**What remains.** The proof of an address is itself a datagram to it, so the thief can still cause UDP handshakes to public addresses. Through a relay of its own it can also make viewers open TLS to port 443 of one.

**Cost.** Enrolled relays whose names are in another domain than the listed ones' must be renamed.

**Tests.** `addresses_are_public_or_in_a_range_of_the_listed_relays`, `urls_have_the_first_address_or_the_domain_of_a_listed_relay`,
`viewers_are_not_told_of_a_relay_that_has_never_answered_at_its_address` and `status_and_prometheus_use_no_tcp_at_an_address_where_the_relay_does_not_answer`.
`shipped_configuration_refuses_a_redirect_and_an_oversized_response` runs Prometheus with the shipped file, and fails without any one of its three limits.
