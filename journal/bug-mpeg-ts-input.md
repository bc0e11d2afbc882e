# MPEG-TS was taken for other data, grouped wrongly, or ignored

**Found by** model testers of the media connectors.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After one stray datagram, `watch` wrote the whole broadcast as length-prefixed frames | The first frame fixed the output's format | The first unit of a transport stream replaces a detected format | `transport_stream_keeps_its_format_after_a_stray_datagram` |
| The same after a restart of `publish` under a running encoder | A first datagram with fewer than four packet headers counted as data, like all others before the next table | The first datagrams are judged together | `stream_is_detected_from_any_byte_in_datagrams_of_any_length` |
| A change between renditions with different B-frame delays lost or repeated two pictures | Renditions were grouped by decoding time | They are grouped by that time plus their keyframe's delay | `renditions_with_different_b_frame_counts_are_grouped_by_picture` |
| `publish --input-format mpegts` sent nothing of an M2TS file, and exited with 0 | Input without a stream was only counted as damage | It is an error that names the conversion | `m2ts_input_is_an_error` |

**Cost.** Once in a run, short opaque datagrams wait for a pause of 150 ms, or for 0.5 s. A rendition with B-frames waits for one without.
A stray datagram before the stream is still a data frame, because nothing tells it from intended data.
