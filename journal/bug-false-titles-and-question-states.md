# Viewers reported false titles and false states of questions

Models that tested the native commands, the player and a recorded history found these.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An outage of over 4 s cleared the title and closed questions | The outage counted as time without info | A gap between frames counts for at most 1 s | `outage_does_not_change_the_info` |
| An ended broadcast's title and question returned with the next publisher | Only frames without info cleared it | A successor clears it at once after an end, and after 4 s without frames after a crash | `info_of_an_earlier_broadcast_is_cleared_before_the_first_frame_of_the_next` |
| A joiner took a pause for the wait before the announced start | The start time was repeated for good | It is withdrawn when the input first pauses | `start_time_is_withdrawn_when_a_broadcast_that_has_started_pauses` |
| A printed question was reported as `closed`, and printed again after `open` | The asker gave up when questions closed, and asked again with a new nonce | A sent question is repeated until its distributor answers. One that the broadcast's end closes keeps its nonce | `question_is_not_reported_as_closed_while_its_state_is_unknown` |
| An asker stayed `queued` for minutes after a relay's failure | The receipt was lost, and the refresh comes every 3 minutes | A new link to a relay repeats the question | `asker_learns_of_a_receipt_that_was_lost_with_its_relay` |
| A muted asker was told that its question had been received | Both states started the same wait | `AskError::Muted` | `muted_asker_is_refused_until_it_is_unmuted` |
| `watch --ask --duration` exited with 3 before the first frame | It required a frame | Without an output, a queued question suffices | `question_before_the_first_frame_is_a_success` |
| `watch --duration` printed "no frame arrived" after frames | It decided before it read the last events | It checks again after them | `first_frame_that_arrives_during_the_close_counts` |
| A slow reader never got the newest state behind 1,024 captions | The queue evicted the oldest event of any kind | It keeps the newest of each kind, and a call's boundaries | `newest_state_and_the_ends_of_streams_survive_an_overflow_of_other_events` |

Sending empty info from every publisher was rejected: each broadcast without a title would start with carrier frames, which count as gaps when they are lost.
