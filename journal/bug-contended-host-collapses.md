# A relay's audience collapsed when its host withheld CPU time

**The fixes below are not in the product.** They are in [a patch](failover-patch.md) that fails other tests, and their own are expected to fail or are in that patch.

**Found by** the runs of `zoned-night-dense` beside busy processes, and by a full-size night in which one such host stalled its zone for 47 s. A model that reviewed the code suspected the controller's memory.

## The trace

Two real relays with 1,000 viewers and 75 calls each shared one CPU with a busy loop. The simulator's new `cpu_shares`, a token bucket of CPU time, shows the same, and counters for each kind of datagram then gave the shares.

| Step | What happened |
| --- | --- |
| The thread falls behind | Its speed is a mean, and a utilization cannot exceed 1. So it granted all video for 2 s at 100%, and cut only 15% at a lateness of 0.7 s |
| Its viewers stall, and resume at the other relay | Each relay took that for a failover. It allowed 500 ms more, gave half of its time to handshakes, and raised the video's limit again |
| Batches are 2 s late | The thread received 45,000 datagrams a second, and served one feed for every 64 answers to pings. With calls, broadcasts ran in one turn of four |
| A link without a batch for 2 s loses its cap | So does every link while the stream has no video. The thread sent five times the video that it had granted |
| Viewers without video compare relays | Their initiations were two thirds of the input, and their handshakes took the time of the remaining video |
| The thread has shed its load | A fair scheduler runs it at once, so it measures a whole core again |

## Changes

The figures are means of two or three simulated seeds with 240 viewers at two relays, which lose half of their time. The audio of all fits. They are cumulative unless stated, and a pair of seeds resolves only large effects.

| Change | Viewers playing: mean; least | Delay, p99 | Slowest join |
| --- | --- | --- | --- |
| Before | 180; 76 | 3.1 s | 16 s |
| A `SpeedLimit` from the overrun update's work; no allowance for crowds while it lasts; no priority of input while batches are late | 203; 132 | 2.8 s | 17 s |
| An earlier threshold | 222; 176 | 1.6 s | 21 s |
| An overrun thread counts the datagrams that it really handles against the video | 237; 232 | 0.8 s | 6 s |
| A relay that withholds video refuses comparisons without a handshake | 238; 234 | 0.6 s | 1.7 s |
| The final rules, in which a keyframe or a first brief shortage triggers less | 239; 229 | 0.8 s | 2.5 s |
| Before and after, with random stalls of up to 300 ms instead | 142; 60 and 226; 155 | 4.2 and 2.2 s | 19 and 5 s |
| Before and after, with 140 browsers | 58; 23 and 128; 98 | 4.1 and 1.9 s | 24 and 8 s |

With 700 viewers, of whom about 400 fit, a mean of 131 played before, and 356 now. Serving 16 late feeds without video in a turn raised that from 155 to 366, and keeping the caps from 391 to 436, each on a build of its own.

**Cost.** Four to ten seconds after the contention, 88% of the video has returned, against all. After shortages of 0.5 to 0.8 s at a thread that is 80% busy, 58% of the video is in time, against 62%, but 239 viewers play instead of 227.
An initiation for a comparison shows that to an observer.

## Real processes

Release builds, alternating, one run each: `zoned-night-dense` cut down to 2,000 viewers and 150 calls at two relays, which share one CPU with busy loops from about second 22. The full size was not run.

| Busy loops | Viewers playing, before; after | Audio | False failovers | Slowest join |
| --- | --- | --- | --- | --- |
| 2 | 477 to 1,998; 98% from 2 s on, but one sample of 1,168 | 95.2%; 100.0% | 1,264; 21 | 13.4 s; 2.7 s |
| 3 | 218 to 1,908; all | 89.9%; 100.0% | 534; 17 | 27.5 s; 0.8 s |
| 4 | 226 to 1,976; half for 4 s, then all | 96.3%; 99.96% | 608; 60 | 18.7 s; 6.1 s |

A tester then found that the limit held a nearly idle relay's video back for 2 to 4 s after a shortage of 2 s, since it grew only with its age. It now never holds a thread below a quarter of its time. All figures above predate that.

## What failed

| Attempt | Result |
| --- | --- |
| A threshold of 300 ms whenever the speed has just fallen | On a noisy real host, a shortage of 0.5 s cost most viewers their video for 5 s |
| 400 ms for every thread with a limit | A full relay lost its video at some keyframes. Now only a thread that sends less than arrives is overrun |
| Dropping most packets of playing viewers while the socket has a backlog | Worse, simulated and real: 1,350 of 2,000 played, against 1,900. The lost acknowledgements made the relay repeat its messages |
| A refused comparison that the viewer does not count as a refusal | 264 played instead of 380. That count slows the searches that follow |
| Refusing comparisons in a full network too | No gain, and failovers there took up to 3.2 s |
| Slower repeats after a cookie; a shorter handshake queue | No clear gain |

## What remains

If even the audio stops fitting, the stream waits in the same socket as the viewers' pings. It stalls for about 2 s, everybody searches, and the relay needs about 10 s to settle. A socket of its own for the links between servers would prevent that, and was not built.

A brief, severe shortage now costs the wait for a keyframe. In a tester's script, a real relay gets 1 ms in each 120 ms. With the floor of a quarter, its limit lifts within 0.5 s of the end, and one shortage of 2 s passed (one run).
Three of 1.5 s still left 16 to 117 gaps of 3.3 to 4.0 s among 120 viewers in 7 of 8 runs. The tester saw none in 4 runs before the `SpeedLimit`.

## Tests

`relays_that_lose_half_of_their_cpu_time_keep_their_audience_playing`, `mostly_idle_thread_sends_all_video_within_1_s_after_a_shortage_of_2_s`, and `responder_that_refuses_optional_handshakes_queues_the_others`. Expected to fail: `relays_whose_audio_stops_fitting_keep_nine_tenths_of_the_viewers_that_fit`,
`video_returns_within_3_s_of_the_start_of_a_brief_cpu_shortage` and `browsers_join_within_3_s_while_their_relays_lose_half_of_their_cpu_time`.
