# A narrow audio call yielded its rate to a TCP download

[narrow-calls](narrow-calls.md) has replaced this fix: a link now drains only a queue of its own packets.

**Found by** a model tester of [the fix for silence after an outage](bug-narrow-call-after-outage.md), with a CUBIC download of 30 s beside
each of ten audio calls behind `tbf` at 128 or 160 kbit/s and a queue of 800 ms.

**Symptom.** The sources lost 2,405 to 3,053 of 15,000 frames, against 1,492 to 2,309 before that fix.

**Cause.** The link reduced its redundancy and its rate behind any long queue. The download took the freed rate, so the queue stayed.

**Fix.** Both limits apply only for 40 s after a sample that spans an outage, or whose round trip has queues of over 1.5 s. Two runs then
lost 1,270 and 2,078 frames, and the control none.

**Cost.** Some calls recover from an outage more slowly. At 128 kbit/s with a queue of 1 s, 3 of 24 simulated calls are still silent after
70 s, where all had recovered after 30 s. Probably they use a link that did not observe the outage. With real processes, 9 of 10 calls
had all their audio after 40 s and the tenth after 50 s. A simulated download with a large fixed window does not take the freed rate,
and a call beside it now loses more. A download still displaces audio during those 40 s, or if its queue exceeds 1.5 s.

**Failed attempts.** The condition on the round trip was meant to cover links that missed the outage. It rescued one of three silent
simulated calls, but another call fell silent.

**Tests.** `audio_does_not_yield_to_a_download` in `crates/client/tests/calls/narrow_links.rs`: without the fix, two of its six calls
deliver 85 and 41% instead of 97%. `every_call_resumes_within_3_seconds_of_an_outage` is still expected to fail.
