# A call lost input that could have waited (partly open)

**Found by** a model tester of the SDK.

| How it showed, with `call dial --input -` | Lost before | After |
| --- | --- | --- |
| A file of 2,000 data frames behind `tbf` at 2 Mbit/s with a bucket of 64 kB | 271 to 1,140 | 0 |
| 1,500 unpaced audio frames at 300 kbit/s | 309 to 634 | Not fixed |
| 100 data frames a second while only the uplink was down for 8 s | 458 to 463 | 5 and 18 |
| Found while fixing: a file to a party whose own link is the narrow one (simulated) | 50 to 99% | 0 of data |

**Cause.** Input waited by the unsent bytes over an estimated rate. A shaper inflates that rate, and the bytes omit repairs and the other party's link.
Both hops took all audio below 24 kB/s for live, and skipped it after 450 ms. A call counted as interrupted only if the other party was not heard.

**Fix.** With `waits_for_recovery`, a window limits what the other party has not confirmed to 6 kB plus what it confirmed within a round trip and 0.4 s.
A `Challenge` fetches the receipt that every signal already carries. The window applies to input that is mostly data.
A new link flag tells the relay so. A path change repeats every unconfirmed frame.
All input also waits once the relay has reported no packet for 1.2 s.

| Failed attempt, simulated | Result |
| --- | --- |
| A window without a limit on its bundles | A fast uplink sent it as one bundle, which grew by 6 kB with each receipt: 17% lost at a receiver's 300 kbit/s. A window now has six bundles |
| Request receipts for live input too, every 0.4 s | At 120 kbit/s with 5% loss, live audio lost 251 of 4,000 frames instead of 77 |
| Take audio without video for a file once it exceeds 24 kB/s | It lost none at 300 kbit/s. But a model tester of calls found that live audio then stayed a file after an outage, and was 15 s late after 36 s. That is worse, so it was undone: `live_audio_that_waited_in_its_pipe_catches_up` |
| Take audio for a file once it fills the link and half the window | It saved a file at 100 kbit/s, but delayed live audio at 120 kbit/s by up to 6.5 s |

**Cost.** Up to seven signals per second in each direction while a file is sent, from which a relay can tell that it is one. In simulation a file of 8 s
takes up to 15% longer at a round trip of 100 ms, 45% at 600 ms, and twice as long behind a queue of 60 ms. Live media arrives at the same milliseconds as before.

**Open.** Each loss is reported.

- The frames in flight at the start of an outage of over about 1.5 s become stale: up to 0.8 s of data, and 1.7 s of live audio. They could only be sealed again under
  new counters, and the receiver would have reported the gap.
- Unpaced video is omitted like live video, because the documented video call passes its camera through standard input too. Holding it would delay that call without limit.
- Unpaced audio is skipped like live audio: 18 to 99% behind a shaper, 85 to 93% at a receiver's narrow link, and 97% at 100 kbit/s and 600 ms.
  So is, on 1 of 4 seeds, the audio that has waited for the end of an outage: 6.3 to 8.4 s after one of 6 to 8 s.
  The change that undid the audio fix also deleted 14 of these workloads from the tests. A model's review found that, and each is now an expected failure.
- Before this fix, a model tester saw a file lose 2 to 166 of 300 frames at 256 kbit/s with 10% loss. That was not run again, and has no test of its own.
- Behind a queue of 60 ms a file loses up to 20% at 100 kbit/s from a round trip of 300 ms on, and up to 9% at 300 to 1,000 kbit/s and 600 ms. It was up to 96%.
  A second repair comes too late for the 2 s in which a frame is fresh.

**Tests.** `crates/client/tests/calls/blocking_input.rs`, with one expected failure for each open case.
