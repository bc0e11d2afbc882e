# The default microphone was sent while the menu named another

**Found by** a model that tested the pages with a virtual microphone, as a voice changer provides.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The voice changer quit during a call. The reporter heard the laptop's microphone from then on, without a notice | By default, PulseAudio moves a stream whose device disappears. Chromium then neither ends the track nor fires `devicechange`. The tests had turned that default off | While a chosen microphone is open, the page lists the devices every 50 ms, and closes it once it is missing |
| A source chose the voice changer, which failed or waited for permission, and called. The reporter heard the laptop's microphone | The previous track stayed until the new one had opened | A choice closes the previous track first, as it already did for a camera |

The interval follows the audio context's clock, because a background tab's timers run once a second.
In four runs with Chromium, two of them in a background tab, the track stopped 7 to 25 ms after `pactl` had removed the device. Firefox ends the track by itself.

**Faults of the first fix,** which another model found.

- PulseAudio also moves the streams of a device that stops being the default, as when a webcam is plugged in. The chosen device stays listed. In Chromium on Linux, the page now reopens it when another
  microphone appears, and once more after 1 s.
- After a failed choice, the notice about it stayed beside the next choice, and a second failure would have opened the default device. A choice now removes the notice. It opens nothing, since the page
  has shown the microphone as off.

**Cost.** A list takes about 7 ms in Chromium on PulseAudio, and 0.5 ms in Firefox. Each change or reopening of the microphone leaves a short silence.

**Tests.** In `call-audio.test.js`: "a chosen microphone closes when PulseAudio moves its stream…", "a chosen microphone is in use again…", "the previous microphone closes…", and the expected failure.

## What remains

The other microphone is sent until the next list or reopening. It is sent for good if the default changes between devices that were already connected, or if the chosen device is back before the next list.
A trial of the first case showed no sign for the page: the list, its order, the default entry's label and group, and the track's settings stayed the same, and the track fired no event.
The device menu therefore advises Firefox, whose stream the tester could not get moved.

These options lost without a trial:

- Holding each packet until the next list would delay every call with a chosen microphone, and cover only a device that disappears.
- Reopening every few seconds would interrupt the speech and restart the echo canceller each time, and still send those seconds.

If the sound server restarts without the chosen microphone, Firefox sends silence, and still lists the device and calls its track live. Only the empty level bar shows that.
"Firefox reports a chosen microphone that a restarted sound server lacks" in `firefox.test.js` is expected to fail.
