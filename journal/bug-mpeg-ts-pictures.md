# Ordinary MPEG-TS gave wrong pictures

**Found by** a model tester of the media connectors. The last three rows were leads from reading, which the tests then showed.

| How it showed | Cause | Fix | Test in `crates/mpegts` |
| --- | --- | --- | --- |
| After two lost input datagrams, 60 of 120 pictures decoded wrongly | The 4-bit continuity counter misses 16 lost packets, and a loss of synchronization was only counted | It discards every open unit | `loss_that_the_continuity_counter_misses_is_skipped` |
| Wrong pictures after a join or loss with libx265's defaults | The leading pictures of an open GOP refer to the previous GOP | `PictureFilter` omits them where decoding resumes. The demultiplexer skips an index after damage, so receivers see that loss too | `every_written_picture_of_open_gops_is_shown` |
| A joiner of GStreamer's `alignment=nal` started at a keyframe's last slice | Each PES packet counted as a picture | `PictureAssembler` joins them | `picture_may_span_several_pes_packets`, `no_picture_lacks_a_slice_after_a_join_a_loss_or_a_pause` |
| AAC was dropped as damage | A frame may span PES packets | The remainder is kept | `aac_frame_may_span_several_pes_packets` |
| A keyframe with only a PPS lacked its SPS | The sets were kept as one block | They are kept by kind | `keyframe_with_only_some_parameter_sets_gets_the_others` |
| A duplicate packet counted as damage | Its clock reference may differ | Only counter and payload are compared | `duplicate_packet_may_have_another_clock_reference` |

**Failed attempt.** Omitting the leading pictures was not enough for H.265: ffmpeg reported a duplicate picture order count after some losses.
The keyframe is now marked as a broken link, as a splicer does. H.264 has no such picture type, and needed
[its own fix](bug-h264-order-count.md).

**Limit.** A loss of whole packets that removes a multiple of 16 from a stream leaves no trace in that stream.

**Cost.** The first picture, a picture whose stated length exceeds all earlier ones, and every picture of a stream that splits them wait for the next PES packet.
