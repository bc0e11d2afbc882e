# Why call setups took 10 s in the busy night

**Problem.** On 21 machines three setups took up to 10 s, and every machine's network was full at about 400 Mbit/s. Version 0.1.0 had
neither.

**The full networks.** The testbed of 0.1.0 drew reporter keys until the line's best relay was on the call's own machine. No user can do
that, so it was removed, and then 19 of 20 calls crossed the network: 420 Mbit/s a machine, computed. Users had the same fault, since a
call's relay was in a random zone. A source also dialed through whichever of its two links came up first.

| Option | Verdict |
| --- | --- |
| The reporter names a relay once the call is up | Every call would change its path in its first second |
| Both links in the reporter's zone | One outage ends both, and an invite without the zone finds neither |
| **The zone's best relay first, then the usual ranking** | The invite needs no new field, because its first relay states the zone. An invite without a zone meets the reporter at the second link |

The next night held P1 to P5, with a call audio delay of 80 / 164 ms instead of 112 / 364. That run also had a cheaper load generator.

**The tail.** Without a full network there is none: of 28,097 simulated setups on the night's links, while 10 of 60 relays died twice, the
slowest took 1.7 s. So 100 calls were simulated behind a shared queue (8 seeds; the median of each seed's slowest setup).

| | Limit in datagrams | Limit in bytes |
| --- | --- | --- |
| Video that began 300 ms after the audio waited for a probe | 2.4 s, worst 3.5 | 2.3 s, worst 4.1 |
| The same, and links that had seen a queue probed first too | 11.2 s | 8.5 s, worst 19.5 |
| **No probe before the first picture** | 2.3 s, worst 3.1 | 2.4 s, worst 2.9 |

The second row was an accident, and it showed the cause. The setup of a video call ends with its first picture. Audio was flowing after
1.6 s, but a probe does not pass in a full network. This also explains the 9.9 s that `subscribe_with_probing` once gave a restarted party.
That the night's three setups had this cause is inferred, not traced.

**Wrong guess.** I blamed the handshake's retries, 1.3 kB every 400 ms. They do matter on a link of 60 kbit/s
([call-paths](call-paths.md#a-narrow-relay-or-a-narrow-link)). With 15 new calls a second among 60, a full network still collapsed, to
setups of 14 to 18 s, when last measured before these changes.
