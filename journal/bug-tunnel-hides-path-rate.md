# Over TCP, a narrow link lost most of its audio

**Found by** a model tester of the media commands.

**How it showed.** With UDP blocked, a link of 500 kbit/s and 1.2 Mbit/s of video, `watch` got about 120 of 1,500 audio frames, and `call dial --input -`
delivered 93 of 1,000 frames of a file.

**Cause.** A WebSocket message and a TLS record each held a whole burst, whose datagrams then arrived together. The congestion controller reads a
fast train behind a queue as another flow's queue, so it never lowered its rate.

**Fix.** Messages and records are at most as long as one datagram. The gateway still writes a batch at once. In three runs on a loaded machine, `watch`
got all audio and the file arrived whole. The cost is a WebSocket header and a TLS record for each datagram, about 2% of the bytes (computed).

**What remains.** With [the next fix](bug-omitted-video-blocks-audio.md) too, `publish` delivers 1,253 to 1,448 of 1,500 audio frames there. The rate is still overestimated at
times, presumably after TCP's own repairs, and the sender then drops late input.

| Failed attempt | Result, one run each |
| --- | --- |
| Drop what has waited in the tunnel for 0.1 or 0.2 s, or shorten the kernel's queue to 1 or 4 KiB | At most 383 of the file's 1,000 frames |
| A limit of 0.3 s and 4 KiB besides the fix | 1,290 audio frames from `publish`, against 1,251: no clear gain |

**Test.** `web_socket_delivers_a_burst_one_datagram_at_a_time` and `datagrams_of_every_length_round_trip_in_bounded_messages`.
`tests/reproductions/gateway/narrow-tcp-uplink-loses-audio` passes since [probes are cautious](narrow-calls.md#video-and-data-beside-audio).
