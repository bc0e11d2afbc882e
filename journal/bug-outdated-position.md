# An outdated position file repeated frames

**Found by** a model tester of the [fix for restarted viewers](bug-restarted-viewer-repeats-frames.md). If the second of three runs of
`watch` had no runtime directory, or a read-only one, the third repeated 82 to 124 of its frames. The tester also suspected that two
runs that start at once can each take one of two files, and so miss the higher position.

**Cause.** `watch` took any file for that of the newest run, and told the publisher to check nothing.

## Fix

A position covers only the run that saved it. The file holds that run's device ID, the hello names it as exited, and the publisher
bounds all other devices of the subscriber as it does without a position. That includes the owner of a file that another run took.

- For ended sessions the publisher keeps the latest end, and the latest of any other device. A hello excludes one device, so two suffice.
- It remembers that a device was named as exited. Otherwise the second of two crashes would find the first run silent, and skip frames.

## Cost

Computed: the hello of a restarted `watch` grows by up to 10 bytes. With other devices of the subscriber, the restart waits for their
pongs, and if one has just exited or is silent, it skips the frames that this one may have accepted. The file lives for seconds; one
without the ID names no device, which is safe.

## What remains

`Viewer::start` trusts `last_position`, which the application declares to be the last, and so does `start_after_device`. A model tester of the SDK got 431 repeated
frames from a run that stopped storing and played on. The SDK cannot see that failure, so docs/sdk.md now says to delete the record then, as `watch` does. A file also looks current if its run could neither
write nor delete it, and the file system becomes writable again within the file's 90 s.

## Tests

`outdated_position_repeats_no_frame_of_another_run` and `consecutive_restarts_with_current_positions_lose_no_frame` in
`crates/e2ee/tests/protocol/restarts.rs`, and `position_names_the_device_that_output_it` for the file.
