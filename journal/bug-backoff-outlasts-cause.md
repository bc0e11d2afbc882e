# Retry delays outlasted their cause

**Found by** a model tester of broadcasts, with the real commands in network namespaces.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Viewers that opened the channel 70 s early played up to 7 s late behind a cut-off relay | A viewer without a stream searched up to 8 s apart, and a cut-off relay cannot announce the start | It asks one relay about every 2.2 s, less on a long round trip, and prefers those that have answered |
| With `--zone` and 120 s, they played 16 to 56 s late | Each remote trial that found no stream lengthened the backoff that protects a congested link between zones | A prompt answer without the stream shows that this link is free, and ends that backoff |
| A viewer froze when a relay drained 2 s after the only other one had returned from 18 s of downtime | The absent relay's retry delay had reached 16 s, and a draining link still counted as working | Without a sound link, a relay that did not answer is retried after 500 ms. A full or busy one keeps its delay |
| After 115 s on a narrow link, viewers had no video for over 35 s behind a starved relay | Each failed train tripled the pause of the comparisons, up to 120 s | A failed train pauses them for at most 18 s, and the relay's report of a source fault cuts a pause to 6 s |

**Cost.** A waiting viewer starts 0.45 handshakes a second in single copies, instead of 0.38 in two copies (computed). A viewer on a narrow
link requests a train every 18 s. The pause after a lost trial still grows to 120 s, because a trial congests the viewer's link.

**Tests.** `crates/session/tests/selector/backoffs.rs`.
