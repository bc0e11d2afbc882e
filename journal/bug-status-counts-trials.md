# `status` counted a stalled viewer several times

**Found by** a model tester, as a lead.

**How it showed.** With 10 viewers at four relays, `status --channel` reported 17 after a pause of the publisher, and 20 for 2 s after an outage of their downlink. One simulated viewer at six relays was miscounted for 6.1 s of a publisher's stall of 8 s.

**Cause.** Each relay counts its links, and a viewer keeps its selected link while it tries others. A relay cannot tell them apart.

**Attempt, not kept.** A viewer marked each trial with a new message, and cleared the mark when it selected the link. The channel's count left trials out. The test below then passed, and the count stayed at 10 around the publisher's pause, but the 20 after the outage remained. Probably a relay keeps a link that the viewer has given up until its own idle timeout. The message also adds traffic to every failover, and the testbed's sweeps were not run with it.

**Fix.** A viewer states one random ID in all of its hellos, which tells relays no more than its leaf does. Each worker reports its number of links and the 256 lowest hashes of their IDs. The share of repeated hashes corrects the sum.

| Option | A million viewers on 240 workers | Why not |
| --- | --- | --- |
| All IDs | 16 MB (computed) | Size, and a monitor could follow viewers |
| Ticket keys | 32 MB (computed) | Names subscribers, and merges a ticket's devices |
| HyperLogLog | Small | Inexact even when no viewer has two links |
| Sum, corrected by a sample | Under 0.5 MB; within 1% while half have two links (tested) | |

The count is exact without trials, and with at most 256 links at each worker. The hashes are salted with the request's time, which must be within 5 minutes of the relay's clock, so a monitor can recognize an anonymous viewer for at most 10 minutes. That is a little more than the counts disclosed. With a clock further off, `status` counts links as before.

**Test.** `status_counts_a_viewer_once_while_it_tries_other_relays`. With real processes, the greatest count of 10 viewers was 10 in three runs of three.

**Crashed viewers** count until their link's idle timeout of 5 s, so a tester who restarted one three times within a second saw 4. No fix is possible at that scale: a crash
is only silence, and a viewer on a link with bursts of loss is silent for as long. The manual now defines the count by that timeout.
