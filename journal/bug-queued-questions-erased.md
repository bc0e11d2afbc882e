# Queued questions were erased, leaked or not counted

**Found by** two models that tested limits and recorded histories on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A break of 11 minutes erased all questions, which may wait for 30 | The queue went with its channel after ten minutes without a publisher | A channel stays while it has a queued question. Expired ones count as `question_expired` | `queued_question_outlasts_29_minutes_without_a_publisher`, `expired_question_is_counted_and_ends_its_channel` |
| A standby with its own credential erased them | The distributor dropped a question that a publisher could not open | It sets the question aside, counts `question_unreadable`, and offers it again when another credential pulls | `question_waits_for_the_credential_that_can_open_it` |
| A removed subscriber's question arrived 6.8 s after the removal | A distributor without the roster answered pulls | It releases none while its view is over 2.5 s old | `distributor_without_a_roster_view_withholds_its_questions` |
| `queued_question_count` was 0 after `close` | The publisher stopped asking | It asks for the lengths every 2 s | `queued_questions_are_counted_while_questions_are_closed` |

Keeping only the queue of an erased channel was rejected: the channel's roster feed is what reports an asker's removal. Naming the recipient in each question would have changed the wire format.

**Cost.** A distributor keeps a channel's sessions for up to 30 minutes after its last asker has left. After a lasting change of the publisher's credential, a departed asker's unreadable question
makes its next one `too-frequent` until it expires. A publisher with closed questions sends each distributor one more short message in 2 s.
