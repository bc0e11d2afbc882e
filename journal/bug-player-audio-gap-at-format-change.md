# The player lost 0.2 s of sound at a change of the audio format

A model that tested the player found it. There were two causes.

- A new format closed the decoder, and with it the packets that it had not output yet. That is a whole burst if the encoder groups its packets. The decoder is now reconfigured, which outputs them first.
- A new sample rate closed the audio context, and with it 150 ms of scheduled sound. The old context now plays to its end beside the new one.

Resampling into one context lost: a browser resamples each packet alone, which clicks, and a resampler of our own is more code than a second context.

A PulseAudio monitor recorded Chromium while an AAC tone changed between 16, 44.1 and 48 kHz, in two runs each. The gaps include 30 to 80 ms of the encoder's own padding.

| | Gap at a change of the sample rate |
| --- | --- |
| Before | 215 to 269 ms |
| After | 34 to 87 ms |

The simulated decoder had output at once, which hid the first cause. It now outputs in a later task, and "a change of the audio format within a burst of packets leaves no gap" in `player/tests/playback.test.js` shows both.
