# A relay's drain cost viewers on narrow links seconds of video

A model tester of the core restarted relays under viewers with 2 Mbit/s and a stream of 1.2. After 25 of 110 moves, the viewer lost video. Killing the relay lost nothing.

**Cause.** A planned move subscribes at the successor while the old relay still sends. Two copies exceed the link, so the successor's controller omitted the video.

**Fix.** If the old link's measured rate is below what two copies of the highest rendition need, the viewer first ends its subscription at the draining relay.
The successor continues after the last bundle. The tester's script then lost nothing in 33 moves, and the simulator nothing on 96 seeds.

**Cost.** If the successor then fails to deliver, such a viewer stalls as after a relay's death.

**Other planned moves.** A model tester of that fix saw 11 of 12 viewers lose 3 to 279 frames under continuous rebalancing. Such a viewer now commits to every planned move
in the same way, and does without the trial (`rebalancing_loses_no_frame_on_links_with_room_for_one_copy`).

**Open, with no fix tried.** On a link of 1.4 Mbit/s, 1 of 10 drains lost video.

**Test.** `drain_loses_no_frame_on_a_link_with_room_for_one_copy`, which failed on 3 of its first 24 seeds.
