# MPEG-TS as media

**Problem.** Each datagram of a transport stream was one opaque data frame. A joiner got up to 2,000 decoder errors, and a
600 kbit/s viewer lost 65% of the audio, because relays could not tell audio from video.

**Libraries.** `mpeg2ts` can read and write, but its reader refuses a table with an unknown stream type, refuses several
legal PES flags, and slices a program map table by an unchecked length. `mpeg2ts-reader` only reads, and is tolerant. So
the first multiplexes and the second parses. Its `Demultiplex` type is not used: it skips a table whose version is
unchanged, and a restarted ffmpeg with other codecs sends version 0 again.

**A frame is one picture or one audio packet.** Carrying whole PES packets would have been less code, but ffmpeg puts up to
0.35 s of audio into one. A browser would then need its own ADTS and Opus parsers, and a call's padding would have to be as
large as the largest burst.

**Every frame names both codecs** (4 bytes, 10 for video). A player decides on its streams from the first table, and an
audio-only joiner would otherwise never get a video stream. Sending them only on keyframes would save 1.6 kbit/s, and make a
joiner's audio wait.

**A picture index instead of gap events.** A gap does not say whether it held a picture, and a picture that the sender drops
as late uses no counter and causes no gap at all. With a 16-bit index the receiver knows exactly what it can decode.

**The end of a picture.** ffmpeg leaves the length of a video PES packet open, so a demultiplexer normally waits for the next
picture, which adds 33 ms. Stuffing marks the last transport packet of all but about 1 in 60 pictures, but the standard allows
it elsewhere too. So it is trusted after 30 pictures that it ended, and never again after one that it did not.

**Detection.** A datagram of 188 random bytes looks like a packet once in 340 times, and a wrong guess would swallow an
opaque stream. So only a program table changes an opaque input to MPEG-TS; packets alone decide only for the first datagram.
ffmpeg's default datagram has 1,472 bytes and splits packets, so the demultiplexer takes a byte stream, and checks the next
sync byte before it accepts a packet.

**A wrong guess.** Renditions first did not wait for a stream that needed a keyframe, which sent the first picture of the
lowest rendition alone. They now wait for up to two pictures.

**Results.** ffmpeg decodes five combinations of codecs bit-exactly after the round trip. A real `watch` behind a `tbf` that
changed between 10 Mbit/s and 300 kbit/s switched renditions 29 times in two minutes, and ffmpeg decoded its output without
an error. The cost of correctness is that one lost datagram at the input freezes video until the next keyframe, where a
decoder would have concealed it.
