# Ordinary MPEG-TS stopped, or lost a stream without a word

**Found by** a model tester of the media connectors.

| How it showed | Cause and fix | Test in `crates/mpegts` |
| --- | --- | --- |
| GStreamer's stream became opaque data after 2 s | The detector knew one byte pattern for a program table. It now skips the adaptation field and the pointer | `table_may_have_an_adaptation_field_a_priority_or_a_pointer` |
| A DVB feed was silent | AC-3 as private data was not recognized by its descriptors | `dvb_signaling_of_ac3_is_recognized` |
| A second program caused no warning | Only the first map table was read. The streams of all are now counted | `streams_of_further_programs_are_reported` |
| A UDP input's last picture was in no counter | It waited for its successor. `discard_input` now returns such units, for the command to count when it stops | `picture_that_waits_for_more_input_is_counted_when_discarded` |

Sending that last picture after a timeout was rejected: an encoder that is killed inside a picture leaves the same bytes. The fixes cost nothing.
