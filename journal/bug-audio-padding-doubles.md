# Audio of exactly the stated maximum was padded to twice that

**Found by** a model tester of the clients. With Opus of 64 kbit/s in MPEG-TS and the default `--max-audio-bytes`, a link of 140 kbit/s delivered 212 to 263
of 601 frames.

**Cause.** The 4 bytes of codec parameters counted against the payload's maximum.

**Fix.** The longest codec parameters so far are added to the padded length. No attempt failed. **Cost:** 4 bytes for each MPEG-TS audio frame.

**Test.** `codec_parameters_do_not_count_against_the_longest_payload`.
