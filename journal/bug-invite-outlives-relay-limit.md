# A source does not ask its invite's last relay (open)

**Found by** a model developer, as the cost of the [relay limit](bug-address-disclosed.md).

**How it shows.** An invite lists 12 relays, and a source contacts at most six. If those six are down or retired and the cluster has no bootstrap
name, the source stays in `no-relay` and names `--max-relays`, although a seventh runs. With k running relays at random ranks, that affects
C(12 − k, 6) / C(12, 6) of the invites: 50% for one, 23% for two, 9% for three and 0.1% for six.

**No fix keeps both promises.** Six silent relays look exactly like an outage of the source's downlink, in which all six have received its address.
A source that then asks a seventh breaks the limit in the second case. Drawing another six on each run would only spread the disclosure over runs.

**What was wrong too.** `manifest sign` and the manual said that an invite works until all its relays are gone. Both now name the limit.

**Tests.** `source_finds_the_only_running_relay_of_its_invite` is expected to fail. `sign_warns_that_a_source_may_not_ask_the_remaining_relay`.
