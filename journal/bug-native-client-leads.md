# Smaller faults of the native clients

A model that tested the native commands saw each of these once, except the first, which failed a test in 8 of 12 runs on a loaded machine.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| `status` called a channel with only a title `live` just after its publisher's start | The roster did not have the first report on the input yet. `status` then asks again after 0.5 s | `channel_with_only_a_title_is_idle` |
| An encoder that restarted with fewer renditions cost viewers a keyframe interval, with a false `audio-only` | The ended renditions stayed on offer past the new keyframe. `publish` now stops them when the input's tables change | `viewer_loses_no_picture_when_the_encoder_restarts_with_fewer_renditions` |
| An unsupported stream of an earlier joined segment was not counted | The count was that of the newest tables. It is now the highest | `further_stream_of_an_earlier_segment_is_reported` |
| `CallChat::send_text` never returned after its `Call` was dropped | The chat's thread outlived the call. It now ends with it | `pending_text_fails_when_its_call_is_dropped` |
| A call's text could reorder the terminal's line with U+202E | The printed line now has a space, as captions do. JSON keeps the text unchanged | `printed_text_has_no_direction_override` |
| `call listen --input-command true --send-file F` hung up before its offer, under load | The input could end before the task that sends the files had run. They now count as under way from the answer on | None: the race was found by reading, and not reproduced |
