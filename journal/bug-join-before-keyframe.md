# A worker's first viewer reported missing video on a lossless network

**Found by** a model tester, as a lead: about 1 in 10 joins reported up to 35 missing frames.

**How it showed.** With numbered frames and a keyframe every 2 s, 5 of 20 consecutive joins at six relays reported 2 to 23 missing frames, and 3 of 20 at one relay with four threads. The counts matched the output, which began with audio and lacked the pictures up to the first keyframe. Nothing decodable was lost.

**Cause.** A worker without viewers fetches a backfill of 1.2 s. The viewer has subscribed while the cache was empty, so its feed starts with the backfill and not at the keyframe. The viewer deferred those bundles if it had another relay, but the keyframe then released them.

**Fix.** A joiner defers bundles without a keyframe for at least 500 ms, also with a single relay, and discards them if a keyframe follows in that time. A viewer with an earlier position, or one that has the broadcast's first frame, keeps them. Afterwards 0 of 40 joins reported a gap.

**Rejected.** Not counting video before the first picture would hide the loss on a link that is too slow for any. Starting the backfill at an earlier keyframe would up to triple its size.

**Cost.** With a single relay that has no keyframe, a joiner's audio starts 500 ms later. A backfill that needs over 500 ms to reach its keyframe still yields the early audio and a correct gap.

**Test.** `first_viewer_of_a_relay_starts_at_a_keyframe_and_misses_nothing`.
