# `status` counts a stalled viewer several times

**Found by** a model tester, as a lead.

**How it showed.** With 10 viewers at four relays, `status --channel` reported 17 after a pause of the publisher, and 20 for 2 s after an outage of their downlink. One simulated viewer at six relays was miscounted for 6.1 s of a publisher's stall of 8 s.

**Cause.** Each relay counts its links, and a viewer keeps its selected link while it tries others. A relay cannot tell them apart.

**Attempt, not kept.** A viewer marked each trial with a new message, and cleared the mark when it selected the link. The channel's count left trials out. The test below then passed, and the count stayed at 10 around the publisher's pause, but the 20 after the outage remained. Probably a relay keeps a link that the viewer has given up until its own idle timeout. The message also adds traffic to every failover, and the testbed's sweeps were not run with it.

**Test.** `status_counts_a_viewer_once_while_it_tries_other_relays` is expected to fail.
