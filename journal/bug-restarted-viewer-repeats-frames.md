# A restarted viewer accepted frames again

**Found by** two model testers, of keys and of broadcasts. The threat model had listed the last two cases as limits.

| Restart | Repeated frames | Cause |
| --- | --- | --- |
| `kill PID; blindrelay watch`, 5 times | 214 to 423 | The new run skipped the old run's position file, which was still locked |
| With a renewed ticket | 7 to 52 | Positions were keyed by the ticket's hash |
| On a full or read-only file system, twice | 158 to 177 | Write errors were discarded |
| A reloaded player, or an SDK program without `last_position` | Up to a keyframe interval | No position |

The common cause: a viewer without a position assumed that it had no earlier run, and started at the cached keyframe.

## Fix

A viewer without a position says so in its hello, and the grant names the first timestamp that no earlier run can have
accepted. The publisher derives it from the subscriber's other sessions: the time of a leave signal, or the arrival of
the hello if a session answers no ping. A session that answers is a simultaneous device and bounds nothing. The pong echoes
the ping's time, so a relay cannot keep one for later. A restart also requests a keyframe once the newest is 2.2 s old.

`watch` keeps its file, now by channel and subscriber, because a position loses no frame in a restart. A new run waits up to
250 ms for locked files, and deletes those that it takes over. If a run is still closing, or a write fails, no position is used.
Two defects of this fix have their own entries: [an outdated position](bug-outdated-position.md) and [stale routes](bug-stale-signal-routes.md).

A review found that `watch` took its position for stale after 10 s, which is 9.2 s on a fast clock (computed). It now waits 10.8 s.

## Options that lost

A fixed ping timeout of 600 ms failed `sessions_of_a_crashing_device_do_not_displace_a_live_one`, in which a restarted
device must play within 300 ms. The following were rejected by reasoning, and not built.

- **Always start after the admission without a position.** Every first join and every browser would wait for the next
  keyframe, up to 9 s.
- **Skip whenever the subscriber has another session,** without pings. A second device would wait as long.
- **Store positions in the SDK and the player.** That leaves traces where there were none, and still fails in a new
  container or a private window.

## Cost

Computed from the constants:

- The wire has two new fields and two new signals. The position file lives for seconds; one of 0.2.0 is ignored, which is now safe.
- Without a position, a second device joins one round trip to the first device later. A second `watch` in the same runtime
  directory waits another 250 ms.
- For up to 80 s after a device of the subscriber vanished without a leave signal, such a join waits for that device's
  round trip plus 120 ms (at most 600 ms), and starts without the cached keyframe.
- A restarted viewer cannot be given its keyframe again. If the encoder ignores requests, the picture returns with its next one.

## What remains

- Two runs that overlap are two receivers: nothing tells a new run that a device which answers is about to be stopped.
- The publisher disregards a session 70 s after its last challenge. Otherwise one crash would cost that subscriber's
  later joins their keyframe for the whole broadcast. A viewer challenges at least every 50 s, and without an answer its bound on
  frame ages grows by 0.168 s a second, so it accepts nothing after 60 s. A replay therefore takes a relay that withholds
  every signal for over 70 s, while the viewer's clock is over 2.5% slower than the publisher's (computed).

## Tests

`crates/e2ee/tests/protocol/restarts.rs`, `crates/client/src/position/tests.rs`,
`viewer_that_restarts_without_its_position_gets_no_frame_again` for the SDK, and "a reloaded or reopened link decodes no
picture again" in `player/tests/player.test.js`.
