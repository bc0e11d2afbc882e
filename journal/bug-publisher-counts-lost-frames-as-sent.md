# A publisher counted frames that never left as sent

**Found by** model testers of media and of broadcasts, with eight scripts.

## How it showed

`publish` exited with 0 and reported every frame as sent, although:

| Set-up | Lost |
| --- | --- |
| 1.6 Mbit/s on standard input, uplink of 1 Mbit/s | 584 to 590 of 600 pictures |
| Audio and data behind a shaper with a bucket of 16 kB | 105 to 846 of 1,600 frames |
| Frames of 1 MiB at 2 Mbit/s | All |
| A last frame of 1 MiB at 5 Mbit/s | That frame and the end notice |
| No relay | 756 of 960 frames |
| Three renditions at 1 Mbit/s | 422 frames, visible only in `/metrics` |
| A UDP clip whose last picture fills its last packet | That picture |

## Cause

"Sent" meant sealed. After that, the publisher's feed behaved like a relay's: it left out layers, which also ended the backpressure, and
expired bundles and blocks after 3 s. Backpressure trusted a rate estimate that a shaper inflates sixfold. The links closed after a fixed 0.5 s.
Nothing could count the loss, because a link also acknowledges the blocks that its receiver skipped.

## Fix

- The ingest relay answers `ReceiptRequest` with its frame counts and gaps. Each sealed frame is settled once, as delivered or undelivered.
- Bundles of a blocking input are held for up to 9 s, and a window that grows with the confirmed bytes limits them. The confirmed rate of a saturated uplink also caps the `Bitrate` event.
- A stop waits for the receipt of the end. `publish` first waits for all frames of standard input, counts what is left in its decoder, and exits with 3 if it lost standard input or the end.

## Failed attempts

- Backpressure by the age of the oldest unconfirmed bundle alone passed all scripts, but lost frames in 12 of 150 random cases: behind a policer, the first estimate admitted more than 9 s of media at once. The window left 3.
- A hold that ended 9 s after the last frame ended while the input was blocked, and the feed then dropped its video. A relay that became the
  ingest relay again also got its queued bundles twice. Fixing both left 0.
- With the last frame at the ingest relay, a viewer still lost it in 3 of 3 runs on loaded CPUs. By the timing, the standby's late copy started after
  that frame and overtook it. A held stream's copy now starts at the standby's position, after a longer wait, and 3 of 3 runs pass.

## Tests

`crates/testbed/tests/delivery` compares the counters with a tap at the relays, over random inputs, links, faults and stops.
`crates/client/tests/sdk/delivery.rs` and `crates/cli/tests/commands/broadcast/delivery.rs` check the sum for the SDK and the command.

## Not fixed

Behind the shaper, the highest `Bitrate` event is still 1.6 to 3.0 Mbit/s on a link of 1 Mbit/s. With a UDP input on a slow uplink, a recorder
lacked 30 confirmed frames in 1 of 3 runs, and counted them as missing.

## Cost

Two short messages in each direction per second, and 20 while the window is full or the broadcast ends. `sent_frame_count` lags by about 0.5 s.
`send_frame` waits for up to 9 s instead of 2 s without a relay, and a close then takes 3 s. A frame that needs over 9 s on the uplink is still
lost, and reported. Frames whose receipt a failed link lost count as undelivered although they arrived.
