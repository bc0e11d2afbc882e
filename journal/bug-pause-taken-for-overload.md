# A relay took a change of address for an overload

**Found by** a model tester, with [`carrier-nat-restart`](../scenarios/carrier-nat-restart.toml): all viewers change their ports at once. 3 to 4% of the video froze, and pictures stopped for up to 6 s even 20 s later.

**Cause.** Until a viewer sends from its new port, its relay's packets go to the old one. The next report therefore showed a loss of over 50%, on all links at once, which is a vote for a shared bottleneck.
The relay then sent less redundancy and repair for 10 s, and the links returned to normal over another 16 s. At 20% loss in runs of three, about 1% of the batches then miss their deadline.
An outage of 0.45 s on all links had the same effect. With video of 100 kbit/s, a second vote also lowered the budget, and up to 30% of the video froze.

**Fix.** A sample that covers packets to a previous address has no loss, as in RFC 9000, section 9.4. A run of over 16 lost packets votes only if the sample before it had heavy loss too.

All figures are simulated. The last column is the cost at a real bottleneck: 200 viewers behind a queue of 25 ms, at 110% of its datagram limit, on 16 seeds.

| Option | After the change of address, or the outage | Longest period without a frame at a real bottleneck, median and worst |
| --- | --- | --- |
| Before | 19 of 20 seeds of 40 viewers freeze over 0.3% | 2.0 s, 2.7 s |
| More symbols in later repairs, or repairs for the measured loss | 3 to 7% frozen instead of 5 to 8%. The rounds of repair are too few | Not measured |
| End the overload once when the loss has ended | Works at 1,200 kbit/s. At 100 kbit/s, up to 20% frozen | Not measured |
| Every vote on loss needs two lossy samples in a row | No overload in 32 runs, with the rule for addresses | 2.8 s, 3.7 s |
| The first vote lasts only 1 s | 1 to 7% frozen; up to 4% with the rule for addresses | 2.3 s, 3.2 s |
| **The rule for addresses, and two samples only after a long run** | No overload on at least 18 of 20 seeds in each case of the test | 2.0 s, 2.7 s |

The fourth option looked free by the share of delivered frames. Only the longest wait showed its cost.

**Still open.** A thin stream loses fewer than 16 packets in such an outage. With 100 kbit/s, 1 of 20 seeds still lost its video for over 3 s. No single sample tells that from an overflow.

**A related fault.** A budget is lifted once when the loss has ended. At 50% loss, a few lucky packets could spend that on a loss that went on, and the video then stayed off for 9 s (1 of 100 seeds). The test's margin is now two standard deviations instead of one.

**Tests.** `an_address_change_or_a_brief_outage_of_all_viewers_is_no_overload`. The earlier test moved only half of the viewers, on links with 10% loss, where neither the vote nor its effect occurs. It remains under a name that says so.
`carrier-nat-restart` passes on 20 of 20 fresh seeds (57101 to 57120), with at most 0.03% of the steady video frozen and 1.8 s for its resumption.
