# A viewer named wrong causes

**Found by** model testers of the broadcast core and the media connectors. The last row was a lead from reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `audio-only` on a clean link after a takeover | A relay sends no picture before a keyframe, which looked like an omission | Before the first picture, and after declined video, an omission counts only after 10 s | `wait_for_the_first_keyframe_is_no_slow_link`, `declined_video_is_neither_missing_nor_a_slow_link` |
| `audio-only` with renditions of 15 and 30 pictures a second | Another rendition's picture counted as omitted, also against the relay | Only the expected rendition counts | `picture_of_only_another_rendition_is_no_omission` |
| `paused` on a slow link, in a broadcast without audio | The state followed only accepted frames | Rising signed frame counts show that the publisher sends | `slow_link_without_audio_is_no_pause` |
| `no-relay` after the last publisher's credential had expired | The viewer rejected every relay that announced the expired header | It ignores that header | `expired_header_is_no_fault_of_the_relay` |
| `broadcast-ended` without any relay | That state took precedence | A relay fault does | `outage_after_the_end_is_reported` |

**Cost.** A joiner whose link never carries a picture reports `audio-only` 10 s later, because it cannot tell the omission from the wait for a keyframe.
