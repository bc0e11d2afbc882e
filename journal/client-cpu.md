# The CPU time of the commands

**Problem.** Nobody had timed `publish`, `watch` and `call` themselves. The goal was to fix the worst gap, and to halve the
4.6 ms a second of a `watch`.

**Method.** `scripts/measure-client-cpu.sh` reads each thread's run time and wakeups. Both binaries ran at the same time on a
virtual machine with 32 cores and a load of 25 to 45, so the figures are only comparable with each other.

**What costs.** Not bytes: from 300 kbit/s to 8 Mbit/s a sender's time stayed the same within the noise. The profiles are flat,
with no function above 8%. Each wakeup costs 70 to 250 µs, because it starts with cold caches. A sender's real work, 80
encryptions and 25 signatures a second, should take about 1 ms; it took 27 to 45.

| Change, by itself | Before | After |
| --- | --- | --- |
| `--output -`: one write for each batch on a thread, instead of two hops through tokio's blocking pool for each frame | 16.2 ms/s, 368 wakeups/s | 5.2 ms/s, 31 wakeups/s |
| `send_frame` takes the node's lock and arms a timer, instead of a round trip to the node's thread (`publish`, 300 kbit/s) | 38.8 ms/s, 369 wakeups/s | 31.1 ms/s, 210 wakeups/s |
| The same for `call dial` | 35.2 ms/s, 408 wakeups/s | 25.8 ms/s, 231 wakeups/s |
| `watch` saves its position once for each batch, and sleeps 5 s when it shows no progress | 30 wakeups/s of the main thread | 27; the time is within the noise |

I expected the sender's time to halve with its wakeups. It fell by a fifth: the wakeups that went were the cheap ones, which
followed another within microseconds.

**Against the release**, in ms a second, three runs:

| Command | Release, 300 kbit/s | Now | Release, 8 Mbit/s | Now |
| --- | --- | --- | --- | --- |
| `publish` | 34–42 | 35–38 | 32–40 | 34–37 |
| `call dial` | 32–41 | 30–34 | 27–41 | 30–34 |
| `watch` | 4.4–5.3 | 11–14 | 7.4–8.4 | 11–14 |
| `watch --output -` | 12–19 | 13–16 | 13–22 | 14–19 |

**The goal for `watch` is missed: it costs 2.6 times as much.** An idle relay now sends 25 batches a second where it sent 5,
which buys up to 160 ms less delay, and each batch costs a wakeup of two threads and a signature check. With the relay forced
to 200 ms, before the last change above, `watch` took 4.8 ms/s against 4.6, and with `--output -` 5.3 against 18. The sender's gain
is likewise used up by the wakeups that the protocol has gained since the release.

**Not built.** Running the node on the command's own thread would remove about a quarter of a viewer's time, but a stalled
disk or output would then delay repairs. At 200 ms, two timers for each batch wake the viewer without sending anything. A
viewer that asks its relay for a longer send interval would cost about 5 ms/s again; a phone may want that.

## With MPEG-TS

`INPUT=udp` or `INPUT=stdin` feeds the senders from ffmpeg. One run of a release build at a load of 20 to 30, in ms a second:

| Command | UDP input, 300 kbit/s | 8 Mbit/s | Standard input, 300 kbit/s | 8 Mbit/s |
| --- | --- | --- | --- | --- |
| `publish` | 24 | 27 | 26 | 26 |
| `call dial --output -` | 24 | 25 | 23 | 24 |
| `watch` | 11 | 13 | 10 | 11 |
| `watch --output -` | 12 | 16 | 12 | 15 |
| `watch --output udp://` | 13 | 23 | 12 | 21 |

MPEG-TS costs no more than synthetic frames. Under callgrind at 8 Mbit/s, the demultiplexer has about 3% of a publisher's instructions,
and the multiplexer adds 10% to a viewer's. Over half of each is SHA-256, which valgrind runs without the SHA instructions.

The one cost that grew with the bitrate was a system call for each output datagram. With segmentation offload, `--output udp://` adds
4.5 to 6.9 ms a second to a `watch` of 8 Mbit/s, where it added 9.8 to 15.8 in the same three runs. Nothing listened on the port.
