# A feed did not learn that its keyframe had expired

**The fixes below are not in the product.** They are in [a patch](failover-patch.md) that fails other tests, and their own are expected to fail or are in that patch.

**Who found it.** A model that reviewed the failovers, in `zone-survivor`. All figures are simulated.

**How it showed.** A viewer refused up to 2 s of pictures (`frame_without_keyframe`), which count as undecoded.

**Cause.** A link drops a block whose repair has timed out. If that held the keyframe of a change of rendition, the feed went on with the new rendition.

**Fix.** `MediaStatus::expired_positions` reports such blocks. The feed then abandons its queued pictures, requests a keyframe, and restarts at the next one of any allowed rendition.

Eight viewers whose links fail for 1.5 s just before the change, with an encoder that grants no early keyframe:

| Variant | Refused pictures in a run | Runs that keep P5 | Frozen |
| --- | --- | --- | --- |
| Control | 133 to 153 | 0 of 10 | 31 to 33% |
| **The feed stops** | 0 | 6 of 6 | 51% |
| The feed resends from the keyframe | 14 | 0 of 10 | 25% |
| The viewer asks the relay to stop (`experiments/undecodable-skip.patch`) | 97 | 1 of 10 | 31% |

The resend freezes least, but the viewer has by then subscribed again at its old rendition and gets both. It also adds a keyframe to a relay that is late already.
The viewer's request comes after the whole backlog, and on 14 random schedules with renditions it changed 836 refusals to 848.
**The cost** is the frozen share above: the audio of the stopped feed passes pictures that a second subscription could have delivered.

**Test.** `feed_sends_no_pictures_after_their_keyframe_has_expired`.

## The same symptom at a join

The promise check had found that a viewer which joins while all key distributors are down misses pictures. The simulator shows that only with renditions.
The first relay raised the rendition while the viewer waited for its key. A second relay started it at the lowest, whose keyframe was then a duplicate.

A joiner that has had bundles but no frame for 400 ms now limits its rendition. On ten seeds of twelve joiners, 202 refused pictures became 0, and 1.1% frozen became 0.
Test: `joiner_misses_no_picture_while_all_distributors_are_paused`.

## Open: `zone-survivor`

The fix did not make it pass. With all changes of that day, it missed P5 on both seeds that were run in full, 7700 and 7701. Cut to 30 s, one of them leaves 58 frames of a viewer undecoded,
and the other has a resumption of 2,052 ms against a bound of 2,000. The build before those changes passes both cut runs, and so does a build with only the changes to feeds and congestion control.
One with only the changes to relay selection fails one. Two seeds do not separate a regression from chance.
