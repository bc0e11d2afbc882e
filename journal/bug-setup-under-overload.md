# A few losses took a join or a failover on an overloaded path past 3 s

**Found by** `a_relay_failure_at_a_datagram_limit_causes_no_collapse`, which missed P5 by about 0.1 s on one seed after each of several
unrelated changes of timing. Those seeds passed again after the next change, so a model traced the slowest clients of fresh seeds instead.

**Cause.** An overloaded link saves datagrams by sending without redundancy, and by repeating later. That also applied to the few
messages without which nothing plays:

| Lost | Effect in a trace |
| --- | --- |
| An initiation or its response | Each repeat was one copy after 350 ms, and fails with a probability of 19% at 10% loss. A handshake took 1.4 s |
| The hello or the subscription | Each was one symbol, and so was each repair, 300 ms or more apart. The first bundle came 1.5 s after the handshake |
| The relay's announcement | The control flow is ordered, so a joiner's admission waited for one more round trip, which the queue had made 1 s long |

**Fix.** A repeated initiation has two copies while at most two handshakes run. A client's control messages keep their redundancy,
and their repair its margin, until the link carries media. A relay's control messages keep their redundancy for 3 s after a joiner's hello.

The tables show the longest wait of a run in ms, over 160 fresh seeds of that test's scenario.

| Demand 1.25 times the limit, as in the test | Median | 90th percentile | Maximum | Longest join |
| --- | --- | --- | --- | --- |
| Before | 2,172 | 2,500 | 2,942 | 2,528 |
| The client's part | 2,034 | 2,337 | 2,800 | 2,436 |
| Kept: also the relay's answers to joiners | 2,002 | 2,300 | 2,738 | 2,471 |

| Demand 1.35 times the limit | Median | Maximum | Runs with a late join | Runs with another late wait |
| --- | --- | --- | --- | --- |
| The client's part | 2,168 | 4,356 | 6 | 0 |
| Not kept: also the relay's answers to everyone | 2,278 | 3,382 | 0 | 5 |
| Kept: also the relay's answers to joiners | 2,216 | 3,164 | 0 | 4 |

The viewers of a failed relay arrive together and need none of the answers, so more copies for them only lengthened the queue.
The limit is derived from a run of each build, so it can differ a little between rows.

**Not fixed.** The margin is small, and a heavier overload still misses P5. Detecting the dead relay takes 0.75 s on such a path, and a
joiner at the start of the overload needs two round trips of up to 1.4 s. `viewers_omit_video_instead_of_falling_behind` missed P5 on 1 of
150 fresh seeds before and on none after, which proves nothing: in that trace, the viewer's established link delivered no bundle for 3.2 s.

**Cost.** Computed: on an overloaded path with 10% loss, about three more datagrams for each move, and about six for each join. No format changes.

**Tests.** `repeat_on_an_overloaded_path_has_two_copies_unless_many_handshakes_share_it`, and the tests of an overloaded path in
`transport/src/link/tests.rs`.
