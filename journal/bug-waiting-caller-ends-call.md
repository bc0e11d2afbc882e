# A waiting caller ended an interrupted call

**Found by** a model that tested the pages.

**How it showed.** While a second source waited, an outage of 2.6 s cut the first one off. Without the second source, the call resumed after 12 s.

**Cause.** The listener gave the line to any caller after 2 s of silence. That rule exists for a source whose device has restarted.

**Fix.** It applies only to a caller with the call's own invite. Any other waits until the call ends, at the latest after 15 s of silence.

**Cost.** After a caller has crashed, the line is busy for others for 15 s instead of 2 s. The command's `call dial` exits with "busy" in that time.

**Tests.** `caller_with_another_invite_does_not_end_a_call_that_can_resume` and `caller_with_another_invite_gets_the_line_when_the_call_times_out`.
`replaced_caller_learns_of_its_end_after_later_calls` relied on the fault, and now replaces its caller with the same invite.

Two older reproductions need the fault, and cannot pass beside this rule. In `ended-call-returns`, another invite replaces a source that is cut off for 6 s. In `listener-backlog-reaches-next-caller`,
it follows a killed one within 3 s, and a listener cannot tell that from an outage. Both pass as adapted copies: the first with the same invite, and the second with a caller that dials 13 s after the kill,
so that it is still retrying when the call times out. The second also passes unchanged with `revoke` and `hang-up`.

## A second device of the reporter

A model that tested the clients found the same effect with two listening devices. While the one in the call was cut off for 8 s, the other refused the caller's
new handshake as an unknown invite, and the caller gave up after 3 s. It now ignores that refusal until its call has been silent for 15 s.
So a caller whose listener has restarted without the invite also learns that only after 15 s. The test is `second_listener_without_the_invite_ends_no_call_that_can_resume`.
