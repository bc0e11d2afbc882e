# A relay that serves badly keeps its viewers (open)

**Found by** model reviewers of the [cryptography](review-cryptography-3.md) and of the promises, by reading. The [replay of a pause](bug-replayed-pause.md) is fixed.

## Skipped bundles

A viewer compares relays only if gaps follow each other within 640 ms. A relay that skips one bundle a second keeps it, although each gap costs the video up to its next keyframe.

**Failed attempt.** With a window of 3 s, the viewer leaves that relay, but stays at one that skips a bundle every 3.2 s. Any window leaves such a rate. And gaps that
all relays share, as after a loss on the publisher's uplink, then cost each viewer two or three trials a minute and a false move, where they now cost none.

**Test.** `viewer_leaves_a_relay_that_skips_one_bundle_a_second` is expected to fail.

## Forged replies

Only a viewer can tell a forged reply from a real one, so a relay leaves its parent once a third of its viewers have rejected three replies each. Viewers that already play
dilute that share. With an ingest relay that forges 60% of the replies, a join takes over 3 s on 19 of 40 seeds, and up to 9.9 s. With 30% none does.

**Failed attempt.** If one such viewer suffices, 19 of 40 seeds still miss the bound, and the slowest takes 5.8 s.
Any subscriber could then also make a relay change its parent.

**Test.** `ingest_relay_that_forges_some_replies_delays_no_join` is expected to fail.

## Without a test or an attempt

A relay can also send only the lowest rendition, lag by up to 10 s, drop a tenth of a call's frames, and cause a signed admission delay in a crowd. A narrow link or a real crowd
looks the same to a client. The [threat model](../docs/threat-model.md#what-a-hostile-party-can-still-disrupt) lists them.

`crowd_leaves_a_relay_that_withholds_its_readmission_within_3_s` shows one of the other ways.
[A patch](failover-patch.md) that is not applied counts a gap for 2.2 s, so that viewers leave a relay that skips one bundle a second.
