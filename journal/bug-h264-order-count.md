# After a loss in open GOPs of H.264, players skipped pictures

**Found by** the tests of [an earlier fix](bug-mpeg-ts-pictures.md): ffmpeg skipped about ten intact pictures, and showed one out of order.

**Cause.** Slices state only the low bits of the picture order count. A keyframe that is no IDR picture does not restart it, so after a loss the
decoder often placed the new pictures before those that it had shown.

**Fix.** `OrderCountShifter` adds constant offsets to `pic_order_cnt_lsb` and `frame_num` until the next IDR picture. Both fields have a fixed length,
so nothing else in a slice moves. With four settings of libx264 and 16 losses each, ffmpeg skipped or reordered pictures after 33 of 64 losses and
decoded wrong ones after 2. With the fix both counts are 0.

**Failed attempts.** Shifting only the count gave three wrong B-frames: ffmpeg fills a gap in `frame_num` with frames whose counts then followed the keyframe's.
Shifting at the recovery points of intra refresh showed partly refreshed pictures more often (after 16 of 16 losses instead of 13), so those are left alone.

**Test.** `every_written_picture_of_open_h264_gops_is_shown`, which was expected to fail, now also with interlacing, slices and CAVLC.

**Cost.** After such a loss, the receiver copies each picture. It assumes that the stream does not reset its counts with memory management operation 5, which libx264 never uses.
