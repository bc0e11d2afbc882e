# Units from the codecs' syntax instead of PES packets

**Problem.** The demultiplexer took a PES packet for a picture, and had gained an exception for each multiplexer that differed. Model testers still broke it with valid
streams: a picture that ends in the next PES packet, recovery points without `random_access_indicator`, and a PPS that changes between keyframes.

**Decision.** PES packets now only carry bytes and timestamps. Start codes and frame headers delimit the units, as in ffmpeg's parsers.

| Trusted before | Now |
| --- | --- |
| A PES packet holds at most one picture | The first slice or a delimiter starts one. Two fields with one timestamp stay together |
| The stated length | Further bytes are payload, unless they are stuffing that ends the PES packet. Fewer bytes are still damage, since that reveals a loss of 16 packets |
| A PES header fits in one packet, and the tables come first | The header is assembled, and up to 4 MB wait for the tables |
| Each picture has a timestamp | A missing one follows from the frame interval and the order count |
| `random_access_indicator` | An IDR or IRAP picture, a recovery point, or two of three signs: an intra slice, an SPS and that flag |
| Parameter sets come with keyframes, one of each kind | They are kept by ID, from every picture |

**When a picture ends.** Only the next picture's start proves it.

| Option | Result |
| --- | --- |
| Always wait | Always right, but it adds a picture interval: 33 ms in a call, and a whole slide in a slide show. Chosen for a file, whose delay does not matter |
| End at stuffing or a stated length that has always been right | Chosen. A stated length now also needs stuffing, because a multiplexer that splits pictures does so to avoid it. After one wrong hint the stream always waits. That one picture has been sent truncated, and counts as damage |

Renditions have the same trade. A picture waits for the others for two pictures, and one more for each that came late, up to 30.
A fixed long wait would delay every stream with mixed frame rates, and dropping a late picture would lose the rest of its GOP.

**Libraries.** `h264-reader` reads the messages of both H.264 and H.265, and H.264's frame rate. It has no H.265 syntax, so the table of start codes for five
codecs is our own, and the slice header reader that already rewrites order counts supplies them.

**Public files.** ffmpeg 5.1 decoded the input and the output of `cargo run --release -p blindrelay-mpegts --example remultiplex` for all 6 transport streams of mux.js
and 24 unencrypted ones of shaka-packager. None was found in the repository of hls.js.

| File | Before | After |
| --- | --- | --- |
| `sintel-captions.ts` | 71 of 240 pictures right, and one wrong | All |
| `test-middle-pat-pmt.ts` | 0 of 15 pictures, 3 of 28 audio frames | All |
| Two teletext captures, in the first of which ffmpeg too reports corrupt packets | 746 of 749 pictures, with damage counted | The same |
| The other 26 | Identical | Identical |

**Cost.** Every byte of video is now searched for start codes. The same example, in five alternating runs on a loaded x86-64 virtual machine:

| Input | Before, MB/s | After, MB/s |
| --- | --- | --- |
| 6 Mbit/s of H.264, with AAC | 1,378 to 2,208 | 1,037 to 1,652 |
| 300 kbit/s of H.264, with Opus | 634 to 1,025 | 324 to 599 |

So 6 Mbit/s takes 0.07% of a core instead of 0.05%.

**Wrong guesses.** Any adaptation field without flags first counted as stuffing. Our own multiplexer reserves 8 such bytes at the start of each PES packet, so its long pictures
always waited. A wrong hint was first noticed only in a picture that was still open, so a stream that began to split its pictures had every later one cut.
By the standard, an access unit starts with the first zero of its start code. But `ffmpeg -c copy` leaves that zero of H.265 in the previous PES packet, so each picture got its
predecessor's timestamp. The comparison of decoded pictures could not show that; a recording across an outage did.

**Limits.** Until its second timestamp, H.265 without timestamps is assumed to have 60 pictures a second. B-frames of MPEG-4 part 2 without timestamps get them in decoding order.
MP3 in the free format counts as damage. Field pictures were tested only with edited MPEG-2 headers, since ffmpeg encodes none.
