# The default microphone was sent while the menu named another

**Found by** a model that tested the pages with a virtual microphone, as a voice changer provides.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The voice changer quit during a call. The reporter heard the laptop's microphone from then on, without a notice | By default, PulseAudio moves a stream whose device disappears. Chromium then neither ends the track nor fires `devicechange`. The tests had turned that default off | While a chosen microphone is open, the page lists the devices every 50 ms, and closes it once it is missing |
| A source chose the voice changer, which failed or waited for permission, and called. The reporter heard the laptop's microphone | The previous track stayed until the new one had opened | A choice closes the previous track first, as it already did for a camera |

The interval follows the audio context's clock, because a background tab's timers run once a second.
In four runs with Chromium, two of them in a background tab, the track stopped 7 to 25 ms after `pactl` had removed the device. Firefox ends the track by itself.

**Options that lost,** without a trial. Holding each packet until the next list would close the remaining interval, but delay every call with a chosen microphone, on all systems.

**Cost.** A list takes about 7 ms in Chromium on PulseAudio, and 0.5 ms in Firefox. A change of the microphone leaves a short silence.

**What remains.** Up to one interval and one list of the default microphone's sound can be sent, and more on a starved machine.
If the sound server restarts without the chosen microphone, Firefox sends silence, and still lists the device and calls its track live. Only the empty level bar shows that.

**Tests.** "a chosen microphone closes when PulseAudio moves its stream…" and "the previous microphone closes…" in `call-audio.test.js`, which also has the expected failure.
