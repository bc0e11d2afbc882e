# One audio frame enlarged the padding of all later calls

**Found by** a model tester of the SDK.

**How it showed.** After one frame that was refused as `TooLarge`, a reporter sent 1,002 instead of 122 kbit/s. The next source, on 200 kbit/s, got 17 of 300 frames.

**Cause.** The padding grew before the frame was checked, and belonged to the listener instead of the call.

**Fix.** Only a sealed frame changes it, and each call starts from the configured length. No attempt failed.

**Cost.** If an encoder exceeds `max_audio_length`, relays see the step in every call.

**Test.** `audio_padding_grows_neither_by_a_refused_frame_nor_beyond_its_call`.
