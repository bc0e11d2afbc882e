# A call party sends what is inside its encoder at the answer

[Declared input](declared-input.md) has since replaced this code, and closed what this entry leaves open.

**Found by** a model tester of [the caller's observation](bug-dial-sends-undecided-input.md).

**How it showed.** With libx264's default lookahead, the reporter received the microphone's last 1.4 s before the answer at 30 pictures a second, and 7.8 s at 5.
A `udp://` input and a listener sent 7.8 s too. With `-tune zerolatency` it was 0.2 s.

**Cause.** A call party drops what has arrived by the answer. The encoder holds about 40 pictures, and the multiplexer delays the audio with them.

**Why it is not fixed.** The timestamps of MPEG-TS have an arbitrary origin, and length-prefixed frames have none. An encoder with a constant delay of 8 s therefore
supplies the same timestamps at the same times as one without delay that starts 8 s later. Nothing in the arrival times separates them.

| Rejected without being built | Reason |
| --- | --- |
| Take the time from the command's start to the first frame for the delay | A producer that starts late, as after `connected`, would lose that much of the call. It says nothing about a `udp://` encoder that was already running |
| Drop a fixed time after the answer | The delay has no upper limit, and every call would begin with that much silence |
| Read x264's options from its SEI message | It covers one encoder, appears only in the first picture, and omits filters and other stages |

The documents now state the limit and the remedy, `-tune zerolatency`, which the example of a call already had.

**Test.** `frames_that_an_encoder_delays_past_the_connection_are_discarded` is expected to fail.
