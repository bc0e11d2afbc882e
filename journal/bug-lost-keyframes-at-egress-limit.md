# Viewers lost keyframes at a relay's egress limit

**Found by** a model that reviewed the code and traced `zone-survivor`, in which single viewers left 52 to 71 frames undecoded, and others resumed their video after 3.1 s.

All figures are simulated.

## A rendition outlasted its budget

**Cause.** A feed that had to step down waited for a keyframe of exactly its new rendition, although the budget had already given its rate to the arriving viewers. About 100 viewers kept the top rendition for up to 2.5 s, and the relay's egress queued.

**Fix.** The keyframe of any lower rendition ends it. A viewer's own maximum still waits for that rendition, because two relays that feed one viewer must choose the same.

**Test.** `rendition_beyond_the_budget_ends_at_the_next_keyframe_of_any_lower_one`.

## Too little repair

**Cause.** As soon as `--max-egress-mbps` kept any link from any rendition, all links behaved as on an overloaded path: redundancy for at most 10% loss, and repair requests 120 ms apart.
At 20% loss, about one batch in a hundred then missed its deadline. If it held the keyframe of a new rendition, 2 s of undecodable pictures followed. The saving bought nothing, because the budget counts each link's full repair.

**Fix.** Links save repair only while the limit is short of the lowest video, or while a budget that their votes have set is in force.

| Scenario | Before | After |
| --- | --- | --- |
| 16 viewers at 20% loss in runs, a limit that fits the second of three renditions, six seeds: frozen | 3.0 to 5.1% | 0 to 1.2% |
| The same: time on the second rendition, two seeds | 97 and 91% | 96 and 94% |
| `zone-survivor` with two zones, one seed: skipped blocks; steady delay at p99; slowest video resumption | 10; 678 ms; 1,600 ms | 1; 384 ms; 1,324 ms |

More symbols in the second and later repairs, instead, left 19 skipped blocks and 624 ms.

**Test.** `viewers_keep_their_repair_while_an_egress_limit_takes_only_higher_renditions`.

## Not built: telling the feed

The review proposed that a feed stop its video when a block with a keyframe expires. The sender cannot know that. The receiver skips a block one round trip before the sender's timer ends, and then acknowledges it. A block that does expire may have
arrived, with only its acknowledgements lost.

The viewer knows, but only after its 1 s of repair. By then about 35 of the 60 pictures are sent, and the lowest rendition's keyframe has passed, so the picture would return no sooner. A stop would also look like a missing layer, and start a second
subscription on a link that is losing packets. So a lost keyframe at a change of rendition still costs 2 s of pictures. It is now as rare at an egress limit as elsewhere.

## Still open

`zone-survivor` passed on 18 of 20 fresh seeds (57101 to 57120, the first five with an earlier build). On 57117, P5 held, but `video_resume_ms`, which has no exemptions, reached 3.6 s.
On 57105, one viewer left 67 frames undecoded, and the slowest resumption took 2.3 s against the scenario's 2 s. The delay in the second after the failure was 1.3 s at p99.
Neither run is traced. The budget admits a resuming feed by its mean rate and ignores its backlog, which probably queues at the limit.
