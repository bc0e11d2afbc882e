# The chat lost files, and reported outcomes that had not happened

**Found by** models that tested the pages and that tried bug reports of other projects.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of 24 selected files, 8 vanished, and one was named | `Chat` refused a 17th file, and each refusal replaced the notice | It queues up to 4,096. A refused file is an item of the list |
| "Delivered" for a message that arrived while the desk asked whether to leave | The worker confirmed it | The page confirms it, and holds confirmations back from `beforeunload` until it has evidently stayed |
| No warning before Lock discarded a file whose download had failed | The click on Save counted as saved | The file counts until the user removes it, which also frees its memory. The list of calls marks it |
| "Cancelled" for a file that the receiver had | The sender did not await an answer | After its digest has left, the receiver's answer decides |
| A changed file, or one without room, was "cancelled" | One failure stood for all | Each side is told the reason. A lack of room ends the transfer at the first part that does not fit |
| Items stayed pending after Call again | The previous party was freed with them | They fail at each dial |

**Cost.** The chat has the new message `Failure`, which release 0.4 ignores. A receiver of that release does not answer a cancellation between its verification and its
confirmation of a file, which then fails only with the call. A user who has saved a file is still warned until they remove it: no browser tells a page whether a download has succeeded.

**Tests.** `call-conversation.test.js`, `files_beyond_the_limit_are_offered_as_earlier_ones_end`, `late_cancellation_reports_what_the_receiver_has` and
`aborted_file_is_not_reported_as_declined`. No test fills a browser's storage.
