# A gap in a page's audio froze its video, and an unplugged speaker stopped all sound

**Found by** a model that tried bug reports of other projects, with a real PulseAudio server.

## The clock

**How it showed.** After a sender's audio had stopped for 20 s, its video was frozen or late for another 20 s, in calls and in broadcasts.

**Cause.** Pictures got the time of the last packet plus the time since, but the packets' timestamps left the gap out. So the clock stepped back by the gap.

**Fix.** `AudioClock` keeps an offset to the local time. If the packets lag by over 100 ms throughout 150 ms, their timestamps skip that lag.

The step back also let a guest go on air with a picture from before the notice, so the start of their air time now respects the pictures' timestamps too.

**Option that lost.** Skipping at any long interval between two packets takes a stalled worker for a gap, although its packets then arrive in a burst.

## The speaker

**How it showed.** Unplugging the chosen speaker stopped both directions of a call, a broadcast's sound and the desk's ring. A reload of the studio forgot the choice.

**Cause.** The audio context kept the lost device's ID. The choice existed only in the menu.

**Fix.** At the context's error, or when the device is no longer listed, the page changes to the default speaker and says so. The choice is a part of `DeviceChoices`.
A waiting desk also warns when its audio does not run.

## The ring

A model that tested the clients found that the desk did not ring while its Rename or Revoke dialog was open, which blocks the page. The worker now starts the ring in the playout worklet.

**Tests.** `call-audio.test.js`.
